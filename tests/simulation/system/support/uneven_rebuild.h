#pragma once

#include "simulation/system/support/simulated_cluster.h"

namespace dcfs {

// The loss of one server beside open-loop readers, on machines whose limits dcfs is not told.
struct UnevenRebuildScenario {
  uint64_t seed = 1;
  uint32_t server_count = 24;
  uint32_t drives_per_server = 1;
  uint64_t drive_size = 256 * kMiB;  // Smaller drives are in fewer groups, so their tasks are longer.
  uint64_t piece_size = 128 * kKiB;
  uint32_t pieces_per_survivor = 32;  // Of the lost server.
  uint64_t bandwidth = 2 * kMiB;      // Of each direction of a link, or of a server's drives.
  bool are_drives_the_limit = false;
  double read_load = 0.2;  // Of the total bandwidth.
  uint32_t slow_server_count = 0;
  uint32_t slowdown = 1;
  bool slows_only_inbound = false;
  Duration slowdown_delay{};  // From the start of the rebuild. If it is 0, the servers are slow throughout.
  // If it is not 0, every fourth server spends half of the rebuild in pauses of up to this length, as under steal time.
  Duration max_pause{};
  // From the start of the rebuild. The figures then describe the time in which stripes have no spare piece.
  std::optional<Duration> second_loss_delay;
};

// What the survivors have received for each rebuilt byte. The last three are parts of the payloads, as in
// proto::RebuildTraffic.
struct ReceivedByteRatios {
  double total = 0;  // With frame headers, requests and control traffic.
  double omission = 0;
  double failure = 0;
  double discarded = 0;  // Abandoned or late.
};

struct UnevenRebuildFigures {
  double seconds = 0;
  double limit_seconds = 0;  // For the code's bytes, in the bandwidth that the readers leave.
  double p99_ratio = 0;
  double link_bytes_per_rebuilt_byte = 0;
  std::vector<double> finish_seconds;  // Of each survivor's last rebuilt piece, in ascending order.
  ReceivedByteRatios received;

  double get_limit_ratio() const { return seconds / limit_seconds; }
};

// Returns an error if a read fails or is wrong, if the cluster does not become healthy, or if the lost server's data is
// not readable after two further losses.
Result<UnevenRebuildFigures> measure_uneven_rebuild(const UnevenRebuildScenario& scenario);

}  // namespace dcfs
