#include "client/types/range_set.h"

namespace dcfs::client {

void RangeSet::add(Range range) {
  if (range.is_empty()) return;
  auto next = ends_.upper_bound(range.begin);
  const bool extends_previous = next != ends_.begin() && std::prev(next)->second >= range.begin;
  const auto run = extends_previous ? std::prev(next) : ends_.emplace_hint(next, range.begin, range.begin);
  byte_count_ -= run->second - run->first;
  run->second = std::max(run->second, range.end);
  for (; next != ends_.end() && next->first <= run->second; next = ends_.erase(next)) {
    byte_count_ -= next->second - next->first;
    run->second = std::max(run->second, next->second);
  }
  byte_count_ += run->second - run->first;
}

void RangeSet::remove(Range range) {
  if (range.is_empty()) return;
  auto run = ends_.lower_bound(find_run(range.begin).begin);
  while (run != ends_.end() && run->first < range.end) {
    const Range split{run->first, run->second};
    byte_count_ -= split.intersect(range).get_length();
    run = ends_.erase(run);
    if (split.begin < range.begin) ends_.emplace_hint(run, split.begin, range.begin);
    if (split.end > range.end) ends_.emplace_hint(run, range.end, split.end);
  }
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
