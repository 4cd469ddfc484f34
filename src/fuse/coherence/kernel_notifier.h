#pragma once

#include <sys/stat.h>

#include <set>

#include "cluster/files/file_range.h"
#include "common/ids.h"
#include "common/timeouts.h"
#include "fuse/coherence/calls/caller.h"
#include "fuse/coherence/inode_opener.h"
#include "fuse/coherence/notifier_threads.h"
#include "fuse/coherence/sizes/read_reply_delays.h"

namespace dcfs::fuse {

// The ways to change what the kernel has cached of a file. Each does nothing if the kernel has evicted the inode.
class KernelNotifier {
 public:
  KernelNotifier(std::unique_ptr<NotifierThreads> threads, MountPoint mount_point,
                 std::shared_ptr<const OpenerProcessIds> openers)
      : threads_(std::move(threads)), mount_point_(std::move(mount_point)), openers_(std::move(openers)) {}

  // Unmaps the pages that overlap `range`, writes back the dirty ones, and drops them. Waits for each page's lock.
  Task<> invalidate_pages(InodeId inode, Range range);
  // Drops the page at `offset`, but returns early if that waits for the page's read or write-back.
  Task<> start_page_invalidation(InodeId inode, uint64_t offset);

  // Writes back the dirty pages and keeps them, because a device may be reading into them. It opens the file, from a
  // thread of this process. Returns false on failure. The files of one request share its `start_time`. It also returns
  // false as soon as the optional `is_blocked` returns true.
  Task<bool> try_write_back_pages(InodeId inode, DescriptorIndex::Clock::time_point start_time,
                                  std::function<bool()> is_blocked = {});

  // From Linux 6.18, it evicts those of `nodes` that nothing uses, as memory pressure would.
  Task<> evict_unused_nodes(std::vector<uint64_t> nodes);

  // Takes and releases the inode's lock, and then calls `on_completion`. Recent kernels skip the lock.
  void probe_inode_lock(InodeId inode, std::function<void()> on_completion);

  // Calls `on_completion` once the kernel has no queued or running write-back in `ranges`, or if the file cannot be
  // opened. Only if it has one, this waits for the inode's lock, whose owner may then wait for the caller.
  void probe_write_backs(InodeId inode, std::vector<Range> ranges, std::function<void()> on_completion);

  // Runs `function`, which may wait for a reply of this mount, like a NotifierThreads::Job.
  Task<> run_function(std::function<void()> function) {
    return threads_->run([function = std::move(function)](int) { function(); });
  }
  // The same for a `function` that can wait for a lock of another process, whose owner may wait for the caller. Returns
  // its result, or nothing after a timeout.
  template <typename Function>
  Task<std::optional<std::invoke_result_t<Function>>> inspect_process(Function function) {
    using Value = std::invoke_result_t<Function>;
    const auto result = std::make_shared<Value>();
    const auto run = [&]() -> Task<Value> {
      co_await run_function([result, function] { *result = function(); });
      co_return *result;
    };
    co_return co_await run_with_deadline(run(), get_time() + timeouts::kSessionTerm);
  }
  // False only if no process has a mapping of the file that can store.
  Task<bool> may_be_mapped_writable(InodeId inode);
  // Tells whether each such mapping of `handle` is known to be in a process that has a descriptor of it. That holds
  // from its open until the first close, and always if it dirties no page.
  void set_mappings_traceable(FileHandle handle, bool are_traceable);
  // Sends a REMOVEXATTR request under the inode's lock. When it returns true, the mount has received all requests of
  // the write calls that were in progress. Returns false if InodeOpener fails.
  Task<bool> try_wait_for_write_calls(InodeId inode);
  bool is_waiting_for_write_calls(InodeId inode) const { return awaited_inodes_->contains(inode); }

  // Makes the kernel discard the replies to the LOOKUP and GETATTR requests in progress.
  Task<> discard_attribute_replies(InodeId inode);
  // These three wait for no page. The kernel discards the replies to the LOOKUP and GETATTR requests in progress.
  // Makes the cached size at least `size`. If it `keeps_replies`, they are discarded only if that changes the size.
  Task<> raise_size(InodeId inode, uint64_t size, bool keeps_replies = false);
  // Makes the kernel send GETATTR, from a thread of this process. Returns whether its cached attributes then satisfy
  // `is_expected`. If they cannot be read, they appear to be all zeros.
  Task<bool> try_refresh_attributes(InodeId inode, std::function<bool(const struct statx&)> is_expected);
  // Like try_refresh_attributes(), for a cached size of at most `max_size`, which may change meanwhile.
  Task<bool> try_lower_size(InodeId inode, const uint64_t& max_size);
  // Returns nothing if the size cannot be read.
  Task<std::optional<uint64_t>> read_cached_size(InodeId inode);
  // The same for the modification time, in nanoseconds.
  Task<std::optional<int64_t>> read_cached_modification_time(InodeId inode);
  ReadReplyDelays& get_read_reply_delays() { return read_reply_delays_; }

 private:
  friend class StateSerializer;

  Task<struct statx> read_cached_attributes(InodeId inode);
  InodeOpener make_opener(InodeId inode,
                          DescriptorIndex::Clock::time_point start_time = DescriptorIndex::Clock::now()) const;

  const std::unique_ptr<NotifierThreads> threads_;
  const MountPoint mount_point_;
  const std::shared_ptr<const OpenerProcessIds> openers_;
  const std::shared_ptr<DescriptorIndex> descriptors_ = std::make_shared<DescriptorIndex>();
  std::set<FileHandle> traceable_handles_;
  ReadReplyDelays read_reply_delays_;
  const std::shared_ptr<std::multiset<InodeId>> awaited_inodes_ = std::make_shared<std::multiset<InodeId>>();
};

}  // namespace dcfs::fuse
