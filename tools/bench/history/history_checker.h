#pragma once

#include "bench/history/history.h"

namespace dcfs::history {

struct LatencyLimits {
  Duration read = 2s;  // Of a complete file. Any other read may have to wait for a write.
  Duration other = 5s;
  Duration healthy_time = 500ms;  // Added to both.
  // What a killed or paused client adds to `other`: the wait for its leases to expire.
  Duration client_fault_delay{};
};

// P1 and P2 for contents and sizes: every cell is a linearizable register, every read of a block is atomic, and a
// write can be lost only if no later sync of its handle succeeded and no other client saw it. The time is quadratic in
// the operations on one file, so a long workload should replace its files after a few thousand operations.
std::vector<Violation> check_files(const History& history);
// P2 for names: the namespace operations are linearizable with respect to a tree with POSIX semantics.
std::vector<Violation> check_namespace(const History& history);
// Runs only the first search of check_namespace(), so false proves nothing.
bool has_evident_namespace_order(const History& history);
// P3: outside of outages no operation fails, and none exceeds its limit, however many server faults overlap it.
std::vector<Violation> check_availability(const History& history, const LatencyLimits& limits);

// Runs all checks. `has_namespace_order` skips check_namespace().
std::vector<Violation> check_history(const History& history, const LatencyLimits& limits = {},
                                     bool has_namespace_order = false);

}  // namespace dcfs::history
