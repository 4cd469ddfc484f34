#pragma once

#include <cstdint>
#include <map>
#include <set>

namespace dcfs::fuse {

// The offsets at which a WRITE request of one file may belong to an append.
//
// The kernel starts an append at its cached size, which it reads after it has locked the inode exclusively. A
// notification changes that size without the lock. So an old size remains possible until the calls that were in
// progress during the change have sent their requests.
class AppendOffsets {
 public:
  explicit AppendOffsets(uint64_t size) { add(size); }

  bool contains(uint64_t offset) const { return offset < untracked_end_ || generations_.contains(offset); }
  // True if `offset` is between the lowest and the highest possible offset.
  bool is_within_bounds(uint64_t offset) const;
  // True if a possible offset is below `min_size` or above `max_size`.
  bool has_offset_outside(uint64_t min_size, uint64_t max_size) const;

  // True if `offset` is possible, and is the end of a write that another client truncated before its reply.
  bool is_truncated_end(uint64_t offset) const { return truncated_ends_.contains(offset); }

  void add(uint64_t offset);
  // Adds the end of such a write. The reply gives the kernel that size, which the truncated file may never have.
  void add_truncated_end(uint64_t offset);
  void remove_below(uint64_t offset);

  // The cached size is now between `min_size` and `max_size`. Returns the argument for remove_outdated(), which must be
  // called only after the write calls that are now in progress have sent their requests.
  uint64_t mark_current(uint64_t min_size, uint64_t max_size);
  void remove_outdated(uint64_t generation);

 private:
  friend class StateSerializer;

  void prune_truncated_ends();

  std::set<uint64_t> truncated_ends_;
  uint64_t generation_ = 0;
  std::map<uint64_t, uint64_t> generations_;  // By offset, the last generation in which it was a possible cached size.
  // The map has a maximum size. Offsets below `untracked_end_` were evicted from it, and all count as possible.
  uint64_t untracked_end_ = 0;
  uint64_t untracked_generation_ = 0;
};

}  // namespace dcfs::fuse
