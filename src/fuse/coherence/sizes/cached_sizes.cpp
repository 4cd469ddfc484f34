#include "fuse/coherence/sizes/cached_sizes.h"

#include <sys/stat.h>
#include <unistd.h>

#include "client/upgrade/restart_log.h"
#include "common/inode_number.h"
#include "common/scope_exit.h"
#include "common/timeouts.h"
#include "fuse/coherence/calls/call_end_detector.h"

namespace dcfs::fuse {
namespace {

// The kernel discards the replies that would lower a size during a resizing request through this mount. That request
// may wait for the client that waits for the lowering, so further attempts then run in the background.
constexpr int kAwaitedLoweringAttemptCount = 8;
constexpr Duration kLoweringRetryDelay = 5ms;
constexpr Duration kThreadCheckInterval = 1ms;
// A thread that exits after its reply leaves its entry behind.
constexpr size_t kMaxRepliedThreadCount = 65536;
constexpr size_t kWritePruningInterval = 1024;
constexpr size_t kReplyPruningInterval = 256;

client::RestartKey make_replied_thread_key(pid_t thread) {
  return {client::RestartRecord::kRepliedThread, {static_cast<uint64_t>(thread)}};
}

client::RestartKey make_resizing_thread_key(InodeId inode) { return {client::RestartRecord::kResizingThread, {inode}}; }

// Empties `threads`, which has those that have sent no request since their reply.
Task<> wait_until_replies_applied(std::set<pid_t>& threads, std::function<bool(pid_t)> is_applied) {
  while (!threads.empty()) {
    const pid_t thread = *threads.begin();
    CallEndDetector detector = CallEndDetector::create_for_reply(thread);
    while (threads.contains(thread) && !is_applied(thread) &&
           !detector.check_call_ended(/*are_requests_delayed=*/false))
      co_await sleep_for(kThreadCheckInterval);
    threads.erase(thread);
  }
}

// The reply has woken the thread, which does not sleep again before it has set the kernel's size.
bool has_applied_size(pid_t thread) { return get_thread_status(thread).state != ThreadStatus::State::kRunnable; }

}  // namespace

void CachedSizes::File::add_possible_size(uint64_t size) {
  min_size = std::min(min_size, size);
  max_size = std::max(max_size, size);
  append_offsets.add(size);
}

pid_t CachedSizes::File::get_reading_thread(Range range) const {
  return std::ranges::find(page_reads, range.begin, [](const PageRead& read) { return read.range.begin; })->thread;
}

void CachedSizes::File::remove_finished_lowering_threads() {
  std::erase_if(lowering_threads, [this](pid_t thread) {
    if (!has_dropped_pages(thread)) return false;
    zeroing_offsets.erase(thread);
    return true;
  });
}

Task<> CachedSizes::wait_for_lowering_threads(File& file) {
  while (!file.lowering_threads.empty()) {
    const pid_t thread = *file.lowering_threads.begin();
    std::set<pid_t> threads{thread};
    co_await wait_until_replies_applied(
        threads, [&](pid_t) { return !file.lowering_threads.contains(thread) || has_dropped_pages(thread); });
    // After a timeout, wait_for_zeroing_threads() still protects the pages.
    if (file.lowering_threads.erase(thread) > 0 && !is_waiting_for_page(thread)) file.zeroing_offsets.erase(thread);
  }
}

std::optional<uint64_t> CachedSizes::get_target_size(InodeId inode) const {
  const std::optional<uint64_t> size = get_size(inode);
  const std::shared_ptr<ReadCalls> calls = find_read_calls(inode);
  return size && calls ? calls->get_fixed_size().value_or(*size) : size;
}

bool CachedSizes::may_need_lowering(InodeId inode) const {
  const std::shared_ptr<File> file = find_file(inode);
  return file && (file->max_size > get_size(inode) || file->may_exceed_max_size);
}

Task<> CachedSizes::update(InodeId inode) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) co_return;
  const Semaphore::Permit lock = co_await file->update_mutex.acquire();
  std::shared_ptr<void> exclusion;
  if (get_target_size(inode) != get_size(inode) || file->max_size > get_size(inode).value_or(UINT64_MAX))
    exclusion = co_await exclude_read_calls(inode, *file);
  co_await increase_kernel_size(inode);
  start_lowering(inode, file);
  if (file->may_proceed) co_await file->may_proceed->wait();
}

void CachedSizes::start_lowering(InodeId inode, const std::shared_ptr<File>& file) {
  const std::optional<uint64_t> size = get_target_size(inode);
  if (!size || file->max_size <= *size) return;
  record_shrink(inode, file);
  file->max_size = *size;
  file->may_exceed_max_size = true;
  file->add_possible_size(*size);
  std::erase_if(file->last_writes, [&](const auto& write) {
    if (write.second.end <= *size) return false;
    size_tasks_.spawn(lower_after_write(inode, file, file->late_writes.insert(write)));
    return true;
  });
  ++file->running_lowering_count;
  size_tasks_.spawn(lower_size(inode, file, file->may_proceed.emplace()));
}

