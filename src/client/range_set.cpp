#include "client/range_set.h"

namespace dcfs::client {

proto::ByteRange Range::to_proto() const {
  proto::ByteRange range;
  range.set_begin(begin);
  range.set_end(end);
  return range;
}

void RangeSet::add(Range range) {
  if (range.is_empty()) return;
  auto next = ends_.upper_bound(range.begin);
  const bool extends_previous = next != ends_.begin() && std::prev(next)->second >= range.begin;
  const auto run = extends_previous ? std::prev(next) : ends_.emplace_hint(next, range.begin, range.end);
  run->second = std::max(run->second, range.end);
  for (; next != ends_.end() && next->first <= run->second; next = ends_.erase(next)) {
    run->second = std::max(run->second, next->second);
  }
}

void RangeSet::remove(Range range) {
  if (range.is_empty()) return;
  const Range first = find_run(range.begin);
  const Range last = find_run(range.end);
  ends_.erase(ends_.lower_bound(range.begin), ends_.lower_bound(range.end));
  if (first.begin < range.begin) ends_[first.begin] = range.begin;
  if (last.end > range.end) ends_[range.end] = last.end;
}

Range RangeSet::find_run(uint64_t offset) const {
  const auto next = ends_.upper_bound(offset);
  if (next == ends_.begin() || std::prev(next)->second <= offset) return {offset, offset};
  return {std::prev(next)->first, std::prev(next)->second};
}

uint64_t RangeSet::find_next_begin(uint64_t offset) const {
  const auto next = ends_.lower_bound(offset);
  return next == ends_.end() ? kWholeFile.end : next->first;
}

bool RangeSet::overlaps(Range range) const {
  const auto next = ends_.lower_bound(range.end);
  return !range.is_empty() && next != ends_.begin() && std::prev(next)->second > range.begin;
}

}  // namespace dcfs::client
