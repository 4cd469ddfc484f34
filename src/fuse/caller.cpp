#include "fuse/caller.h"

#include <algorithm>
#include <functional>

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
    if (get_open_files(thread_id_, holder.inode).empty()) return false;
    if (is_in_ancestry(holder.opener_process_id)) return true;
    // The opener of an inherited descriptor is no ancestor after its exit, nor is the sender of a passed one.
    return has_foreign_file(holder.inode) && may_share_file(holder.opener_process_id, holder.inode);
  }

 private:
  using Descriptors = std::vector<ThreadDescriptor>;

  static bool contains_description(const Descriptors& descriptors, const ThreadDescriptor& descriptor) {
    return std::ranges::any_of(descriptors, std::bind_front(&ThreadDescriptor::shares_description, descriptor));
  }

  bool is_in_ancestry(uint32_t process_id) const {
    return process_id != 0 && std::ranges::count(process_ids_, process_id) > 0;
  }

  size_t count_opens(uint32_t process_id, InodeId inode) const {
    if (process_id == 0) return 0;
    return std::count_if(openers_->lower_bound({inode, 0}), openers_->lower_bound({inode + 1, 0}),
                         [process_id](const auto& entry) { return entry.second == process_id; });
  }

  const Descriptors& get_open_files(uint64_t thread_id, InodeId inode) {
    const auto [entry, is_new] = open_files_.try_emplace(thread_id);
    if (is_new) entry->second = list_open_fuse_files(thread_id, device_);
    return entry->second[inode];
  }

  // True if the opens by the thread's process and its ancestors do not account for all of its open files of `inode`.
  bool has_foreign_file(InodeId inode) {
    Descriptors files = get_open_files(thread_id_, inode);
    size_t open_count = count_opens(process_ids_.front(), inode);
    for (const uint32_t ancestor_id : std::vector(process_ids_.rbegin(), process_ids_.rend() - 1)) {
      const size_t ancestor_open_count = count_opens(ancestor_id, inode);
      if (ancestor_open_count == 0) continue;
      open_count += ancestor_open_count;
      // What it has kept for itself accounts for nothing in the thread.
      const size_t max_file_count = files.size() + ancestor_open_count;
      for (const ThreadDescriptor& file : get_open_files(ancestor_id, inode)) {
        if (files.size() < max_file_count && !contains_description(files, file)) files.push_back(file);
      }
    }
    return files.size() > open_count;
  }

  // False if `opener_id` still has as many open files of `inode` as it has opened, and the thread has none of them.
  bool may_share_file(uint32_t opener_id, InodeId inode) {
    const Descriptors& files = get_open_files(opener_id, inode);
    return files.empty() || files.size() < count_opens(opener_id, inode) ||
           std::ranges::any_of(get_open_files(thread_id_, inode), std::bind_front(contains_description, files));
  }

  uint64_t thread_id_;
  dev_t device_;
  std::shared_ptr<const OpenerProcessIds> openers_;
  std::vector<uint32_t> process_ids_;                              // Of the thread, and then of its ancestors.
  std::map<uint64_t, std::map<InodeId, Descriptors>> open_files_;  // By thread.
};

}  // namespace

Caller make_caller(const Request& request, const MountState& state, FileHandle handle) {
  return {.holds_lock = LockMatcher(request.get_caller().pid, state), .handle = handle};
}

}  // namespace dcfs::fuse