Task<> CachedSizes::lower_after_write(InodeId inode, std::shared_ptr<File> file, LateWrites::iterator write) {
  if (!has_dropped_pages(write->first)) {
    std::set<pid_t> threads{write->first};
    co_await wait_until_replies_applied(threads, has_dropped_pages);
    file->max_size = std::max(file->max_size, write->second.end);
  }
  file->late_writes.erase(write);
  start_lowering(inode, file);
}

Task<std::optional<uint64_t>> CachedSizes::increase_kernel_size(InodeId inode, bool precedes_reply) {
  const std::shared_ptr<File> file = find_file(inode);
  std::shared_ptr<void> exclusion;
  if (file && (file->min_size < get_size(inode) || get_target_size(inode) < get_size(inode)))
    exclusion = co_await exclude_read_calls(inode, *file);
  co_return co_await raise_to_target(inode, precedes_reply);
}

Task<std::optional<uint64_t>> CachedSizes::raise_to_target(InodeId inode, bool precedes_reply) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) co_return std::nullopt;
  const Semaphore::Permit lock = co_await file->notification_mutex.acquire();
  while (file->min_size < get_target_size(inode)) {
    co_await drop_zeroed_pages(inode, *file);
    if (file->padded_pages.has_padding_below(get_target_size(inode).value_or(0)))
      co_await file->padded_pages.wait_for_readers();
    // The next call of the locking thread can wait for the inode's lock, whose owner may wait for this raise.
    const auto has_applied = [&file](pid_t thread) {
      return thread == file->locking_thread ? has_dropped_pages(thread) : has_applied_reply(thread);
    };
    std::erase_if(file->replied_threads, has_applied);
    file->remove_finished_lowering_threads();
    if (file->replied_threads.empty() && file->lowering_threads.empty()) break;
    file->is_raise_waiting_for_threads = true;
    const client::ScopeExit end_wait([&file] { file->is_raise_waiting_for_threads = false; });
    file->raise_progressed.notify_all();
    co_await wait_until_replies_applied(file->replied_threads, has_applied);
    co_await wait_for_lowering_threads(*file);
  }
  const std::optional<uint64_t> size = get_target_size(inode);
  update_epoch(inode, *file);
  if (size && file->min_size < *size) {
    const bool keeps_replies = precedes_reply && may_need_lowering(inode);
    // The bounds change first, so that the replies during the notification widen them again.
    if (!keeps_replies) file->min_size = *size;
    file->add_possible_size(*size);
    const Semaphore::Permit store_lock = co_await file->store_mutex.acquire();
    if (size_listener_) size_listener_(inode, *size);
    co_await notifier_.raise_size(inode, *size, keeps_replies);
  }
  start_pruning_append_offsets(inode, file);
  co_return size;
}

Task<Status> CachedSizes::raise_for_pages(InodeId inode, Range range, uint64_t data_end, bool is_writable) {
  const std::shared_ptr<File> file = files_.at(inode);
  if (file->min_size >= data_end && file->store_mutex.get_used_units() == 0)
    co_return co_await wait_for_zeroing_threads(inode, *file, range, data_end, is_writable);
  const auto is_raised = std::make_shared<bool>(false);
  size_tasks_.spawn([this, inode, file, is_raised]() -> Task<> {
    co_await raise_to_target(inode);
    *is_raised = true;
    file->raise_progressed.notify_all();
  });
  while (!*is_raised && !file->is_raise_waiting_for_threads) co_await file->raise_progressed.wait();
  if (*is_raised) co_return co_await wait_for_zeroing_threads(inode, *file, range, data_end, is_writable);
  record_outdated_pages(inode, file->min_size);
  file->padded_pages.record_padding(file->min_size);
  co_return co_await wait_for_zeroing_threads(inode, *file, range, std::min(data_end, file->min_size), is_writable);
}

Task<Status> CachedSizes::wait_for_zeroing_threads(InodeId inode, File& file, Range range, uint64_t data_end,
                                                   bool is_writable) {
  // Such a thread also drops the later pages, even dirty ones.
  const auto is_within_data = [&](const auto& entry) {
    return entry.second < data_end &&
           (is_writable || (entry.second > range.begin && entry.second % getpagesize() != 0));
  };
  while (true) {
    const auto entry = std::ranges::find_if(file.zeroing_offsets, is_within_data);
    if (entry == file.zeroing_offsets.end()) co_return {};
    const pid_t thread = entry->first;
    bool is_blocked = false;
    std::set<pid_t> threads{thread};
    co_await wait_until_replies_applied(threads, [&](pid_t) {
      if (!file.zeroing_offsets.contains(thread) || has_dropped_pages(thread)) return true;
      return is_blocked = is_waiting_for_page(thread);
    });
    if (is_blocked && is_writable) {
      co_return make_error(ErrorCode::kInterrupted,
                           "the read at offset {} of inode {} blocks thread {}, which could discard its stores",
                           range.begin, to_inode_number(inode), thread);
    }
    if (is_blocked) co_return co_await interrupt_page_read(inode, file, range);
    file.zeroing_offsets.erase(thread);
  }
}

