#pragma once

#include <optional>

#include "bench/bandwidth_limit.h"

namespace dcfs::bench {

// Compares a rebuild with its bandwidth limit: the time that the stored code's traffic needs in the bandwidth that
// the clients leave on the survivors. A limit is absent if no bandwidth is known.
struct RebuildAnalysis {
  // The stripes that had no spare piece, from the detection of the second loss until there were none.
  struct SecondLoss {
    uint64_t stripe_count = 0;
    double seconds = 0;
    std::optional<BandwidthLimit> limit;
  };

  uint64_t lost_bytes = 0;
  uint64_t lost_piece_count = 0;
  std::optional<BandwidthLimit> limit;  // Absent after a second loss, which has a grace period of its own.
  // The highest rebuild traffic over the mean, from the drives' own counters.
  double server_imbalance = 0;
  double drive_imbalance = 0;
  double read_amplification = 0;      // The bytes that the rebuild read for each lost one.
  double link_amplification = 0;      // The payload bytes that the survivors received for each lost one.
  double data_seconds = 0;            // From the start of the rebuild until no stripe lacked a piece.
  std::optional<double> cpu_seconds;  // Of all servers in that time, less what the same client load costs when healthy.
  std::optional<SecondLoss> second_loss;
};

// Returns the servers' CPU time in `interval`, less what its readers, checkpoints and restore cost in the healthy
// phases. `record.statuses` must not be empty.
double measure_excess_cpu_seconds(const RideThroughRecord& record, Interval interval);

// `record` has `status_before` and `status_after`.
RebuildAnalysis analyze_rebuild(const RideThroughOptions& options, const RideThroughRecord& record);

}  // namespace dcfs::bench
