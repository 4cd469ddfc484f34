#include "fuse/coherence/kernel_notifier.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <algorithm>
#include <atomic>
#include <ranges>

#include "client/types/posix_types.h"
#include "common/scope_exit.h"
#include "fuse/procfs/mapping_inspection.h"
#include "fuse/procfs/thread_inspection.h"
#include "fuse/transport/notifications.h"

namespace dcfs::fuse {
namespace {

// The kernel changes a size first and then locks pages, so a call that has not returned may have had its effect.
constexpr Duration kSizeCheckInterval = 200us;
constexpr Duration kMaxQueuedCheckInterval = 500ms;
// Any thread has short uninterruptible sleeps, so only this many in a row show that a lookup is blocked.
constexpr int kMaxBlockedCheckCount = 500;
constexpr Duration kWriteCheckInterval = 5ms;
constexpr uint64_t kMaxReadLength = kGiB;  // The kernel shortens a read to just under 2 GiB.

// Calls statx(2) with `sync_flag` on `file`. Returns zeros on failure.
struct statx read_attributes(const UniqueDescriptor& file, int sync_flag) {
  struct statx status{};
  std::ignore = ::statx(file.get(), "", AT_EMPTY_PATH | sync_flag, STATX_BASIC_STATS, &status);
  return status;
}

struct JobProgress {
  std::atomic<pid_t> thread_id = 0;
  bool is_running = false;
  Condition finished;
};

struct LookupProgress {
  std::atomic<bool> has_started = false;
  struct statx attributes{};  // Valid once the job has finished.
};

void start_job(NotifierThreads& threads, const std::shared_ptr<JobProgress>& progress, NotifierThreads::Job job) {
  progress->is_running = true;
  threads.start(std::move(job), [progress] {
    progress->is_running = false;
    progress->finished.notify_all();
  });
}

Task<> wait_until_finished_or_blocked(JobProgress& progress) {
  Duration interval = kSizeCheckInterval;
  while (progress.is_running && !co_await progress.finished.wait_until(get_time() + interval)) {
    const pid_t thread_id = progress.thread_id;
    if (thread_id != 0 && is_waiting_for_page(thread_id)) break;
    // After an upgrade, each open file has a job in the queue, and their checks would starve the running ones.
    interval = thread_id != 0 ? kSizeCheckInterval : std::min(interval * 5 / 4, kMaxQueuedCheckInterval);
  }
}

}  // namespace

Task<> KernelNotifier::invalidate_pages(InodeId inode, Range range) {
  return threads_->run([inode, range](int device) { invalidate_page_range(device, inode, range); });
}

Task<> KernelNotifier::start_page_invalidation(InodeId inode, uint64_t offset) {
  const auto progress = std::make_shared<JobProgress>();
  start_job(*threads_, progress, [progress, inode, offset](int device) {
    progress->thread_id = ::gettid();
    invalidate_page_range(device, inode, Range{offset, offset + 1}.expand_to_blocks());
  });
  co_await wait_until_finished_or_blocked(*progress);
}

// Unlike fsync(2), it takes no lock of the inode.
Task<bool> KernelNotifier::try_write_back_pages(InodeId inode, DescriptorIndex::Clock::time_point start_time,
                                                std::function<bool()> is_blocked) {
  const auto progress = std::make_shared<JobProgress>();
  const auto is_written = std::make_shared<std::atomic<bool>>(false);
  start_job(*threads_, progress, [opener = make_opener(inode, start_time), is_written](int) {
    UniqueDescriptor file = opener.duplicate_leased_descriptor();
    if (file.get() < 0) file = opener.open(O_RDONLY | O_NONBLOCK);
    *is_written =
        ::sync_file_range(file.get(), 0, 0,
                          SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) == 0;
  });
  // The close of a duplicate waits for the inode's lock, which the caller's request may hold.
  while (progress->is_running && !*is_written && !(is_blocked && is_blocked()))
    co_await progress->finished.wait_until(get_time() + kWriteCheckInterval);
  co_return is_written->load();
}

Task<> KernelNotifier::evict_unused_nodes(std::vector<uint64_t> nodes) {
  return threads_->run([nodes = std::move(nodes)](int device) mutable { prune_nodes(device, nodes); });
}

// The kernel locks the parent of an entry before it finds that it is no directory.
void KernelNotifier::probe_inode_lock(InodeId inode, std::function<void()> on_completion) {
  const auto probe = [inode](int device) {
    char empty_name = 0;
    send_notification(device, FUSE_NOTIFY_INVAL_ENTRY, fuse_notify_inval_entry_out{.parent = inode}, {&empty_name, 1});
  };
  threads_->start(probe, std::move(on_completion));
}

// A direct read waits for the write-backs in its range. Its buffer is null, so it then fails without a request.
void KernelNotifier::probe_write_backs(InodeId inode, std::vector<Range> ranges, std::function<void()> on_completion) {
  const auto probe = [opener = make_opener(inode), ranges = std::move(ranges)](int) {
    const UniqueDescriptor file = opener.open(O_RDONLY | O_NONBLOCK);
    for (const Range range : ranges) {
      for (uint64_t offset = range.begin; offset < range.end; offset += kMaxReadLength)
        ::syscall(SYS_pread64, file.get(), nullptr, std::min(range.end - offset, kMaxReadLength), offset);
    }
  };
  threads_->start(probe, std::move(on_completion));
}

// The openers are inspected even if their descriptors are unreadable.
Task<bool> KernelNotifier::may_be_mapped_writable(InodeId inode) {
  const auto list_openers = [this, inode] {
    return std::ranges::subrange(openers_->lower_bound({inode, 0}), openers_->lower_bound({inode + 1, 0}));
  };
  const auto is_traceable = [this](const auto& opener) { return traceable_handles_.contains(opener.first.second); };
  if (!std::ranges::all_of(list_openers(), is_traceable)) co_return true;
  const dev_t device = mount_point_.get_device();
  const auto processes = std::make_shared<std::map<uint32_t, bool>>();
  co_await run_function([=] { *processes = list_processes_on_device(device, inode); });
  for (const auto& [handle, process_id] : list_openers()) (*processes)[process_id] = true;
  const std::optional<bool> is_mapped = co_await inspect_process([=] {
    return std::ranges::any_of(*processes, [&](const auto& process) {
      return process.second && has_writable_mapping(process.first, device, inode).value_or(true);
    });
  });
  co_return is_mapped.value_or(true) || !std::ranges::all_of(list_openers(), is_traceable);
}

void KernelNotifier::set_mappings_traceable(FileHandle handle, bool are_traceable) {
  if (are_traceable) {
    traceable_handles_.insert(handle);
  } else {
    traceable_handles_.erase(handle);
  }
}

// The call needs no open file and no permission, and has no effect: the mount supports no name in this namespace.
Task<bool> KernelNotifier::try_wait_for_write_calls(InodeId inode) {
  const client::ScopeExit end_wait(
      [inodes = awaited_inodes_, entry = awaited_inodes_->insert(inode)] { inodes->erase(entry); });
  const auto has_reply = std::make_shared<bool>(false);
  co_await threads_->run([opener = make_opener(inode), has_reply](int) {
    const UniqueDescriptor file = opener.open(O_PATH);
    const std::string path = fmt::format("/proc/thread-self/fd/{}", file.get());
    *has_reply = ::removexattr(path.c_str(), "system.dcfs") != 0 && errno == EOPNOTSUPP;
  });
  co_return *has_reply;
}

Task<> KernelNotifier::discard_attribute_replies(InodeId inode) {
  return threads_->run([inode](int device) { invalidate_attributes(device, inode); });
}

Task<> KernelNotifier::raise_size(InodeId inode, uint64_t size, bool keeps_replies) {
  const auto progress = std::make_shared<JobProgress>();
  start_job(*threads_, progress, [progress, inode, size, keeps_replies](int device) {
    if (!keeps_replies) invalidate_attributes(device, inode);
    progress->thread_id = ::gettid();
    raise_cached_size(device, inode, size);
  });
  co_await wait_until_finished_or_blocked(*progress);
}

// No notification lowers the size.
Task<bool> KernelNotifier::try_lower_size(InodeId inode, const uint64_t& max_size) {
  co_await discard_attribute_replies(inode);
  // A refresh would raise a smaller size.
  if (const auto size = co_await read_cached_size(inode); size && *size <= max_size) co_return true;
  co_return co_await try_refresh_attributes(
      inode, [&max_size](const struct statx& cached) { return cached.stx_size <= max_size; });
}

Task<bool> KernelNotifier::try_refresh_attributes(InodeId inode, std::function<bool(const struct statx&)> is_expected) {
  const auto progress = std::make_shared<JobProgress>();
  const auto lookup = std::make_shared<LookupProgress>();
  start_job(*threads_, progress, [progress, lookup, opener = make_opener(inode), inode](int device) {
    if (const UniqueDescriptor file = opener.open(O_PATH); file.get() >= 0) {
      invalidate_attributes(device, inode);
      progress->thread_id = ::gettid();
      read_attributes(file, AT_STATX_FORCE_SYNC);
    } else {
      lookup->has_started = true;
      progress->thread_id = ::gettid();
      lookup->attributes = read_attributes(opener.open_by_lookup(), AT_STATX_DONT_SYNC);
    }
  });
  int blocked_check_count = 0;
  for (bool is_running = true; is_running;) {
    is_running = progress->is_running && !co_await progress->finished.wait_until(get_time() + kSizeCheckInterval);
    // It has then had its effect, and the read of that page may wait for the caller.
    if (const pid_t thread_id = progress->thread_id; thread_id != 0 && is_waiting_for_page(thread_id))
      is_running = false;
    if (lookup->has_started) {
      if (!progress->is_running) co_return is_expected(lookup->attributes);
      // The lookup can wait for a page or for the lock of the root directory, whose owner may wait for the caller.
      const bool is_blocked = get_thread_status(progress->thread_id).state == ThreadStatus::State::kUninterruptible;
      blocked_check_count = is_blocked ? blocked_check_count + 1 : 0;
      if (blocked_check_count == kMaxBlockedCheckCount) co_return is_expected({});
      is_running = true;
      continue;
    }
    const struct statx cached = co_await read_cached_attributes(inode);
    if ((cached.stx_mask != 0 || !is_running) && is_expected(cached)) co_return true;
  }
  co_return false;
}

Task<std::optional<uint64_t>> KernelNotifier::read_cached_size(InodeId inode) {
  const struct statx attributes = co_await read_cached_attributes(inode);
  if ((attributes.stx_mask & STATX_SIZE) == 0) co_return std::nullopt;
  co_return attributes.stx_size;
}

Task<std::optional<int64_t>> KernelNotifier::read_cached_modification_time(InodeId inode) {
  const struct statx attributes = co_await read_cached_attributes(inode);
  if ((attributes.stx_mask & STATX_MTIME) == 0) co_return std::nullopt;
  co_return convert_to_nanoseconds(timespec{attributes.stx_mtime.tv_sec, attributes.stx_mtime.tv_nsec});
}

Task<struct statx> KernelNotifier::read_cached_attributes(InodeId inode) {
  const auto cached = std::make_shared<struct statx>();
  co_await threads_->run([opener = make_opener(inode), cached](int) {
    *cached = read_attributes(opener.open(O_PATH), AT_STATX_DONT_SYNC);
  });
  co_return *cached;
}

InodeOpener KernelNotifier::make_opener(InodeId inode, DescriptorIndex::Clock::time_point start_time) const {
  std::vector<uint32_t> process_ids;
  for (auto entry = openers_->lower_bound({inode, 0}); entry != openers_->lower_bound({inode + 1, 0}); ++entry)
    process_ids.push_back(entry->second);
  return {mount_point_, inode, std::move(process_ids), descriptors_, start_time};
}

}  // namespace dcfs::fuse
