#pragma once

#include <optional>
#include <string>

#include "bench/ride_through.h"

namespace dcfs::bench {

// Bytes on all drives, and in each direction of all servers' links.
struct Traffic {
  double drive_bytes = 0;
  double outbound_bytes = 0;
  double inbound_bytes = 0;
};

// The least time that the hardware needs for some traffic.
struct BandwidthLimit {
  double seconds = 0;
  std::string method;  // How it is counted.
};

// Returns the bytes that the stored code reads for each byte of one lost piece of a full stripe.
double get_repair_read_factor(const StripeLayout& layout);
// Both count requested bytes and parity, without hedges or unused read-ahead.
Traffic compute_checkpoint_traffic(const RideThroughRecord& record);
Traffic compute_restore_traffic(const RideThroughRecord& record);
// Returns the fraction of `transfer` that lies in `interval`.
double compute_overlap_fraction(Interval transfer, Interval interval);
// Returns the parts of the checkpoints and the restore after the loss that lie in `interval`.
Traffic measure_client_transfers(const RideThroughRecord& record, Interval interval);

// Returns the time of `traffic` plus `concurrent_traffic` on the slowest resource of the servers and drives that are up
// in `status`, in the bandwidth that the readers of `interval` leave. Nothing if no bandwidth is known, or none is
// left.
std::optional<BandwidthLimit> compute_limit(const RideThroughOptions& options, const RideThroughRecord& record,
                                            const ClusterStatus& status, Interval interval, Traffic traffic,
                                            Traffic concurrent_traffic = {});

}  // namespace dcfs::bench