Task<Status> CachedSizes::interrupt_page_read(InodeId inode, const File& file, Range range) {
  const pid_t thread = file.get_reading_thread(range);
  const auto call = std::make_shared<Result<SystemCall>>(SystemCall());
  CallEndDetector detector({.thread_id = static_cast<uint64_t>(thread), .get_thread_status = get_thread_status}, 0);
  while (true) {
    co_await notifier_.run_function([call, thread] { *call = get_system_call(thread); });
    if (call->get_code() != ErrorCode::kUnavailable) {
      if (call->is_ok() && ((*call)->is_splice() || (*call)->is_read())) break;
      co_return {};
    }
    // A thread that keeps running has only started a read-ahead, whose error the kernel ignores.
    if (detector.check_call_ended(/*are_requests_delayed=*/false)) break;
    co_await sleep_for(kThreadCheckInterval);
  }
  co_return make_error(ErrorCode::kInterrupted, "the read at offset {} of inode {} blocks a change of the cached size",
                       range.begin, to_inode_number(inode));
}

Task<> CachedSizes::drop_zeroed_pages(InodeId inode, File& file) {
  if (!file.zeroed_offset) co_return;
  const uint64_t reply_count = file.zeroed_reply_count;
  Task<> invalidation = file_system_.invalidate_pages(inode, *file.zeroed_offset, kMaxFileSize - *file.zeroed_offset);
  // It would wait for write-backs too, and a truncation that blocks those may wait for the caller.
  if (file.truncation_request_count > 0 &&
      (file_system_.has_writable_pages(inode) || file_system_.is_waiting_for_write_backs(inode))) {
    size_tasks_.spawn(std::move(invalidation));
  } else {
    co_await invalidation;
  }
  if (reply_count == file.zeroed_reply_count) file.zeroed_offset.reset();
}

// The truncation blocks the write-back of a dirty page. Its invalidation keeps it locked until it has been dropped.
Task<> CachedSizes::drop_truncated_page(InodeId inode, uint64_t size) {
  return file_system_.has_writable_pages(inode) ? notifier_.start_page_invalidation(inode, size)
                                                : file_system_.invalidate_pages(inode, size, 1);
}

Task<> CachedSizes::wait_for_late_sizes(File& file) {
  std::set<pid_t> threads = file.replied_threads;
  for (const auto& [thread, range] : file.late_writes) threads.insert(thread);
  co_await wait_until_replies_applied(threads, has_applied_size);
  co_await file.store_mutex.acquire();
}

Task<> CachedSizes::lower_size(InodeId inode, std::shared_ptr<File> file, Future<bool> may_proceed) {
  const uint64_t lowering_count = ++file->lowering_count;
  const TimePoint deadline = get_time() + timeouts::kRecallProgressTimeout;
  co_await wait_for_late_sizes(*file);
  std::shared_ptr<void> delay;
  for (int attempt = 1; lowering_count == file->lowering_count || !may_proceed.is_ready(); ++attempt) {
    if (co_await notifier_.try_lower_size(inode, file->max_size)) break;
    if (attempt == 1) delay = notifier_.get_read_reply_delays().begin_delay(inode);
    ++file->lowering_attempt_count;
    file->lowering_attempt_ended.notify_all();
    if (attempt < kAwaitedLoweringAttemptCount) continue;
    if (file->resizing_request_count > 0 || file->is_resizing_thread_blocked() || get_time() >= deadline) {
      delay.reset();
      may_proceed.set(true);
    }
    co_await sleep_for(kLoweringRetryDelay);
  }
  delay.reset();
  --file->running_lowering_count;
  file->lowering_attempt_ended.notify_all();
  may_proceed.set(true);
  const std::optional<uint64_t> cached_size = co_await notifier_.read_cached_size(inode);
  if (cached_size && *cached_size <= file->max_size && lowering_count == file->lowering_count)
    file->may_exceed_max_size = false;
  start_pruning_append_offsets(inode, file);
}

Task<> CachedSizes::wait_for_lowering(InodeId inode) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file || file->running_lowering_count == 0) co_return;
  const std::shared_ptr<void> delay = notifier_.get_read_reply_delays().begin_delay(inode);
  const uint64_t max_attempt_count = file->lowering_attempt_count + kAwaitedLoweringAttemptCount;
  while (file->running_lowering_count > 0 && file->lowering_attempt_count < max_attempt_count) {
    co_await file->lowering_attempt_ended.wait();
  }
}

bool CachedSizes::may_be_larger(InodeId inode) const {
  const std::shared_ptr<File> file = find_file(inode);
  return file && (file->running_lowering_count + file->pending_lowering_count > 0 || file->shrinking_thread != 0 ||
                  !file->late_writes.empty() || file->max_size > get_target_size(inode).value_or(UINT64_MAX));
}

