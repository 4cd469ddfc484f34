#include "projection/client_throughput.h"

#include <algorithm>
#include <limits>

#include "placement/table_shape.h"
#include "projection/projection.h"
#include "runtime/async/class_arbiter.h"

namespace dcfs::projection {
namespace {

// A resource and its use, in its own unit: bytes or CPU seconds.
struct Resource {
  std::string name;
  double capacity = 0;  // Per second.
  double per_read_byte = 0;
  double per_written_byte = 0;
  double fixed_use = 0;  // Per second.
  double per_checkpoint = 0;
};

std::vector<Resource> list_resources(const ProjectionOptions& options, const Code& code, bool is_rebuilding) {
  const ClientOptions& clients = options.clients;
  const double server_count = options.server_count - (is_rebuilding ? 1 : 0);
  const double amplification = 1.0 * (code.data_count + code.parity_count) / code.data_count;
  const double stripe_size = 1.0 * code.data_count * ClusterSettings().piece_size;
  const double shard_count = placement::get_automatic_shard_count(options.server_count);
  const double checkpoint_shard_count = std::min<double>(shard_count, clients.checkpoint_directory_count);
  const double server_network = server_count * options.network_bandwidth;
  const double client_network = 1.0 * clients.client_count * clients.client_network_bandwidth;
  const double data_core_count =
      server_count * (get_data_core_count(options) - (is_rebuilding ? get_guaranteed_rebuild_cores(options) : 0));
  return {
      {"drives", server_count * options.drives_per_server * options.drive_bandwidth, 1, amplification},
      {"server network, out", server_network, 1, 0},
      {"server network, in", server_network, 0, amplification},
      {"server data threads", data_core_count, clients.server_read_cost / kGigabyte,
       clients.server_write_cost / kGigabyte},
      {"client network, in", client_network, 1, 0},
      {"client network, out", client_network, 0, amplification},
      {"client cores", clients.client_count * clients.cores_per_client, clients.client_read_cost / kGigabyte,
       clients.client_write_cost / kGigabyte},
      {.name = "shard leaders",
       .capacity = shard_count,
       .per_read_byte = clients.stripe_lookup_cost / stripe_size,
       .per_written_byte = clients.stripe_commit_cost / stripe_size,
       .fixed_use = shard_count * clients.client_count * clients.session_cost,
       .per_checkpoint = clients.writer_count * clients.file_cost * shard_count / checkpoint_shard_count},
      {.name = "manager leader", .capacity = 1, .fixed_use = clients.client_count * clients.manager_client_cost},
  };
}

}  // namespace

double get_data_core_count(const ProjectionOptions& options) {
  return std::min<double>(options.clients.data_threads_per_server, options.drives_per_server) *
         options.clients.data_thread_utilization;
}

double get_guaranteed_rebuild_cores(const ProjectionOptions& options) {
  return get_data_core_count(options) *
         ClassArbiter::get_guaranteed_share(static_cast<size_t>(TrafficClass::kGentleRebuild));
}

std::vector<ResourceLoad> project_client_load(const ProjectionOptions& options, const Code& code, bool is_rebuilding) {
  std::vector<ResourceLoad> loads;
  for (const Resource& resource : list_resources(options, code, is_rebuilding)) {
    if (resource.capacity == 0) continue;  // It has no limit.
    const double stream_use = resource.fixed_use + options.read_rate * resource.per_read_byte;
    const auto get_seconds = [&](double per_byte) {
      const double use = resource.per_checkpoint + per_byte * options.checkpoint_size;
      if (use == 0) return 0.0;
      return stream_use < resource.capacity ? use / (resource.capacity - stream_use)
                                            : std::numeric_limits<double>::infinity();
    };
    loads.push_back({resource.name, stream_use / resource.capacity, get_seconds(resource.per_written_byte),
                     get_seconds(resource.per_read_byte)});
  }
  return loads;
}

}  // namespace dcfs::projection
