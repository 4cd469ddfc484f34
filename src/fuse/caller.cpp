#include "fuse/caller.h"

#include <algorithm>

#include "fuse/mount_state.h"
#include "fuse/thread_inspection.h"

namespace dcfs::fuse {
namespace {

// Inspects the thread at its first use, which most requests never reach.
class LockMatcher {
 public:
  LockMatcher(uint64_t thread_id, const MountState& state)
      : thread_id_(thread_id), device_(state.device), openers_(state.openers) {}

  bool operator()(const LockHolder& holder) {
    if (process_ids_.empty()) {
      for (ProcessIds ids = get_process_ids(thread_id_);; ids = get_process_ids(ids.parent_id)) {
        process_ids_.push_back(ids.process_id);
        if (ids.parent_id == 0) break;
      }
    }
    if (process_ids_.front() == holder.process_id) return true;
    if (!open_file_counts_) open_file_counts_ = count_open_fuse_files(thread_id_, device_);
    if (!open_file_counts_->contains(holder.inode)) return false;
    // The opener of an inherited descriptor is no ancestor after its exit, nor is the sender of a passed one.
    return is_in_ancestry(holder.opener_process_id) ||
           open_file_counts_->at(holder.inode) > count_opens_in_ancestry(holder.inode);
  }

 private:
  bool is_in_ancestry(uint32_t process_id) const {
    return process_id != 0 && std::ranges::count(process_ids_, process_id) > 0;
  }

  size_t count_opens_in_ancestry(InodeId inode) const {
    return std::count_if(openers_->lower_bound({inode, 0}), openers_->lower_bound({inode + 1, 0}),
                         [this](const auto& entry) { return is_in_ancestry(entry.second); });
  }

  uint64_t thread_id_;
  dev_t device_;
  std::shared_ptr<const OpenerProcessIds> openers_;
  std::vector<uint32_t> process_ids_;  // Of the thread, and then of its ancestors.
  std::optional<std::map<InodeId, size_t>> open_file_counts_;
};

}  // namespace

Caller make_caller(const Request& request, const MountState& state, FileHandle handle) {
  return {.holds_lock = LockMatcher(request.get_caller().pid, state), .handle = handle};
}

}  // namespace dcfs::fuse
