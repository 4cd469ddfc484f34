#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace dcfs::projection {

// What each byte of a flow takes of one resource.
struct Usage {
  uint32_t resource = 0;
  float amount = 1;
};
using Route = std::vector<Usage>;

// Returns the rate of each route when they share `capacities` about max-min fairly. It never exceeds a capacity.
std::vector<double> compute_fair_rates(std::span<const Route* const> routes, std::vector<double> capacities);

}  // namespace dcfs::projection
