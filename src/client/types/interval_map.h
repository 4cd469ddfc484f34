#pragma once

#include <map>
#include <utility>

#include "client/types/range_set.h"

namespace dcfs::client {

// Maps disjoint byte ranges to values that can be split: `Value::slice(offset, length)` returns the value of a part.
template <typename Value>
class IntervalMap {
 public:
  struct Interval {
    Range range;
    Value value;
  };
  // By the end of the range, so that upper_bound() finds the first interval that reaches beyond an offset.
  using Intervals = std::map<uint64_t, Interval>;

  // Overwrites what `range` held.
  void assign(Range range, Value value) {
    if (range.is_empty()) return;
    erase(range);
    intervals_.emplace(range.end, Interval{range, std::move(value)});
  }

  // Overwrites with the parts of `other` that lie in `range`.
  void assign_from(const IntervalMap& other, Range range = kWholeFile) {
    other.visit(range, [this](Range part, Value value) { assign(part, std::move(value)); });
  }

  void erase(Range range) {
    if (range.is_empty()) return;
    split_at(range.begin);
    split_at(range.end);
    intervals_.erase(intervals_.upper_bound(range.begin), intervals_.upper_bound(range.end));
  }

  // Calls `visitor(Range, Value)` for the parts of the intervals that lie in `range`, in ascending order.
  void visit(Range range, const auto& visitor) const {
    for (auto position = intervals_.upper_bound(range.begin); position != intervals_.end(); ++position) {
      const Range part = position->second.range.intersect(range);
      if (part.is_empty()) return;
      visitor(part, slice_value(position->second, part));
    }
  }

  bool overlaps(Range range) const {
    const auto position = intervals_.upper_bound(range.begin);
    return position != intervals_.end() && position->second.range.overlaps(range);
  }

  const Intervals& get_intervals() const { return intervals_; }
  bool is_empty() const { return intervals_.empty(); }
  size_t get_interval_count() const { return intervals_.size(); }
  // The end of the last interval, or 0.
  uint64_t get_end() const { return is_empty() ? 0 : intervals_.rbegin()->first; }

 private:
  static Value slice_value(const Interval& interval, Range part) {
    return interval.value.slice(part.begin - interval.range.begin, part.get_length());
  }

  void split_at(uint64_t offset) {
    const auto position = intervals_.upper_bound(offset);
    if (position == intervals_.end() || position->second.range.begin >= offset) return;
    Interval& interval = position->second;
    const Range head{interval.range.begin, offset};
    const Range tail{offset, interval.range.end};
    intervals_.emplace_hint(position, offset, Interval{head, slice_value(interval, head)});
    interval = {tail, slice_value(interval, tail)};
  }

  Intervals intervals_;
};

}  // namespace dcfs::client
