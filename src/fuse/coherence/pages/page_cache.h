#pragma once

#include "client/types/kernel_cache.h"
#include "fuse/coherence/pages/page_records.h"
#include "fuse/coherence/sizes/cached_reads.h"
#include "fuse/coherence/writes/truncations.h"
#include "fuse/transport/channel.h"

namespace dcfs::fuse {

// Connects the kernel's page cache to the file system's leases, for its own lifetime.
class PageCache : public KernelCache {
 public:
  PageCache(FileSystem& file_system, Channel& channel, KernelNotifier& notifier, CachedSizes& sizes,
            Truncations& truncations, std::unique_ptr<SupervisorMemory> memory);
  PageCache(const PageCache&) = delete;
  PageCache& operator=(const PageCache&) = delete;
  ~PageCache() override {
    file_system_.set_kernel_cache(nullptr);
    sizes_.set_size_listener({});
  }

  Task<Result<BufferChain>> read(InodeId inode, FileHandle handle, uint64_t offset, uint64_t length, pid_t thread,
                                 Caller caller);
  // True if a GETATTR with `handle` can be the start of a read through the page cache.
  bool may_cache_reads(FileHandle handle) const {
    return handle != 0 && !can_dirty_pages() && !file_system_.is_writable(handle);
  }
  CachedReads& get_cached_reads() { return cached_reads_; }
  Task<Status> write_back(InodeId inode, FileHandle handle, uint64_t offset, Buffer data);

  // Makes the stores so far buffered writes. It drops the pages only if it cannot do that otherwise.
  Task<> write_back_stores(InodeId inode,
                           DescriptorIndex::Clock::time_point start_time = DescriptorIndex::Clock::now());

  // The kernel drops all pages of a file, including pinned ones, when it applies a reply with another modification
  // time. These three prevent that while the file has a writable handle or writable pages.
  // For a reply with an entry, whose times no caller sees: sets the modification time in `attributes` to the cached
  // one.
  Task<> prepare_entry_reply(proto::Attributes& attributes);
  // The same for a reply to LINK or CREATE, which the kernel never discards. It also waits for size notifications.
  Task<> prepare_unversioned_reply(proto::Attributes& attributes);
  // For a reply to GETATTR: makes the kernel pass it to the caller without applying it.
  Task<> prepare_attribute_reply(InodeId inode);
  // The same for any file. It cannot block while the request uses the inode.
  void discard_attribute_reply(InodeId inode);

  // For a close. Waits while a read through `handle` may block an invalidation. A read-ahead does not keep the file
  // system mounted, and an unmount that waits for a notification blocks all later ones, which that read may need.
  Task<> wait_for_blocking_reads(InodeId inode, FileHandle handle);

  // Refuses further reads, writes back all dirty pages, and drops the pages of all open files.
  Task<> shut_down();

  // Spans a request for which the kernel has locked the inode without blocking its write-backs.
  auto record_locking_request(InodeId inode) {
    sizes_.record_locking_request(inode);
    changed_.notify_all();
    return client::ScopeExit([this, entry = locked_inodes_.insert(inode)] { locked_inodes_.erase(entry); });
  }

  bool can_dirty_pages() const override { return channel_.can_map_direct_io_files(); }
  Task<> invalidate_pages(InodeId inode, Range range, bool may_be_dirty) override;
  Task<> update_size(InodeId inode) override { return sizes_.update(inode); }
  bool may_have_larger_size(InodeId inode) const override { return sizes_.may_be_larger(inode); }
  Task<Result<bool>> lower_size(InodeId inode, Range range) override { return sizes_.lower_for_pages(inode, range); }
  Task<Status> raise_size(InodeId inode, Range range, uint64_t data_end, bool is_writable) override {
    return sizes_.raise_for_pages(inode, range, data_end, is_writable);
  }
  Task<bool> try_write_back_pages(InodeId inode) override;
  Task<> wait_for_closes(InodeId inode) override { return channel_.wait_for_queued_requests(inode); }
  void record_open_state(InodeId inode, bool is_open) override { records_.set_open(inode, is_open); }
  void record_cached_pages(InodeId inode, Range range, bool is_writable) override;
  void record_absent_pages(InodeId inode, Range range) override { records_.remove_pages(inode, range); }

  // Tells the supervisor whether it may raise the cached size of `inode`.
  void set_read_only(InodeId inode, bool is_read_only) {
    records_.set_read_only(inode, is_read_only);
    records_.set_size(inode, sizes_.get_target_size(inode).value_or(0));
  }
  // Tells the supervisor whether the kernel may have attributes of the directory `node` with a timeout.
  void set_directory_cached(uint64_t node, bool is_cached) {
    records_.set_directory_cached(node, is_cached);
    if (is_cached) publish_deadline();
  }

 private:
  // The pages of closed files are inaccessible, so their invalidations leave the other notifier threads to open files.
  static constexpr uint64_t kMaxClosedFileInvalidationCount = 4;

  void publish_deadline();
  Task<> publish_deadlines_periodically();
  Task<> send_invalidation(InodeId inode, Range range);
  Task<> wait_for_write_backs(InodeId inode);
  Task<> wait_until_write_backs_unblocked(InodeId inode, Range range);

  FileSystem& file_system_;
  Channel& channel_;
  KernelNotifier& notifier_;
  CachedSizes& sizes_;
  Truncations& truncations_;
  CachedReads cached_reads_;
  std::multimap<FileHandle, Range> reads_;       // In progress.
  std::multimap<InodeId, Range> invalidations_;  // Whose notification is in progress.
  std::multiset<InodeId> write_backs_;           // In progress.
  // One for each barrier in flight: whether a write-back of the inode has been in progress since it was sent.
  std::multimap<InodeId, bool> barriers_;
  std::multiset<InodeId> locked_inodes_;
  bool is_shut_down_ = false;
  Condition changed_;
  Semaphore closed_file_invalidations_{kMaxClosedFileInvalidationCount};
  Semaphore inspection_workers_{1};
  PageRecords records_;
  TaskScope tasks_;
};

}  // namespace dcfs::fuse
