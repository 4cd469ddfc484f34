#include "projection/fair_rates.h"

#include <algorithm>
#include <limits>
#include <numeric>

namespace dcfs::projection {
namespace {

constexpr int kMaxRoundCount = 12;
constexpr double kSaturatedFraction = 0.002;

}  // namespace

// In each round, every flow gains its smallest equal share of what is left, and stops once a resource is saturated.
std::vector<double> compute_fair_rates(std::span<const Route* const> routes, std::vector<double> capacities) {
  const std::vector<double> full_capacities = capacities;
  std::vector<double> rates(routes.size());
  std::vector<size_t> growing_flows(routes.size());
  std::iota(growing_flows.begin(), growing_flows.end(), 0);
  for (int round = 0; round < kMaxRoundCount && !growing_flows.empty(); ++round) {
    std::vector<double> shares(capacities.size());
    for (const size_t flow : growing_flows) {
      for (const auto [resource, amount] : *routes[flow]) shares[resource] += amount;
    }
    for (size_t resource = 0; resource < shares.size(); ++resource) {
      if (shares[resource] > 0) shares[resource] = std::max(0.0, capacities[resource]) / shares[resource];
    }
    for (const size_t flow : growing_flows) {
      double gain = std::numeric_limits<double>::max();
      for (const auto [resource, amount] : *routes[flow]) gain = std::min(gain, shares[resource]);
      for (const auto [resource, amount] : *routes[flow]) capacities[resource] -= gain * amount;
      rates[flow] += gain;
    }
    std::erase_if(growing_flows, [&](size_t flow) {
      return std::ranges::any_of(*routes[flow], [&](Usage usage) {
        return capacities[usage.resource] <= kSaturatedFraction * full_capacities[usage.resource];
      });
    });
  }
  return rates;
}

}  // namespace dcfs::projection