Task<> CachedSizes::wait_for_shrinking_thread(std::shared_ptr<File> file) {
  if (file->shrinking_thread == 0) co_return;
  const std::shared_ptr<void> pending_lowering = record_pending_lowering(file);
  std::set<pid_t> threads{std::exchange(file->shrinking_thread, 0)};
  co_await wait_until_replies_applied(threads, has_applied_size);
}

// After a failed read-ahead, the kernel unlocks the pages and sends another read for the one that it needs.
Task<Result<bool>> CachedSizes::lower_for_pages(InodeId inode, Range range) {
  if (!may_be_larger(inode)) co_return true;
  const std::shared_ptr<File> file = files_.at(inode);
  co_await wait_for_shrinking_thread(file);
  start_lowering(inode, file);
  const std::shared_ptr<void> delay = notifier_.get_read_reply_delays().begin_delay(inode);
  const TimePoint deadline = get_time() + timeouts::kNoProgressTimeout;
  uint64_t unblocked_attempt_count = file->lowering_attempt_count;
  while (file->lowering_attempt_count < unblocked_attempt_count + kAwaitedLoweringAttemptCount &&
         get_time() < deadline) {
    if (file->running_lowering_count + file->pending_lowering_count == 0) {
      if (file->late_writes.empty() || file->max_size > get_target_size(inode)) co_return true;
      // Such a thread drops the pages of its range and then raises the size, while a reader can still have one of them.
      const auto is_blocked = [](const auto& write) { return is_waiting_for_page(write.first); };
      if (std::ranges::any_of(file->late_writes, is_blocked)) {
        DCFS_CO_RETURN_IF_ERROR(co_await interrupt_page_read(inode, *file, range));
        co_return false;
      }
    }
    // That request can wait for a raise, and those threads for this read. If the raise overtook them, they could
    // discard stores, so that faults on writable pages would have to fail.
    if (file->resizing_request_count > 0 && !file_system_.may_get_stores(inode)) file->lowering_threads.clear();
    if (file->resizing_request_count > 0 && std::ranges::any_of(file->lowering_threads, is_waiting_for_page)) {
      DCFS_CO_RETURN_IF_ERROR(co_await interrupt_page_read(inode, *file, range));
      co_return false;
    }
    co_await file->lowering_attempt_ended.wait_until(get_time() + kThreadCheckInterval);
    if (!file->is_resizing_thread_blocked()) unblocked_attempt_count = file->lowering_attempt_count;
  }
  if (get_time() < deadline) DCFS_CO_RETURN_IF_ERROR(co_await interrupt_page_read(inode, *file, range));
  // An error would raise SIGBUS in a page fault, and a mapping shows the padding of its last page in any case.
  const auto wait_site = std::make_shared<WaitSite>();
  const pid_t thread = file->get_reading_thread(range);
  co_await notifier_.run_function([wait_site, thread] { *wait_site = get_wait_site(thread); });
  if (*wait_site == WaitSite::kPageFault) co_return false;
  co_return make_error(ErrorCode::kIoError, "a concurrent call keeps the kernel's size of inode {} above {} bytes",
                       to_inode_number(inode), file->max_size);
}

std::shared_ptr<void> CachedSizes::record_pending_lowering(const std::shared_ptr<File>& file) {
  ++file->pending_lowering_count;
  return {nullptr, [file](void*) {
            --file->pending_lowering_count;
            file->lowering_attempt_ended.notify_all();
          }};
}

std::shared_ptr<void> CachedSizes::record_resizing_request(InodeId inode, pid_t thread, bool is_truncation) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) return nullptr;
  ++file->resizing_request_count;
  file->truncation_request_count += is_truncation ? 1 : 0;
  file->resizing_thread = 0;
  file_system_.get_restart_log().put(make_resizing_thread_key(inode), thread);
  return {nullptr, [file, thread, is_truncation](void*) {
            file->truncation_request_count -= is_truncation ? 1 : 0;
            --file->resizing_request_count;
            file->resizing_thread = thread;
          }};
}

void CachedSizes::record_shrink(InodeId inode, const std::shared_ptr<File>& file) {
  ++file->shrink_count;
  // A resizing request has locked the inode, so all earlier write calls have sent their requests.
  if (file->writer_count > 0 && file->resizing_request_count == 0 && !std::exchange(file->may_get_earlier_write, true))
    size_tasks_.spawn(wait_for_earlier_writes(inode, file));
}

Task<> CachedSizes::wait_for_earlier_writes(InodeId inode, std::shared_ptr<File> file) {
  for (uint64_t shrink_count = 0; shrink_count != file->shrink_count && file->writer_count > 0;) {
    while (file->running_lowering_count > 0) co_await file->lowering_attempt_ended.wait();
    shrink_count = file->shrink_count;
    if (!co_await notifier_.try_wait_for_write_calls(inode) && file->writer_count > 0) co_return;
  }
  file->may_get_earlier_write = false;
}

