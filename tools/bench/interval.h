#pragma once

namespace dcfs::bench {

// In seconds since a run began.
struct Interval {
  double get_duration() const { return end - begin; }
  bool contains(double time) const { return begin <= time && time < end; }

  double begin = 0;
  double end = 0;
};

}  // namespace dcfs::bench
