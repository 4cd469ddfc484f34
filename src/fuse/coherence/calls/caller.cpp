#include "fuse/coherence/calls/caller.h"

#include <unistd.h>

#include <algorithm>

#include "client/upgrade/restart_log.h"
#include "common/timeouts.h"
#include "fuse/coherence/mount_state.h"
#include "fuse/procfs/foreign_descriptors.h"
#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {

using client::RestartRecord::kLaterOpener;

void LockAttribution::enable_probes(KernelNotifier& notifier, std::shared_ptr<const RecordLockOwners> owners) {
  notifier_ = &notifier;
  record_lock_owners_ = std::move(owners);
}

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

std::optional<bool> LockAttribution::is_holder(const std::shared_ptr<CallerDescriptors>& caller,
                                               const LockHolder& lock) {
  if (!caller->process_id) caller->process_id = get_process_id(caller->thread_id);
  // The kernel's own requests have no thread.
  if (caller->process_id == lock.process_id || caller->thread_id == 0) return true;
  if (!std::exchange(caller->is_requested, true)) listings_.spawn(list_caller_descriptors(caller));
  if (!caller->is_listed) return std::nullopt;
  if (!caller->counts) return true;
  const auto count = caller->counts->find(lock.inode);
  if (count == caller->counts->end()) return false;
  const auto later_open_count = std::count_if(caller->later_opens.lower_bound({lock.inode, 0}),
                                              caller->later_opens.lower_bound({lock.inode + 1, 0}),
                                              [&](const auto& open) { return is_handle_usable_(open.first.second); });
  if (std::cmp_less_equal(count->second, lock.is_lost ? later_open_count : 0)) return false;
  return has_handle_of_lock(*caller, lock, count->second);
}

std::optional<bool> LockAttribution::has_handle_of_lock(CallerDescriptors& caller, const LockHolder& lock,
                                                        size_t descriptor_count) {
  if (notifier_ == nullptr) return true;
  std::shared_ptr<HandleProbe>& probe = caller.probes[lock.inode];
  if (!probe) {
    // In some kernels a close takes the inode's lock, which the caller may hold.
    probe = std::make_shared<HandleProbe>(lock.inode, get_time() + timeouts::kSessionTerm);
    listings_.spawn(run_probe(probe, caller.thread_id, caller.process_id.value_or(0)));
  }
  if (!probe->is_complete.has_value()) return get_time() < probe->deadline ? std::nullopt : std::optional(true);
  if (probe->is_complete == false || probe->handles.size() < descriptor_count) return true;
  return std::ranges::any_of(probe->handles, [&](FileHandle handle) {
    if (lock.is_flock) return handle == lock.owner;
    const auto owners = record_lock_owners_->find({lock.inode, handle});
    return owners != record_lock_owners_->end() && owners->second.contains(lock.owner);
  });
}

Task<> LockAttribution::run_probe(std::shared_ptr<HandleProbe> probe, uint64_t thread_id, uint32_t process_id) {
  const Semaphore::Permit permit = co_await probe_workers_.acquire();
  if (probe.use_count() == 1 || get_time() >= probe->deadline) co_return;
  const auto position = running_probes_.insert(running_probes_.end(), probe);
  const auto closed_count = std::make_shared<std::optional<size_t>>();
  co_await notifier_->run_function([probe, closed_count, thread_id, process_id, device = device_] {
    probe->closing_thread_id = ::gettid();
    *closed_count = close_descriptor_copies(process_id, thread_id, device, probe->inode);
    probe->closing_thread_id = 0;
  });
  running_probes_.erase(position);
  probe->is_complete = *closed_count == probe->handles.size();
}

void LockAttribution::record_own_close(InodeId inode, FileHandle handle, uint64_t thread_id) {
  for (const std::shared_ptr<HandleProbe>& probe : running_probes_) {
    if (probe->closing_thread_id == thread_id && probe->inode == inode) probe->handles.push_back(handle);
  }
}

OpenerProcessIds LockAttribution::list_later_opens(uint32_t process_id) const {
  OpenerProcessIds opens = later_openers_;
  std::erase_if(opens, [&](const auto& open) { return open.second != process_id; });
  return opens;
}

// An open or a close during the listing may or may not be in it. So it is repeated, and in the end such an open
// accounts for no descriptor.
Task<> LockAttribution::list_caller_descriptors(std::weak_ptr<CallerDescriptors> weak_caller) {
  constexpr int kMaxListingCount = 4;
  const Semaphore::Permit permit = co_await workers_.acquire();
  const std::shared_ptr<CallerDescriptors> caller = weak_caller.lock();
  if (!caller) co_return;
  const uint32_t process_id = caller->process_id.value_or(0);
  for (int count = 1; !caller->is_listed; ++count) {
    caller->later_opens = list_later_opens(process_id);
    const auto counts = std::make_shared<decltype(caller->counts)>();
    co_await run_blocking(
        [counts, thread_id = caller->thread_id, device = device_] { *counts = count_descriptors(thread_id, device); });
    caller->counts = std::move(*counts);
    caller->is_listed = count == kMaxListingCount || caller->later_opens == list_later_opens(process_id);
  }
  std::erase_if(caller->later_opens, [&](const auto& open) { return !later_openers_.contains(open.first); });
}

// Most requests never ask, and the others inspect their thread once.
Caller make_caller(const Request& request, const MountState& state, FileHandle handle) {
  auto holds_lock = [attribution = state.lock_attribution,
                     caller = std::make_shared<CallerDescriptors>(
                         CallerDescriptors{static_cast<uint64_t>(request.get_caller().pid)})](const LockHolder& lock) {
    return attribution->is_holder(caller, lock);
  };
  return {.holds_lock = std::move(holds_lock), .handle = handle};
}

}  // namespace dcfs::fuse
