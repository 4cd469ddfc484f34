#pragma once

#include <algorithm>

#include "common/units.h"

namespace dcfs {

// The minimum of the samples in the current period and in the one before it.
class WindowedMinimum {
 public:
  explicit WindowedMinimum(Duration period) : period_(period) {}

  // Returns the minimum, including `sample`.
  Duration add_sample(Duration sample, TimePoint now) {
    if (now >= period_end_) {
      previous_minimum_ = now - period_ < period_end_ ? current_minimum_ : Duration::max();
      current_minimum_ = sample;
      period_end_ = now + period_;
    }
    current_minimum_ = std::min(current_minimum_, sample);
    return std::min(current_minimum_, previous_minimum_);
  }

 private:
  Duration period_;
  TimePoint period_end_ = TimePoint::min();
  Duration current_minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
};

}  // namespace dcfs
