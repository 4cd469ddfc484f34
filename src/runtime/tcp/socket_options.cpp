#include "runtime/tcp/socket_options.h"

#include <unistd.h>

#include "runtime/tcp/socket.h"

namespace dcfs {
namespace {

uint8_t parse_dscp(ConfigValues& values, const ConfigKey& key, uint8_t default_dscp) {
  constexpr uint32_t kMaxDscp = 63;
  const uint32_t dscp = values.contains(key.name) ? values.get_integer(key.name) : default_dscp;
  if (dscp > kMaxDscp)
    values.record_error(key.name,
                        make_error(ErrorCode::kInvalidArgument, "{} is above the maximum of {}", dscp, kMaxDscp));
  return dscp;
}

Status check_congestion_control(const std::string& algorithm) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return make_system_error(errno, "socket");
  const bool is_offered = tcp::set_congestion_control(descriptor, algorithm);
  close(descriptor);
  if (is_offered) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the kernel does not offer \"{}\" to this process: load its module, and add it to "
                    "net.ipv4.tcp_allowed_congestion_control",
                    algorithm);
}

}  // namespace

SocketOptions parse_socket_options(ConfigValues& values) {
  SocketOptions options;
  if (values.contains(kCongestionControlKey.name)) {
    options.congestion_control = values.get_text(kCongestionControlKey.name);
    values.record_error(kCongestionControlKey.name, check_congestion_control(options.congestion_control));
  }
  options.control_dscp = parse_dscp(values, kControlDscpKey, options.control_dscp);
  options.read_dscp = parse_dscp(values, kReadDscpKey, options.read_dscp);
  options.bulk_dscp = parse_dscp(values, kBulkDscpKey, options.bulk_dscp);
  return options;
}

}  // namespace dcfs