uint64_t CachedSizes::get_shrink_count(InodeId inode) const {
  const File& file = *files_.at(inode);
  const bool is_shrinking =
      file.may_get_earlier_write || file.running_lowering_count > 0 || file.max_size > get_size(inode);
  return is_shrinking ? 0 : file.shrink_count;
}

Task<> CachedSizes::prepare_write_reply(InodeId inode, pid_t thread, Range range, uint64_t shrink_count) {
  const uint64_t end = range.end;
  const std::shared_ptr<File> file = files_.at(inode);
  const auto would_raise_fixed_size = [&] {
    return file->read_calls && file->read_calls->get_fixed_size().value_or(end) < end;
  };
  std::shared_ptr<void> exclusion;
  for (std::optional<uint64_t> size; size != std::min(end, get_size(inode).value_or(end)) ||
                                     !file->lowering_threads.empty() || file->zeroed_offset ||
                                     would_raise_fixed_size();) {
    if (would_raise_fixed_size()) exclusion = co_await exclude_read_calls(inode, *file);
    if (shrink_count < file->shrink_count && (co_await increase_kernel_size(inode)).value_or(end) < end)
      file->append_offsets.add_truncated_end(end);
    co_await wait_for_lowering_threads(*file);
    size = std::min(end, get_size(inode).value_or(end));
    // If another client has shrunk the file since the call began, the reply makes the kernel's size too large.
    const std::shared_ptr<void> pending_lowering = *size < end ? record_pending_lowering(file) : nullptr;
    if (*size < end) co_await file_system_.invalidate_pages(inode, *size, end - *size);
    co_await drop_zeroed_pages(inode, *file);
    if (file->padded_pages.has_padding_below(end)) co_await file->padded_pages.wait_for_readers();
    file->remove_finished_lowering_threads();
  }
  if (file->last_writes.insert_or_assign(thread, range).second &&
      file->last_writes.size() % kWritePruningInterval == 0) {
    std::erase_if(file->last_writes,
                  [thread](const auto& write) { return write.first != thread && has_dropped_pages(write.first); });
  }
  if (end <= get_size(inode).value_or(end)) co_return;
  file->max_size = std::max(file->max_size, end);
  // The task begins after the reply has woken `thread`.
  size_tasks_.spawn([this, inode, file]() -> Task<> { co_return start_lowering(inode, file); });
}

Task<> CachedSizes::wait_for_notifications(InodeId inode) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) co_return;
  const Semaphore::Permit lock = co_await file->notification_mutex.acquire();
  co_await drop_zeroed_pages(inode, *file);
}

std::shared_ptr<ReadCalls> CachedSizes::get_read_calls(InodeId inode) {
  std::shared_ptr<ReadCalls>& calls = files_.at(inode)->read_calls;
  if (!calls) calls = std::make_shared<ReadCalls>(inode, channel_, notifier_);
  return calls;
}

std::shared_ptr<ReadCalls> CachedSizes::find_read_calls(InodeId inode) const {
  const std::shared_ptr<File> file = find_file(inode);
  return file ? file->read_calls : nullptr;
}

std::shared_ptr<void> CachedSizes::add_read_call(InodeId inode, pid_t thread, FileHandle handle, uint64_t end) {
  if ((reading_threads_.size() + 1) % kWritePruningInterval == 0) {
    std::erase_if(reading_threads_, [](const auto& entry) {
      const std::shared_ptr<ReadCalls> calls = entry.second.lock();
      return !calls || !calls->contains(entry.first);
    });
  }
  const std::shared_ptr<ReadCalls> calls = get_read_calls(inode);
  reading_threads_[thread] = calls;
  return calls->add_call(thread, handle, end);
}

// All threads outside the PID namespace have the id 0.
void CachedSizes::end_read_call(pid_t thread) {
  if (thread == 0) return;
  const auto entry = reading_threads_.extract(thread);
  if (const std::shared_ptr<ReadCalls> calls = entry ? entry.mapped().lock() : nullptr) calls->remove_call(thread);
}

size_t CachedSizes::check_recent_read_calls() {
  std::set<std::shared_ptr<ReadCalls>> files;
  for (const auto& [thread, calls] : reading_threads_) files.insert(calls.lock());
  std::erase_if(files, [](const auto& calls) { return !calls || !calls->has_recent_call(); });
  for (const std::shared_ptr<ReadCalls>& calls : files) {
    if (!calls->is_checking_calls()) size_tasks_.spawn([calls] { return calls->remove_ended_calls(); });
  }
  return files.size();
}

Task<std::shared_ptr<void>> CachedSizes::exclude_read_calls(InodeId inode, File& file) {
  if (!file.read_calls) co_return nullptr;
  std::shared_ptr<void> lock = co_await file.read_calls->lock_exclusively(get_size(inode).value_or(0));
  co_await drop_zeroed_pages(inode, file);
  co_return lock;
}

