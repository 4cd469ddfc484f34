#pragma once

#include <nlohmann/json.hpp>

#include "bench/rebuild_analysis.h"

namespace dcfs::bench {

// Says where the time of each phase went, from the servers' own counters: its limit, when 50%, 90% and all of the
// servers or mounts had finished, the servers' use and waits up to the 90% mark, and why the last ones were last.
// `record` has `status_before` and `status_after`.
nlohmann::ordered_json analyze_time_breakdown(const RideThroughOptions& options, const RideThroughRecord& record,
                                              const RebuildAnalysis& rebuild);

}  // namespace dcfs::bench
