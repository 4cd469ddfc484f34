#include "runtime/async/class_arbiter.h"

#include <algorithm>
#include <bit>

namespace dcfs {
namespace {

constexpr auto kControlIndex = static_cast<size_t>(TrafficClass::kControl);
constexpr auto kClientReadIndex = static_cast<size_t>(TrafficClass::kClientRead);

// Indexed by TrafficClass. Control traffic and client reads come first, so they get at least the remaining 18%.
constexpr std::array<double, kTrafficClassCount> kGuaranteedShares = {0, 0, 0.10, 0.15, 0.50, 0.05, 0.02};
// Idle capacity that a class used counts against its share for this long, so shorter client bursts run uninterrupted.
constexpr Duration kShareWindow = 50ms;

}  // namespace

size_t ClassArbiter::select_class(ClassSet waiting_classes) const {
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    if (waiting_classes[index] && has_credit(index)) return index;
  }
  return std::countr_zero(waiting_classes.to_ulong());
}

void ClassArbiter::charge_class(size_t class_index, double cost, ClassSet waiting_classes, double cost_per_second) {
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    if (waiting_classes[index]) credits_[index] += kGuaranteedShares[index] * cost;
  }
  // Client reads are owed what the control class takes from them, so that the two share a processor equally.
  if (class_index == kControlIndex && waiting_classes[kClientReadIndex]) credits_[kClientReadIndex] += cost;
  const double max_debt = std::max(kGuaranteedShares[class_index] * cost_per_second * to_seconds(kShareWindow), cost);
  credits_[class_index] = std::max(credits_[class_index] - cost, -max_debt);
}

double ClassArbiter::get_guaranteed_share(size_t class_index) { return kGuaranteedShares[class_index]; }

}  // namespace dcfs
