#pragma once

#include <nlohmann/json.hpp>

#include "bench/ride_through.h"

namespace dcfs::bench {

// Derives the figures and the validity conditions of a complete run. Figures that the run cannot know are null.
nlohmann::ordered_json analyze_ride_through(const RideThroughOptions& options, const RideThroughRecord& record);
std::string format_ride_through(const nlohmann::ordered_json& report);

// Returns the count and the quantiles of `latencies`, which are in seconds.
nlohmann::ordered_json summarize_latencies(std::vector<double> latencies);

}  // namespace dcfs::bench
