#include "fuse/coherence/pages/page_cache.h"

#include "common/timeouts.h"
#include "fuse/coherence/calls/call_classifier.h"
#include "fuse/transport/block_mount.h"
#include "fuse/transport/notifications.h"

namespace dcfs::fuse {
namespace {

// The owner of an inode's lock may be waiting for a page whose read waits for the recall. So a probe that has waited
// for that lock this long is followed by another, which needs it only if a write-back is still pending.
constexpr Duration kProbeInterval = 250ms;

}  // namespace

PageCache::PageCache(FileSystem& file_system, Channel& channel, KernelNotifier& notifier, CachedSizes& sizes,
                     Truncations& truncations, std::unique_ptr<SupervisorMemory> memory)
    : file_system_(file_system),
      channel_(channel),
      notifier_(notifier),
      sizes_(sizes),
      truncations_(truncations),
      cached_reads_(file_system, sizes),
      records_(std::move(memory)) {
  file_system.set_kernel_cache(this);
  sizes.set_size_listener(std::bind_front(&PageRecords::set_size, &records_));
  tasks_.spawn(publish_deadlines_periodically());
}

void PageCache::record_cached_pages(InodeId inode, Range range, bool is_writable) {
  records_.add_pages(inode, range, is_writable);
  publish_deadline();  // The session of these pages may have become valid since the last call.
}

void PageCache::publish_deadline() {
  const TimePoint min_deadline = get_time() + timeouts::kMountStallTimeout;
  records_.set_invalidation_deadline(std::max(file_system_.get_page_invalidation_deadline(), min_deadline));
}

Task<> PageCache::publish_deadlines_periodically() {
  while (true) {
    publish_deadline();
    co_await sleep_for(timeouts::kMountStallTimeout / 2);
  }
}

Task<Result<BufferChain>> PageCache::read(InodeId inode, FileHandle handle, uint64_t offset, uint64_t length,
                                          pid_t thread, Caller caller) {
  const std::shared_ptr<void> request = sizes_.record_page_request(inode, thread, {offset, offset + length});
  const client::ScopeExit end_read([this, entry = reads_.emplace(handle, Range{offset, offset + length})] {
    reads_.erase(entry);
    changed_.notify_all();
  });
  PageDiscards& discards = sizes_.get_page_discards();
  const std::unique_ptr<PageFilter> filter =
      can_dirty_pages() ? nullptr : cached_reads_.create_filter(inode, handle, thread, {offset, offset + length});
  // A later mmap(2) drops the pages.
  const auto is_load = [=, this]() -> Task<bool> {
    if (file_system_.may_dirty_pages(handle)) {
      const std::optional<SystemCall> call = co_await wait_for_system_call(thread, inspection_workers_);
      if (!call || !call->is_splice()) co_return false;
    }
    co_return !co_await notifier_.may_be_mapped_writable(inode);
  };
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(BufferChain data,
                             co_await file_system_.read_pages(handle, offset, length, caller, filter.get(), is_load));
    if (is_shut_down_) co_return Status(ErrorCode::kShutDown, "the mount is stopping");
    if (!discards.may_erase_later_write(inode, offset, data, file_system_.may_get_stores(inode))) {
      sizes_.record_page_reply(inode, thread, {offset, offset + length}, offset + get_total_size(data));
      co_return data;
    }
    DCFS_CO_RETURN_IF_ERROR(co_await discards.check_page_read(inode, {offset, offset + length}));
  }
}

Task<Status> PageCache::write_back(InodeId inode, FileHandle handle, uint64_t offset, Buffer data) {
  const client::ScopeExit finish([this, inode, entry = write_backs_.insert(inode)] {
    write_backs_.erase(entry);
    for (auto [barrier, end] = barriers_.equal_range(inode); barrier != end; ++barrier) barrier->second = true;
    changed_.notify_all();
  });
  // The kernel's size can be too large after another client's truncation.
  const uint64_t length =
      Range{offset, std::min(offset + data.size(), sizes_.get_size(inode).value_or(0))}.get_length();
  client::RangeSet ranges = sizes_.get_page_truncations().exclude_zeroed_ranges(inode, offset, data.slice(0, length));
  while (!ranges.is_empty()) {
    const Range range = ranges.find_run(ranges.find_next_begin(0));
    ranges.remove(range);
    DCFS_CO_RETURN_IF_ERROR(
        co_await file_system_.write_back(handle, range.begin, data.slice(range.begin - offset, range.get_length())));
  }
  co_return Status();
}

Task<> PageCache::write_back_stores(InodeId inode, DescriptorIndex::Clock::time_point start_time) {
  if (!file_system_.has_writable_pages(inode)) co_return;
  if (!co_await notifier_.try_write_back_pages(inode, start_time))
    co_return co_await file_system_.write_back_pages(inode);
  co_await wait_for_write_backs(inode);
}

