#include "fuse/coherence/lost_lock_stores.h"

#include <algorithm>

#include "common/inode_number.h"
#include "fuse/coherence/call_classifier.h"
#include "fuse/procfs/mapping_inspection.h"
#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {
namespace {

// Bounds the stores that are discarded at once, and the delay of an upgrade, whose new program would not know the
// pages.
constexpr Duration kSharedPageLifetime = 1s;

}  // namespace

Caller LostLockStores::extend_caller(Caller caller, Read& read) {
  caller.holds_lock = [this, &read, is_own_lock = caller.holds_lock](const LockHolder& lock) -> std::optional<bool> {
    const std::optional<bool> is_holder = is_own_lock(lock);
    if (is_holder != false || !file_system_.may_get_stores(read.inode)) return is_holder;
    std::optional<std::set<uint32_t>> holder_ids = find_holders(read, lock);
    if (!holder_ids) return std::nullopt;
    if (!lock.is_lost) return !holder_ids->empty();
    read.holder_ids.merge(*holder_ids);
    return false;
  };
  return caller;
}

bool LostLockStores::has_lock_on(const Search& search, InodeId inode) {
  return std::ranges::count(search.locks, inode, &LockHolder::inode) > 0;
}

std::optional<std::set<uint32_t>> LostLockStores::find_holders(Read& read, const LockHolder& lock) {
  if (!read.search && searches_.contains(read.inode)) read.search = searches_.at(read.inode);
  if (!read.has_own_search && !(read.search && read.search->locks.contains(lock))) {
    read.search = searches_[read.inode] = std::make_shared<Search>();
    read.has_own_search = true;
    read.holder_ids.clear();
    tasks_.spawn(list_processes(read.inode, read.search));
  }
  read.search->locks.insert(lock);
  if (!read.search->processes) return std::nullopt;
  std::set<uint32_t> holder_ids;
  bool is_decided = true;
  for (auto& [process_id, process] : *read.search->processes) {
    const std::optional<bool> is_holder = attribution_->is_holder(process.descriptors, lock);
    if (is_holder == false) continue;
    if (is_holder == true && !std::exchange(process.is_inspection_started, true))
      tasks_.spawn(inspect_process(read.inode, read.search, process_id));
    is_decided = is_decided && is_holder.has_value() && process.can_store.has_value();
    if (process.can_store == true) holder_ids.insert(process_id);
  }
  return is_decided ? std::optional(holder_ids) : std::nullopt;
}

Task<> LostLockStores::list_processes(InodeId inode, std::shared_ptr<Search> search) {
  std::map<uint32_t, bool> listed = co_await run_on_worker(
      listing_workers_, [inode, device = device_] { return list_processes_on_device(device, inode); });
  // The table of an opener can be unreadable, or still lack the descriptor.
  for (auto opener = openers_->lower_bound({inode, 0}); opener != openers_->lower_bound({inode + 1, 0}); ++opener) {
    if (file_system_.may_dirty_pages(opener->first.second)) listed[opener->second] = true;
  }
  // The process that has set a lock holds it without a descriptor too.
  for (const LockHolder& lock : search->locks) listed.try_emplace(lock.process_id, false);
  const bool is_first_listing = !search->processes;
  std::map<uint32_t, Process>& processes = is_first_listing ? search->processes.emplace() : *search->processes;
  for (const auto& [process_id, has_handle] : listed) {
    auto descriptors =
        std::make_shared<CallerDescriptors>(CallerDescriptors{.thread_id = process_id, .is_running = true});
    processes.try_emplace(process_id, Process{std::move(descriptors), has_handle, is_first_listing});
  }
}

Task<> LostLockStores::inspect_process(InodeId inode, std::shared_ptr<Search> search, uint32_t process_id) {
  Process& process = search->processes.value().at(process_id);
  const std::optional<bool> can_store =
      co_await notifier_.inspect_process([=, has_handle = process.has_read_write_handle, device = device_] {
        if (process_id != 0 && get_thread_status(process_id).state == ThreadStatus::State::kExited) return false;
        return has_handle || has_writable_mapping(process_id, device, inode).value_or(false);
      });
  // A later fork changes the count, and another listing finds the children so far. Those get no count.
  if (can_store != false && process.is_from_first_listing) {
    process.page_fault_count =
        (co_await notifier_.inspect_process([=] { return get_page_fault_count(process_id); })).value_or(std::nullopt);
    co_await list_processes(inode, search);
  }
  process.can_store = can_store.value_or(true);
}

void LostLockStores::record_page_reply(const Read& read, Range range) {
  for (SharedRange& shared : shared_ranges_) {
    if (shared.read.inode == read.inode) shared.unchanged_pages.remove(range);
  }
  if (read.holder_ids.empty()) return;
  const auto shared = shared_ranges_.insert(shared_ranges_.end(), {read, range});
  shared->unchanged_pages.add(range);
  tasks_.spawn(drop_later(shared));
}

Task<> LostLockStores::drop_later(std::list<SharedRange>::iterator shared) {
  co_await sleep_for(kSharedPageLifetime);
  const InodeId inode = shared->read.inode;
  // Its counts of page faults get outdated.
  if (searches_.contains(inode) && searches_.at(inode) == shared->read.search) searches_.erase(inode);
  if (!shared->unchanged_pages.is_empty())
    co_await file_system_.invalidate_pages(inode, shared->range.begin, shared->range.get_length());
  shared_ranges_.erase(shared);
}

Task<Status> LostLockStores::check_write_back(InodeId inode, Range range) {
  std::set<std::pair<uint32_t, std::optional<uint64_t>>> page_fault_counts;
  for (const SharedRange& shared : shared_ranges_) {
    if (shared.read.inode != inode || !shared.unchanged_pages.overlaps(range)) continue;
    for (const uint32_t process_id : shared.read.holder_ids)
      page_fault_counts.emplace(process_id, shared.read.search->processes.value().at(process_id).page_fault_count);
  }
  for (const auto& [process_id, count] : page_fault_counts) {
    if (count && co_await notifier_.inspect_process([=] { return get_page_fault_count(process_id) == count; }) == true)
      continue;
    co_return make_error(ErrorCode::kIoError,
                         "the stores at offset {} of inode {} may come from process {}, which has lost a lock",
                         range.begin, to_inode_number(inode), process_id);
  }
  co_return Status();
}

Task<> LostLockStores::record_close(InodeId inode) {
  std::erase_if(searches_,
                [inode](const auto& entry) { return entry.first == inode || has_lock_on(*entry.second, inode); });
  std::set<InodeId> mapped_inodes;
  for (const SharedRange& shared : shared_ranges_) {
    if (has_lock_on(*shared.read.search, inode)) mapped_inodes.insert(shared.read.inode);
  }
  for (const InodeId mapped_inode : mapped_inodes) co_await file_system_.write_back_pages(mapped_inode);
}

}  // namespace dcfs::fuse
