#pragma once

#include "simulation/system/support/simulated_cluster.h"

namespace dcfs::faults {

// Gives every worker assistants at all times, whether they are up or not, because the manager assigns them only in a
// long rebuild. Some of their results are late, wrong or truncated. `result_count` must outlive the cluster.
void enable_range_faults(SimulatedClusterOptions& options, uint64_t& result_count);

}  // namespace dcfs::faults
