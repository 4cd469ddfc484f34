#pragma once

#include <array>
#include <bitset>

#include "common/units.h"
#include "runtime/async/traffic_class.h"

namespace dcfs {

// Decides which traffic class uses a resource next: the first in the order of TrafficClass, except that a class that
// has fallen below its guaranteed share goes first. Costs are in any one unit, such as bytes or seconds.
class ClassArbiter {
 public:
  using ClassSet = std::bitset<kTrafficClassCount>;

  // Returns the index of a class in `waiting_classes`, which must not be empty.
  size_t select_class(ClassSet waiting_classes) const;
  // True if the class has fallen below its guaranteed share.
  bool has_credit(size_t class_index) const { return credits_[class_index] > 0; }
  // Records that a class has used `cost` of a resource that supplies `cost_per_second`.
  void charge_class(size_t class_index, double cost, ClassSet waiting_classes, double cost_per_second);

  static double get_guaranteed_share(size_t class_index);

 private:
  // What the guaranteed share owes each class. Negative after it has used idle capacity.
  std::array<double, kTrafficClassCount> credits_{};
};

}  // namespace dcfs
