#include "server/server_config.h"

#include <algorithm>

#include "cluster/address.h"
#include "common/core_count.h"

namespace dcfs {
namespace {

// Each data thread has its own rebuild connections to every peer: see journal/data-threads.md.
constexpr uint32_t kMaxDefaultDataThreadCount = 32;

// Returns the optional size `key`, which is 0 or at least `minimum`.
uint64_t get_size_above(ConfigValues& values, std::string_view key, uint64_t minimum,
                        ConfigValues::SizeParser parse = parse_size) {
  const uint64_t size = values.get_size(key, 0, parse);
  if (size != 0 && size < minimum) {
    values.record_error(key, make_error(ErrorCode::kInvalidArgument, "{} is below the minimum of {}", format_size(size),
                                        format_size(minimum)));
  }
  return size;
}

}  // namespace

Result<ServerConfig> parse_server_config(ConfigValues values) {
  constexpr uint64_t kMinBandwidth = 64 * kKiB;
  ServerConfig config;
  config.record.set_id(values.get_integer("id"));
  if (values.contains("rack")) config.record.set_rack(values.get_integer("rack"));
  if (values.contains("placement_rack")) config.record.set_placement_rack(values.get_integer("placement_rack"));
  if (config.record.has_rack() && config.record.has_placement_rack())
    values.record_error("placement_rack", {ErrorCode::kInvalidArgument, "it cannot be set together with rack"});
  config.record.set_address(get_addresses(values, "address").front());
  config.seeds = get_addresses(values, "servers");
  config.credential = values.get_text("credential");
  config.directory = values.get_text("directory");
  config.drives = values.get_list("drives");
  config.drive_size = get_size_above(values, "drive_size", kMinDriveSize);
  // It lets a test cluster exceed its machine's storage. It is off because a full file system then loses accepted
  // writes: see journal/bugs/overcommitted-drives-lose-accepted-writes.md.
  config.has_sparse_drive_files = values.get_boolean("sparse_drive_files", false);
  config.drive_bandwidth = get_size_above(values, "drive_bandwidth", kMinBandwidth, parse_bandwidth);
  config.network_bandwidth = get_size_above(values, "network_bandwidth", kMinBandwidth, parse_bandwidth);
  const uint32_t thread_limit = values.contains("data_threads")
                                    ? values.get_integer("data_threads")
                                    : std::min(get_available_core_count(), kMaxDefaultDataThreadCount);
  if (thread_limit == 0)
    values.record_error("data_threads", {ErrorCode::kInvalidArgument, "0 is below the minimum of 1"});
  config.data_thread_count = std::min<size_t>(thread_limit, config.drives.size());
  // Off because it doubles or triples the CPU time per byte. Untrusted networks need it: see journal/deployment.md.
  config.encrypt_piece_traffic = values.get_boolean("encrypt_piece_traffic", true);
  config.socket_options = parse_socket_options(values);
  const std::string listen_host = values.contains("listen_host") ? values.get_text("listen_host") : "";
  DCFS_RETURN_IF_ERROR(values.get_status());

  HostAndPort control = *parse_address(config.record.address());
  if (control.port == UINT16_MAX) return Status(ErrorCode::kInvalidArgument, "address: port 65535 has no next port");
  if (control.host == "0.0.0.0" || control.host == "[::]") {
    return make_error(ErrorCode::kInvalidArgument,
                      "address: others cannot connect to {0}; set listen_host = \"{0}\" instead", control.host);
  }
  HostAndPort data{control.host, static_cast<uint16_t>(control.port + 1)};
  config.record.set_data_address(data.to_string());
  if (!listen_host.empty()) control.host = data.host = listen_host;
  config.listen_address = control.to_string();
  config.listen_data_address = data.to_string();
  return config;
}

}  // namespace dcfs
