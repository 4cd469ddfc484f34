#include "fuse/coherence/cached_sizes.h"

#include <sys/stat.h>

#include "fuse/coherence/call_end_detector.h"

namespace dcfs::fuse {
namespace {

// The kernel discards the replies that would lower a size during a write or truncation through this mount. Those may
// wait for the client that waits for the lowering, so further attempts run in the background.
constexpr int kAwaitedLoweringAttemptCount = 8;
constexpr Duration kLoweringRetryDelay = 5ms;
// A thread that exits after its reply leaves its entry behind.
constexpr size_t kMaxRepliedThreadCount = 65536;

// `threads` has those that have sent no request since their reply.
Task<> wait_until_reply_applied(pid_t thread, const std::set<pid_t>& threads) {
  if (has_applied_reply(thread)) co_return;
  CallEndDetector detector({.thread_id = static_cast<uint64_t>(thread), .get_thread_status = get_thread_status}, 0);
  do {
    co_await detector.wait_for_check();
  } while (threads.contains(thread) && !has_applied_reply(thread) &&
           !detector.check_call_ended(/*are_requests_delayed=*/false));
}

}  // namespace

void CachedSizes::File::add_possible_size(uint64_t size) {
  min_size = std::min(min_size, size);
  max_size = std::max(max_size, size);
  append_offsets.add(size);
}

bool CachedSizes::may_need_lowering(InodeId inode) const {
  const std::shared_ptr<File> file = find_file(inode);
  return file && (file->max_size > get_size(inode) || file->may_exceed_max_size);
}

Task<> CachedSizes::update(InodeId inode) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) co_return;
  const Semaphore::Permit lock = co_await file->update_mutex.acquire();
  co_await raise(inode);
  if (const auto size = get_size(inode); size && file->max_size > *size) {
    file->max_size = *size;
    file->may_exceed_max_size = true;
    file->add_possible_size(*size);
    const Future<bool> may_proceed;
    lowering_tasks_.spawn(lower_size(inode, file, may_proceed));
    co_await may_proceed.wait();
  }
}

Task<std::optional<uint64_t>> CachedSizes::raise(InodeId inode, bool precedes_reply) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) co_return std::nullopt;
  const Semaphore::Permit lock = co_await file->notification_mutex.acquire();
  while (file->min_size < get_size(inode) && !file->replied_threads.empty()) {
    const pid_t thread = *file->replied_threads.begin();
    co_await wait_until_reply_applied(thread, file->replied_threads);
    file->replied_threads.erase(thread);
  }
  const std::optional<uint64_t> size = get_size(inode);
  update_epoch(inode, *file);
  if (size && file->min_size < *size) {
    const bool keeps_replies = precedes_reply && may_need_lowering(inode);
    // The bounds change first, so that the replies during the notification widen them again.
    if (!keeps_replies) file->min_size = *size;
    file->add_possible_size(*size);
    co_await notifier_.raise_size(inode, *size, keeps_replies);
  }
  start_pruning_append_offsets(inode, file);
  co_return size;
}

Task<> CachedSizes::lower_size(InodeId inode, std::shared_ptr<File> file, Future<bool> may_proceed) {
  const uint64_t lowering_count = ++file->lowering_count;
  ++file->running_lowering_count;
  std::shared_ptr<void> delay;
  for (int attempt = 1; lowering_count == file->lowering_count; ++attempt) {
    if (co_await notifier_.try_lower_size(inode, file->max_size)) break;
    if (attempt == 1) delay = notifier_.get_read_reply_delays().begin_delay(inode);
    ++file->lowering_attempt_count;
    file->lowering_attempt_ended.notify_all();
    if (attempt < kAwaitedLoweringAttemptCount) continue;
    delay.reset();
    may_proceed.set(true);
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

Task<> CachedSizes::wait_for_notifications(InodeId inode) {
  if (const std::shared_ptr<File> file = find_file(inode)) co_await file->notification_mutex.acquire();
}

void CachedSizes::prepare_reply(proto::Attributes& attributes, pid_t thread, std::optional<uint64_t> raised_size) {
  if (!S_ISREG(attributes.mode())) return;
  const uint64_t size =
      std::min(get_size(attributes.inode_id()).value_or(attributes.size()), raised_size.value_or(UINT64_MAX));
  attributes.set_size(size);
  std::shared_ptr<File>& file = files_[attributes.inode_id()];
  if (!file) file = std::make_shared<File>(size);
  if (file->min_size != size || file->max_size != size || file->may_exceed_max_size) {
    page_truncations_.record_reply(attributes.inode_id(), thread, size);
  }
  file->add_possible_size(size);
}

void CachedSizes::prepare_unconditional_reply(proto::Attributes& attributes, pid_t thread) {
  prepare_reply(attributes, thread);
  const std::shared_ptr<File> file = find_file(attributes.inode_id());
  if (!file) return;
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
  if (replied_inodes_.size() == kMaxRepliedThreadCount) replied_inodes_.clear();
  replied_inodes_[thread] = inode;
}

void CachedSizes::record_locking_request(InodeId inode) {
  const std::shared_ptr<File> file = find_file(inode);
  if (file && file->locking_thread != 0) file->replied_threads.erase(std::exchange(file->locking_thread, 0));
}

void CachedSizes::record_request(pid_t thread) {
  page_truncations_.record_request(thread);
  const auto entry = replied_inodes_.extract(thread);
  if (const std::shared_ptr<File> file = entry ? find_file(entry.mapped()) : nullptr)
    file->replied_threads.erase(thread);
}

void CachedSizes::record_possible_size(InodeId inode, uint64_t size) {
  if (const std::shared_ptr<File> file = find_file(inode)) file->add_possible_size(size);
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
  start_pruning_append_offsets(inode, file);
}

Task<> CachedSizes::record_failed_write(InodeId inode, uint64_t end) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) co_return;
  co_await raise(inode);
  // Either the kernel's size had reached `end` when it sent the request, or it keeps the inode locked until the reply.
  file->append_offsets.remove_below(std::min(end, file->min_size));
  file->append_offsets.add(file->min_size);
}

