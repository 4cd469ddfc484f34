#pragma once

#include <string>

#include "common/config_values.h"

namespace dcfs {

// The keys of SocketOptions, which the configurations of servers and clients share.
inline constexpr ConfigKey kCongestionControlKey{.name = "congestion_control",
                                                 .description = "The TCP congestion control algorithm. Default cubic."};
inline constexpr ConfigKey kControlDscpKey{.name = "control_dscp",
                                           .description = "The DSCP of Raft, metadata and heartbeats. Default 18."};
inline constexpr ConfigKey kReadDscpKey{.name = "read_dscp", .description = "The DSCP of client reads. Default 0."};
inline constexpr ConfigKey kBulkDscpKey{
    .name = "bulk_dscp", .description = "The DSCP of read-ahead, writes, rebuilds and maintenance. Default 8."};

// How a process sends on its TCP connections. The two sides of a connection need not agree.
struct SocketOptions {
  // Not the system's default, because BBR's pacing doubles the CPU cost per byte on a fast link.
  std::string congestion_control = "cubic";
  // AF21, the default and CS1: low-latency, standard and low-priority data in RFC 4594.
  uint8_t control_dscp = 18;
  uint8_t read_dscp = 0;
  uint8_t bulk_dscp = 8;
};

// Records an error in `values` for a DSCP over 63, or an algorithm that the kernel does not offer to this process.
SocketOptions parse_socket_options(ConfigValues& values);

}  // namespace dcfs
