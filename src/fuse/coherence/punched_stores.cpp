#include "fuse/coherence/punched_stores.h"

#include "common/inode_number.h"
#include "fuse/procfs/mapping_inspection.h"

namespace dcfs::fuse {

Task<std::shared_ptr<void>> PunchedStores::watch_punch(InodeId inode, pid_t thread, Range hole) {
  const std::optional<uint64_t> cancelled_bytes =
      (co_await notifier_.inspect_process([=] { return get_cancelled_write_bytes(thread); })).value_or(std::nullopt);
  if (!cancelled_bytes) co_return nullptr;
  const auto entry = punches_.emplace(inode, Punch{thread, hole, *cancelled_bytes});
  co_return std::shared_ptr<void>(nullptr, [this, entry](void*) {
    if (entry->second.has_writable_pages)
      tasks_.spawn(check_punch(checked_inodes_.insert(entry->first), entry->second));
    punches_.erase(entry);
  });
}

void PunchedStores::record_page_reply(InodeId inode, FileHandle handle, Range range) {
  for (auto [entry, end] = punches_.equal_range(inode); entry != end; ++entry) {
    if (!entry->second.hole.overlaps(range)) continue;
    entry->second.has_writable_pages = true;
    entry->second.has_dirtying_reader |= file_system_.may_dirty_pages(handle);
  }
}

Task<> PunchedStores::wait_for_checks(InodeId inode) {
  while (checked_inodes_.contains(inode)) co_await check_ended_.wait();
}

// A thread that has exited counts as having dropped stores. The counter covers other file systems too, so there must
// also be a mapping that can have stored.
Task<> PunchedStores::check_punch(std::multiset<InodeId>::iterator check, Punch punch) {
  const auto is_unchanged = [punch] { return get_cancelled_write_bytes(punch.thread) == punch.cancelled_bytes; };
  if (co_await notifier_.inspect_process(is_unchanged) != true &&
      (punch.has_dirtying_reader || co_await notifier_.may_be_mapped_writable(*check))) {
    file_system_.report_lost_stores(
        *check, make_error(ErrorCode::kIoError, "a punch at offset {} of inode {} has discarded stores into its hole",
                           punch.hole.begin, to_inode_number(*check)));
  }
  checked_inodes_.erase(check);
  check_ended_.notify_all();
}

}  // namespace dcfs::fuse