Task<> CachedSizes::finish_lowering(InodeId inode) {
  const std::shared_ptr<File> file = files_.at(inode);
  co_await drop_zeroed_pages(inode, *file);
  co_await wait_for_shrinking_thread(file);
  start_lowering(inode, file);
  co_await wait_for_lowering(inode);
  // Without the right to trace, each uninterruptible sleep looks like a wait for a page.
  const auto is_finished = [&file](pid_t thread) {
    return !file->zeroing_offsets.contains(thread) || has_dropped_pages(thread) ||
           (file->page_reads.empty() && is_waiting_for_page(thread));
  };
  for (const auto& [thread, offset] : std::map(file->zeroing_offsets)) {
    std::set<pid_t> threads{thread};
    co_await wait_until_replies_applied(threads, is_finished);
    if (is_waiting_for_page(thread)) continue;
    file->zeroing_offsets.erase(thread);
    file->lowering_threads.erase(thread);
  }
}

bool CachedSizes::is_reachable_by_raise(InodeId inode, uint64_t size) const {
  const File& file = *files_.at(inode);
  return file.max_size <= size && size <= get_size(inode) && !may_be_larger(inode) && !file.zeroed_offset &&
         (file.zeroing_offsets.empty() || file.page_reads.empty());
}

void CachedSizes::record_outdated_pages(InodeId inode, uint64_t offset) {
  File& file = *files_.at(inode);
  file.zeroed_offset = std::min(file.zeroed_offset.value_or(UINT64_MAX), offset);
  ++file.zeroed_reply_count;
}

Task<> CachedSizes::drop_pages_of_readers(InodeId inode, uint64_t offset) {
  const std::shared_ptr<File> file = files_.at(inode);
  co_await file_system_.invalidate_pages(inode, offset, kMaxFileSize - offset);
  co_await file->padded_pages.wait_for_readers();
}

void CachedSizes::prepare_reply(proto::Attributes& attributes, pid_t thread, std::optional<uint64_t> raised_size) {
  if (!S_ISREG(attributes.mode())) return;
  uint64_t size =
      std::min(get_target_size(attributes.inode_id()).value_or(attributes.size()), raised_size.value_or(UINT64_MAX));
  std::shared_ptr<File>& file = files_[attributes.inode_id()];
  if (!file) file = std::make_shared<File>(size);
  if (!has_writer(attributes.inode_id())) {
    if ((unprotected_replies_.size() + 1) % kReplyPruningInterval == 0)
      std::erase_if(unprotected_replies_, [](const auto& reply) { return has_dropped_pages(reply.first); });
    unprotected_replies_[thread] = attributes.inode_id();
  }
  // The reply to a lowering must not overtake increase_kernel_size().
  if (size > file->max_size && get_size(attributes.inode_id()) && is_own_thread(thread)) size = file->max_size;
  attributes.set_size(size);
  if (size_listener_) size_listener_(attributes.inode_id(), size);
  if (size < file->max_size) record_shrink(attributes.inode_id(), file);
  if (file->min_size != size || file->max_size != size || file->may_exceed_max_size) {
    page_truncations_.record_reply(attributes.inode_id(), thread, size);
  }
  if ((file->max_size > size || file->running_lowering_count > 0 || !file->late_writes.empty()) &&
      get_size(attributes.inode_id())) {
    std::erase_if(file->zeroing_offsets, [](const auto& entry) { return has_dropped_pages(entry.first); });
    file->zeroing_offsets[thread] = size;
    file->lowering_threads.insert(thread);
    record_replied_inode(attributes.inode_id(), thread);
  }
  file->add_possible_size(size);
}

Task<> CachedSizes::prepare_unconditional_reply(proto::Attributes& attributes, pid_t thread) {
  const InodeId inode = attributes.inode_id();
  std::shared_ptr<File> file = find_file(inode);
  // The reply must not raise the size: `min_size` would count it before `thread` has run. That thread would also wait
  // for no reader, and zero the cached bytes after the old size.
  std::optional<uint64_t> raised_size;
  std::shared_ptr<void> exclusion;
  if (file && get_target_size(inode) != get_size(inode)) exclusion = co_await exclude_read_calls(inode, *file);
  if (file && file->min_size < get_size(inode)) raised_size = co_await increase_kernel_size(inode);
  prepare_reply(attributes, thread, raised_size);
  file = find_file(inode);
  if (!file) co_return;
  if (file->min_size < attributes.size()) file->zeroing_offsets[thread] = file->min_size;
  if (file->max_size > attributes.size()) file->shrinking_thread = thread;
  file->min_size = file->max_size = attributes.size();
  // The kernel has locked the inode, so no append has begun.
  file->append_offsets.remove_below(UINT64_MAX);
  file->append_offsets.add(attributes.size());
  update_epoch(attributes.inode_id(), *file);
  file->min_epoch_offset = 0;
}

