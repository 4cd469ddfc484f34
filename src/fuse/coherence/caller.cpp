#include "fuse/coherence/caller.h"

#include <algorithm>

#include "client/upgrade/restart_log.h"
#include "fuse/coherence/mount_state.h"
#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {

using client::RestartRecord::kLaterOpener;

void LockAttribution::recover_later_openers() {
  for (const client::RestartLog::Entry& entry : restart_log_.list_entries(kLaterOpener)) {
    entry.decode(later_openers_[{entry.ids[0], entry.ids[1]}]);
  }
}

void LockAttribution::record_open_after_loss(InodeId inode, FileHandle handle, uint32_t process_id) {
  later_openers_[{inode, handle}] = process_id;
  restart_log_.put({kLaterOpener, {inode, handle}}, process_id);
}

void LockAttribution::record_release(InodeId inode, FileHandle handle) {
  if (later_openers_.erase({inode, handle}) > 0) restart_log_.erase({kLaterOpener, {inode, handle}});
}

void LockAttribution::record_close(InodeId inode, FileHandle handle, uint64_t thread_id) {
  const auto opener = later_openers_.find({inode, handle});
  if (opener != later_openers_.end() && opener->second == get_process_id(thread_id)) record_release(inode, handle);
}

bool LockAttribution::is_holder(uint64_t thread_id, const LockHolder& lock) const {
  const uint32_t process_id = get_process_id(thread_id);
  if (process_id == lock.process_id) return true;
  const auto later_open_count = std::count_if(
      later_openers_.lower_bound({lock.inode, 0}), later_openers_.lower_bound({lock.inode + 1, 0}),
      [&](const auto& opener) { return opener.second == process_id && is_handle_usable_(opener.first.second); });
  const std::optional<size_t> descriptor_count = count_descriptors(thread_id, device_, lock.inode);
  return !descriptor_count || std::cmp_greater(*descriptor_count, lock.is_lost ? later_open_count : 0);
}

// Most requests never ask, and the others inspect their thread once for each lock.
Caller make_caller(const Request& request, const MountState& state, FileHandle handle) {
  auto holds_lock = [thread_id = request.get_caller().pid, attribution = state.lock_attribution,
                     answers = std::map<LockHolder, bool>()](const LockHolder& lock) mutable {
    const auto [answer, is_new] = answers.try_emplace(lock);
    if (is_new) answer->second = attribution->is_holder(thread_id, lock);
    return answer->second;
  };
  return {.holds_lock = std::move(holds_lock), .handle = handle};
}

}  // namespace dcfs::fuse