std::shared_ptr<void> CachedSizes::register_writer(InodeId inode) {
  const std::shared_ptr<File> file = files_.at(inode);
  // Without a writable handle, no write call is in progress.
  if (file->writer_count++ == 0 && file->notification_mutex.get_used_units() == 0) {
    file->append_offsets.remove_outdated(
        file->append_offsets.mark_current(file->min_size, file->get_certain_max_size()));
    if (!may_need_lowering(inode)) file->min_epoch_offset = 0;
  }
  start_pruning_append_offsets(inode, file);
  return {nullptr, [file](void*) { --file->writer_count; }};
}

std::optional<SizeEpoch> CachedSizes::get_offset_epoch(InodeId inode, uint64_t offset) const {
  const File& file = *files_.at(inode);
  return offset >= file.min_epoch_offset ? file.epoch : std::nullopt;
}

void CachedSizes::update_epoch(InodeId inode, File& file) {
  const std::optional<SizeEpoch> epoch = file_system_.get_size_epoch(inode);
  const std::optional<uint64_t> size = get_size(inode);
  if (!epoch || !size || std::exchange(file.epoch, epoch) == epoch) return;
  const bool may_exceed_size = may_need_lowering(inode) || file.append_offsets.has_offset_outside(0, *size);
  file.min_epoch_offset = may_exceed_size ? UINT64_MAX : *size;
}

void CachedSizes::start_pruning_append_offsets(InodeId inode, const std::shared_ptr<File>& file) {
  const bool is_outdated = (file->min_epoch_offset > 0 && !may_need_lowering(inode)) ||
                           file->append_offsets.has_offset_outside(file->min_size, file->get_certain_max_size());
  if (file->writer_count > 0 && is_outdated && !std::exchange(file->is_pruning_append_offsets, true)) {
    pruning_tasks_.spawn(prune_append_offsets(inode, file));
  }
}

Task<> CachedSizes::prune_append_offsets(InodeId inode, std::shared_ptr<File> file) {
  std::optional<SizeEpoch> epoch;
  uint64_t generation = 0;
  {
    const Semaphore::Permit lock = co_await file->notification_mutex.acquire();
    generation = file->append_offsets.mark_current(file->min_size, file->get_certain_max_size());
    if (!may_need_lowering(inode)) epoch = file->epoch;
  }
  const bool have_calls_ended = co_await notifier_.try_wait_for_write_calls(inode);
  file->is_pruning_append_offsets = false;
  if (!have_calls_ended) co_return;
  file->append_offsets.remove_outdated(generation);
  if (epoch == file->epoch) file->min_epoch_offset = 0;
  start_pruning_append_offsets(inode, file);
}

void CachedSizes::add_reference(InodeId inode) {
  if (const std::shared_ptr<File> file = find_file(inode)) ++file->reference_count;
}

bool CachedSizes::remove_references(InodeId inode, uint64_t count) {
  const std::shared_ptr<File> file = find_file(inode);
  if (!file) return false;
  file->reference_count -= std::min(count, file->reference_count);
  return file->reference_count == 0 && files_.erase(inode) > 0;
}

std::shared_ptr<CachedSizes::File> CachedSizes::find_file(InodeId inode) const {
  const auto entry = files_.find(inode);
  return entry == files_.end() ? nullptr : entry->second;
}

}  // namespace dcfs::fuse
