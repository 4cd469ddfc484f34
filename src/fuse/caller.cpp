#include "fuse/caller.h"

#include <algorithm>

#include "fuse/thread_inspection.h"

namespace dcfs::fuse {
namespace {

// Inspects the thread at its first use, which most requests never reach.
class LockMatcher {
 public:
  explicit LockMatcher(uint64_t thread_id) : thread_id_(thread_id) {}

  bool operator()(const LockHolder& holder) {
    if (process_ids_.empty()) {
      for (ProcessIds ids = get_process_ids(thread_id_);; ids = get_process_ids(ids.parent_id)) {
        process_ids_.push_back(ids.process_id);
        if (ids.parent_id == 0) break;
      }
    }
    if (process_ids_.front() == holder.process_id) return true;
    if (holder.opener_process_id == 0 || std::ranges::count(process_ids_, holder.opener_process_id) == 0) return false;
    if (!open_inodes_) open_inodes_ = list_open_fuse_inodes(thread_id_);
    return open_inodes_->contains(holder.inode);
  }

 private:
  uint64_t thread_id_;
  std::vector<uint32_t> process_ids_;  // Of the thread, and then of its ancestors.
  std::optional<std::set<InodeId>> open_inodes_;
};

}  // namespace

Caller make_caller(const Request& request, FileHandle handle) {
  return {.holds_lock = LockMatcher(request.get_caller().pid), .handle = handle};
}

}  // namespace dcfs::fuse