void CachedSizes::record_unversioned_reply(InodeId inode, pid_t thread, bool holds_inode_lock) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) return;
  std::erase_if(file->replied_threads, [thread](pid_t other) { return other != thread && has_applied_reply(other); });
  if (holds_inode_lock) record_locking_request(inode);
  file->replied_threads.insert(thread);
  if (holds_inode_lock) file->locking_thread = thread;
  record_replied_inode(inode, thread);
}

void CachedSizes::record_replied_inode(InodeId inode, pid_t thread) {
  client::RestartLog& log = file_system_.get_restart_log();
  if (replied_inodes_.size() >= kMaxRepliedThreadCount) {
    for (const auto& entry : std::exchange(replied_inodes_, {})) log.erase(make_replied_thread_key(entry.first));
  }
  replied_inodes_[thread] = inode;
  log.put(make_replied_thread_key(thread), inode);
}

void CachedSizes::recover_threads() {
  const client::RestartLog& log = file_system_.get_restart_log();
  for (const client::RestartLog::Entry& entry : log.list_entries(client::RestartRecord::kRepliedThread)) {
    const auto thread = static_cast<pid_t>(entry.ids[0]);
    InodeId& inode = replied_inodes_[thread];
    entry.decode(inode);
    if (const std::shared_ptr<File> file = find_file(inode)) file->replied_threads.insert(thread);
  }
  for (const client::RestartLog::Entry& entry : log.list_entries(client::RestartRecord::kResizingThread)) {
    if (const std::shared_ptr<File> file = find_file(entry.ids[0])) entry.decode(file->resizing_thread);
  }
}

void CachedSizes::record_locking_request(InodeId inode) {
  page_discards_.record_locking_request(inode);
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) return;
  file->resizing_thread = 0;
  if (file->resizing_request_count == 0) file_system_.get_restart_log().erase(make_resizing_thread_key(inode));
  if (file->locking_thread != 0) file->replied_threads.erase(std::exchange(file->locking_thread, 0));
}

void CachedSizes::record_request(pid_t thread) {
  page_truncations_.record_request(thread);
  page_discards_.record_request(thread);
  unprotected_replies_.erase(thread);
  const auto entry = replied_inodes_.extract(thread);
  if (entry) file_system_.get_restart_log().erase(make_replied_thread_key(thread));
  if (const std::shared_ptr<File> file = entry ? find_file(entry.mapped()) : nullptr) {
    file->replied_threads.erase(thread);
    file->lowering_threads.erase(thread);
    file->zeroing_offsets.erase(thread);
  }
}

std::shared_ptr<void> CachedSizes::record_page_request(InodeId inode, pid_t thread, Range range) {
  const std::shared_ptr<File> file = files_.at(inode);
  const auto entry = reading_threads_.find(thread);
  const std::shared_ptr<ReadCalls> calls = entry == reading_threads_.end() ? nullptr : entry->second.lock();
  return {nullptr,
          [file, read = file->page_reads.insert(file->page_reads.end(), {thread, range}),
           request = calls ? calls->record_page_request(thread) : nullptr](void*) { file->page_reads.erase(read); }};
}

void CachedSizes::record_page_reply(InodeId inode, pid_t thread, Range range, uint64_t data_end) {
  const std::shared_ptr<File> file = files_.at(inode);
  file->padded_pages.record_reader(thread);
  if (data_end < range.end) {
    file->min_size = std::min(file->min_size, data_end);  // A short read can only lower the size.
    if (data_end < file->max_size) record_shrink(inode, file);
    file->append_offsets.add(data_end);
    file->padded_pages.record_padding(data_end);
  }
  page_truncations_.record_page_read(inode, {range.begin, data_end});
}

bool CachedSizes::has_page_request_before(InodeId inode, uint64_t offset) const {
  return std::ranges::any_of(files_.at(inode)->page_reads,
                             [offset](const PageRead& read) { return read.range.end <= offset; });
}

void CachedSizes::record_page_reader(InodeId inode, pid_t thread) {
  if (const std::shared_ptr<File> file = find_file(inode)) file->padded_pages.record_reader(thread);
}

void CachedSizes::record_write(InodeId inode, uint64_t end, bool may_append) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) return;
  file->max_size = std::max(file->max_size, end);
  // During a notification, the kernel's size can still be below `min_size`.
  const bool may_raise_size = file->append_offsets.has_offset_outside(end, UINT64_MAX) &&
                              (end > file->min_size || file->notification_mutex.get_used_units() > 0);
  file->append_offsets.remove_below(end);
  if (may_raise_size || may_append) file->append_offsets.add(end);
  // Another client has truncated the file since this write, whose reply still raises the kernel's size.
  if (end > get_size(inode)) file->append_offsets.add_truncated_end(end);
  start_pruning_append_offsets(inode, file);
}

Task<> CachedSizes::record_failed_write(InodeId inode, uint64_t end) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) co_return;
  co_await increase_kernel_size(inode);
  // Either the kernel's size had reached `end` when it sent the request, or it keeps the inode locked until the reply.
  file->append_offsets.remove_below(std::min(end, file->min_size));
  file->append_offsets.add(file->min_size);
}

