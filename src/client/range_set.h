#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <map>

#include "common/units.h"
#include "proto/metadata.pb.h"

namespace dcfs::client {

// The bytes [begin, end).
struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;

  static Range from_proto(const proto::ByteRange& range) { return {range.begin(), range.end()}; }
  proto::ByteRange to_proto() const;

  bool is_empty() const { return end <= begin; }
  uint64_t get_length() const { return is_empty() ? 0 : end - begin; }
  Range intersect(Range other) const { return {std::max(begin, other.begin), std::min(end, other.end)}; }
  bool overlaps(Range other) const { return !intersect(other).is_empty(); }
  Range expand_to_blocks() const { return {align_down(begin, kBlockSize), align_up(end, kBlockSize)}; }
  bool operator==(const Range&) const = default;
};

inline constexpr Range kWholeFile{0, std::numeric_limits<uint64_t>::max()};
// The limit of the metadata service. A write beyond it must fail at once, not in its commit.
inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 62;

// A set of bytes, stored as maximal runs.
class RangeSet {
 public:
  void add(Range range);
  void remove(Range range);
  void clear() { *this = {}; }

  bool is_empty() const { return ends_.empty(); }
  size_t get_run_count() const { return ends_.size(); }
  uint64_t get_byte_count() const { return byte_count_; }
  // Returns the run that contains `offset`, or the empty range at `offset`.
  Range find_run(uint64_t offset) const;
  // Returns where the first run that begins at or after `offset` does, or the end of kWholeFile.
  uint64_t find_next_begin(uint64_t offset) const;
  bool covers(Range range) const { return find_run(range.begin).end >= range.end; }
  bool overlaps(Range range) const;

 private:
  std::map<uint64_t, uint64_t> ends_;  // By begin.
  uint64_t byte_count_ = 0;
};

}  // namespace dcfs::client