Task<bool> PageCache::try_write_back_pages(InodeId inode) {
  // A truncation blocks write-backs, and only an invalidation interrupts it.
  const auto is_blocked = [this, inode] { return truncations_.is_running(inode); };
  if (!co_await notifier_.try_write_back_pages(inode, DescriptorIndex::Clock::now(), is_blocked) || is_blocked())
    co_return false;
  co_await wait_for_write_backs(inode);
  co_return true;
}

// The kernel applies a reply when its caller next runs. Any writable handle can have loaded a page by then.
Task<> PageCache::prepare_entry_reply(proto::Attributes& attributes) {
  if (!file_system_.has_writable_pages(attributes.inode_id()) && !sizes_.has_writer(attributes.inode_id())) co_return;
  if (const auto time_ns = co_await notifier_.read_cached_modification_time(attributes.inode_id()))
    attributes.set_modification_time_ns(*time_ns);
}

Task<> PageCache::prepare_unversioned_reply(proto::Attributes& attributes) {
  bool had_writer = false;
  do {
    had_writer = sizes_.has_writer(attributes.inode_id());
    co_await prepare_entry_reply(attributes);
    co_await sizes_.wait_for_notifications(attributes.inode_id());
  } while (!had_writer && sizes_.has_writer(attributes.inode_id()));
}

Task<> PageCache::prepare_attribute_reply(InodeId inode) {
  if ((file_system_.has_writable_pages(inode) || sizes_.has_writer(inode)) && !sizes_.may_need_lowering(inode))
    discard_attribute_reply(inode);
  co_return;
}

void PageCache::discard_attribute_reply(InodeId inode) { invalidate_attributes(channel_.get_descriptor(), inode); }

Task<> PageCache::shut_down() {
  is_shut_down_ = true;
  return file_system_.invalidate_accessible_pages();
}

Task<> PageCache::invalidate_pages(InodeId inode, Range range, bool may_be_dirty) {
  Semaphore::Permit permit;
  if (!sizes_.get_size(inode)) permit = co_await closed_file_invalidations_.acquire();
  // The file may have been opened meanwhile, and a read of its pages can then block the notification.
  if (sizes_.get_size(inode)) permit = {};
  if (!may_be_dirty) co_return co_await send_invalidation(inode, range);
  truncations_.notify_invalidation();
  co_await send_invalidation(inode, range);
  co_await wait_until_write_backs_unblocked(inode, range);
  co_await wait_for_write_backs(inode);
}

Task<> PageCache::send_invalidation(InodeId inode, Range range) {
  const client::ScopeExit end_invalidation([this, entry = invalidations_.emplace(inode, range)] {
    invalidations_.erase(entry);
    changed_.notify_all();
  });
  co_await notifier_.invalidate_pages(inode, range);
}

Task<> PageCache::wait_for_blocking_reads(InodeId inode, FileHandle handle) {
  const auto is_blocking = [this, inode](const auto& read) {
    return std::any_of(invalidations_.lower_bound(inode), invalidations_.upper_bound(inode),
                       [&](const auto& invalidation) { return invalidation.second.overlaps(read.second); });
  };
  while (std::any_of(reads_.lower_bound(handle), reads_.upper_bound(handle), is_blocking)) co_await changed_.wait();
}

// A truncation, fsync or close blocks the sending of write-backs for a part of the time in which it locks the inode.
Task<> PageCache::wait_until_write_backs_unblocked(InodeId inode, Range range) {
  if (locked_inodes_.contains(inode)) co_return;
  const auto is_unblocked = std::make_shared<bool>(false);
  const auto record_unblocked = [this, is_unblocked] {
    *is_unblocked = true;
    changed_.notify_all();
  };
  notifier_.probe_inode_lock(inode, record_unblocked);
  co_await wait_for_write_backs(inode);
  co_await truncations_.wait_for_reply(inode);
  // By then the shard has revoked the lease.
  const TimePoint deadline = get_time() + timeouts::kNoProgressTimeout;
  TimePoint probe_time = get_time() + kProbeInterval;
  while (!*is_unblocked && !locked_inodes_.contains(inode) && get_time() < deadline) {
    if (co_await changed_.wait_until(probe_time)) continue;
    // These kernels write back no copies, and their probe can block although no write-back is pending.
    if (is_kernel_at_least("6.16")) break;
    notifier_.probe_write_backs(inode, records_.list_writable_ranges(inode, range), record_unblocked);
    probe_time = get_time() + kProbeInterval;
  }
}

// Linux 6.12 writes back copies of pages, and an invalidation does not wait for a write-back that began before it. The
// request may still be queued, or be sent only after the reply to another.
Task<> PageCache::wait_for_write_backs(InodeId inode) {
  const auto barrier = barriers_.emplace(inode, true);
  const client::ScopeExit remove_barrier([&] { barriers_.erase(barrier); });
  while (barrier->second || write_backs_.contains(inode)) {
    while (write_backs_.contains(inode)) co_await changed_.wait();
    barrier->second = false;
    co_await channel_.wait_for_queued_requests(inode);
  }
}

}  // namespace dcfs::fuse
