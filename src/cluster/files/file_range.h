#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <vector>

#include "common/units.h"
#include "proto/metadata.pb.h"

namespace dcfs {

// Lookups and listings can include the extent of a file up to this size.
inline constexpr uint64_t kMaxSmallFileSize = uint64_t{1} << 20;

inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 62;
inline constexpr uint64_t kUnboundedEnd = std::numeric_limits<uint64_t>::max();

// The bytes [begin, end) of a file.
struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;

  static Range from_proto(const proto::ByteRange& range) { return {range.begin(), range.end()}; }
  static Range from_proto(const proto::Extent& extent) {
    return {extent.file_offset(), extent.file_offset() + extent.length()};
  }
  proto::ByteRange to_proto() const {
    proto::ByteRange range;
    range.set_begin(begin);
    range.set_end(end);
    return range;
  }

  bool is_empty() const { return end <= begin; }
  uint64_t get_length() const { return is_empty() ? 0 : end - begin; }
  Range intersect(Range other) const { return {std::max(begin, other.begin), std::min(end, other.end)}; }
  bool overlaps(Range other) const { return !intersect(other).is_empty(); }
  bool contains(Range other) const { return begin <= other.begin && other.end <= end; }
  // Returns the smallest range that contains both.
  Range enclose(Range other) const {
    if (is_empty() || other.is_empty()) return is_empty() ? other : *this;
    return {std::min(begin, other.begin), std::max(end, other.end)};
  }
  // Returns the non-empty parts outside `other`, in ascending order.
  std::vector<Range> subtract(Range other) const {
    if (!overlaps(other)) return {*this};
    std::vector<Range> parts;
    if (begin < other.begin) parts.push_back({begin, other.begin});
    if (other.end < end) parts.push_back({other.end, end});
    return parts;
  }
  Range expand_to_blocks() const {
    return {align_down(begin, kBlockSize),
            end > kUnboundedEnd - kBlockSize ? kUnboundedEnd : align_up(end, kBlockSize)};
  }
  bool operator==(const Range&) const = default;
};

inline constexpr Range kWholeFile{0, kUnboundedEnd};

}  // namespace dcfs
