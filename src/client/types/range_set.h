#pragma once

#include <cstdint>
#include <map>

#include "cluster/files/file_range.h"

namespace dcfs::client {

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
  // Returns the first byte of the set at or after `offset`, or the end of kWholeFile.
  uint64_t find_next_byte(uint64_t offset) const {
    return find_run(offset).is_empty() ? find_next_begin(offset) : offset;
  }
  bool covers(Range range) const { return find_run(range.begin).end >= range.end; }
  bool overlaps(Range range) const;

 private:
  std::map<uint64_t, uint64_t> ends_;  // By begin.
  uint64_t byte_count_ = 0;
};

}  // namespace dcfs::client