std::shared_ptr<void> CachedSizes::register_writer(InodeId inode) {
  const std::shared_ptr<File> file = files_.at(inode);
  // Without a writable handle, no write call is in progress.
  if (file->writer_count++ == 0 && file->notification_mutex.get_used_units() == 0) {
    file->append_offsets.remove_outdated(
        file->append_offsets.mark_current(file->min_size, file->get_size_upper_bound()));
    if (!may_need_lowering(inode)) file->min_epoch_offset = 0;
  }
  start_pruning_append_offsets(inode, file);
  return {nullptr, [file](void*) {
            if (--file->writer_count == 0) file->last_writes = {};
          }};
}

bool CachedSizes::has_writer(InodeId inode) const {
  const std::shared_ptr<File> file = find_file(inode);
  return file && file->writer_count + file->opening_writer_count > 0;
}

Task<std::shared_ptr<void>> CachedSizes::wait_for_unprotected_replies(InodeId inode) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) co_return nullptr;
  ++file->opening_writer_count;
  std::shared_ptr<void> registration(nullptr, [file](void*) { --file->opening_writer_count; });
  std::set<pid_t> threads;
  for (const auto& [thread, replied_inode] : unprotected_replies_) {
    if (replied_inode == inode) threads.insert(thread);
  }
  co_await wait_until_replies_applied(threads, [this, inode](pid_t thread) {
    const auto reply = unprotected_replies_.find(thread);
    return reply == unprotected_replies_.end() || reply->second != inode || has_dropped_pages(thread);
  });
  std::erase_if(unprotected_replies_, [inode](const auto& reply) { return reply.second == inode; });
  co_return registration;
}

std::optional<SizeEpoch> CachedSizes::get_offset_epoch(InodeId inode, uint64_t offset) const {
  const File& file = *files_.at(inode);
  return offset >= file.min_epoch_offset && !file.append_offsets.is_truncated_end(offset) ? file.epoch : std::nullopt;
}

void CachedSizes::update_epoch(InodeId inode, File& file) {
  const std::optional<SizeEpoch> epoch = file_system_.get_size_epoch(inode);
  const std::optional<uint64_t> size = get_size(inode);
  if (!epoch || !size || std::exchange(file.epoch, epoch) == epoch) return;
  const bool may_exceed_size = may_need_lowering(inode) || file.append_offsets.has_offset_outside(0, *size);
  file.min_epoch_offset = may_exceed_size ? UINT64_MAX : *size;
}

void CachedSizes::set_pruning_suspended(bool is_suspended) {
  is_pruning_suspended_ = is_suspended;
  if (is_suspended) return;
  for (const auto& [inode, file] : files_) start_pruning_append_offsets(inode, file);
}

void CachedSizes::start_pruning_append_offsets(InodeId inode, const std::shared_ptr<File>& file) {
  const bool is_outdated = (file->min_epoch_offset > 0 && !may_need_lowering(inode)) ||
                           file->append_offsets.has_offset_outside(file->min_size, file->get_size_upper_bound());
  if (file->writer_count > 0 && is_outdated && !is_pruning_suspended_ &&
      !std::exchange(file->is_pruning_append_offsets, true)) {
    pruning_tasks_.spawn(prune_append_offsets(inode, file));
  }
}

Task<> CachedSizes::prune_append_offsets(InodeId inode, std::shared_ptr<File> file) {
  std::optional<SizeEpoch> epoch;
  uint64_t generation = 0;
  {
    const Semaphore::Permit lock = co_await file->notification_mutex.acquire();
    generation = file->append_offsets.mark_current(file->min_size, file->get_size_upper_bound());
    if (!may_need_lowering(inode)) epoch = file->epoch;
  }
  const bool have_calls_ended = co_await notifier_.try_wait_for_write_calls(inode);
  file->is_pruning_append_offsets = false;
  if (!have_calls_ended) co_return;
  file->append_offsets.remove_outdated(generation);
  if (epoch == file->epoch) file->min_epoch_offset = 0;
  start_pruning_append_offsets(inode, file);
}

void CachedSizes::record_unknown_size(InodeId inode) {
  if (const std::shared_ptr<File> file = find_file(inode)) file->max_size = kMaxFileSize;
}

void CachedSizes::add_reference(InodeId inode) {
  if (const std::shared_ptr<File> file = find_file(inode)) ++file->reference_count;
}

bool CachedSizes::remove_references(InodeId inode, uint64_t count) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) return false;
  file->reference_count -= std::min(count, file->reference_count);
  if (file->reference_count > 0) return false;
  file_system_.get_restart_log().erase(make_resizing_thread_key(inode));
  return files_.erase(inode) > 0;
}

std::shared_ptr<CachedSizes::File> CachedSizes::find_file(InodeId inode) const {
  const auto entry = files_.find(inode);
  return entry == files_.end() ? nullptr : entry->second;
}

}  // namespace dcfs::fuse
