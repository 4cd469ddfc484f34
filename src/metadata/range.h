#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <utility>
#include <vector>

#include "common/status.h"
#include "common/units.h"
#include "metadata/limits.h"
#include "proto/metadata.pb.h"

namespace dcfs::metadata {

inline constexpr uint64_t kUnboundedEnd = std::numeric_limits<uint64_t>::max();

// The bytes [begin, end) of a file.
struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool empty() const { return begin >= end; }
  Range intersect(Range other) const { return {std::max(begin, other.begin), std::min(end, other.end)}; }
  bool overlaps(Range other) const { return !intersect(other).empty(); }
  bool contains(Range other) const { return begin <= other.begin && other.end <= end; }
  // Returns the smallest range that contains both.
  Range enclose(Range other) const {
    if (empty() || other.empty()) return empty() ? other : *this;
    return {std::min(begin, other.begin), std::max(end, other.end)};
  }
  Range align_to_blocks() const {
    return {align_down(begin, kBlockSize), end > kMaxFileSize ? kUnboundedEnd : align_up(end, kBlockSize)};
  }

  // Returns the non-empty parts outside `other`, in ascending order.
  std::vector<Range> subtract(Range other) const {
    if (!overlaps(other)) return {*this};
    std::vector<Range> parts;
    if (begin < other.begin) parts.push_back({begin, other.begin});
    if (other.end < end) parts.push_back({other.end, end});
    return parts;
  }
};

inline constexpr Range kWholeFile{0, kUnboundedEnd};

inline Range to_range(const proto::ByteRange& range) { return {range.begin(), range.end()}; }
inline Range to_range(const proto::Extent& extent) {
  return {extent.file_offset(), extent.file_offset() + extent.length()};
}

inline proto::ByteRange to_message(Range range) {
  proto::ByteRange message;
  message.set_begin(range.begin);
  message.set_end(range.end);
  return message;
}

inline Status check_range(const proto::ByteRange& range) {
  if (range.begin() < range.end()) return {};
  return make_error(ErrorCode::kInvalidArgument, "range [{}, {}) is empty", range.begin(), range.end());
}

// A LeaseOrder that can be compared: (term, sequence).
using Order = std::pair<uint64_t, uint64_t>;

inline Order to_order(const proto::LeaseOrder& order) { return {order.term(), order.sequence()}; }

}  // namespace dcfs::metadata
