#include "fuse/coherence/calls/read_calls.h"

#include <sys/syscall.h>

#include "common/timeouts.h"

namespace dcfs::fuse {
namespace {

// Most calls end within this time, even if their pages need a recall and a commit.
constexpr Duration kMaxChangeDelay = 100ms;
// A call that lasts longer cannot keep the other readers of its file waiting, whose own timeout follows.
constexpr Duration kMaxCallDuration = timeouts::kRecallProgressTimeout;
// A stalled call must not make an upgrade fail, which it does after twice this time.
constexpr Duration kMaxUpgradeDelay = 5s;
constexpr Duration kMaxCpuTimeBeforeSizeRead = 2ms;
constexpr Duration kMaxLocalWriteDelay = 2s;
constexpr Duration kMinCheckInterval = 100us;
constexpr Duration kMaxCheckInterval = 5ms;
// Threads that have exited leave their calls behind.
constexpr size_t kPruningInterval = 1024;

// Returns more processor time than a read of a file of `size` bytes takes. One call copies at most 2 GiB.
Duration get_max_cpu_time(uint64_t size) { return 20ms + std::min(size, 2 * kGiB) / kMiB * 2ms; }

// Returns whether `thread` has left its read of `inode`, if its counter or its registers show that. It can block.
std::optional<bool> inspect_call_end(pid_t thread, InodeId inode, std::optional<uint64_t> read_count) {
  if (read_count && get_finished_read_count(thread) > read_count) return true;
  const Result<SystemCall> call = get_system_call(thread);
  if (!call.is_ok() || call->is_32_bit || call->is_in_io_uring_worker || call->number == SYS_io_submit ||
      call->number == SYS_io_uring_enter) {
    return std::nullopt;
  }
  if (!call->is_read()) return true;
  return get_inode_id({static_cast<uint32_t>(thread), static_cast<int>(call->arguments[0])}).value_or(inode) != inode;
}

}  // namespace

std::optional<uint64_t> ReadCalls::get_fixed_size() const {
  return is_size_fixed_ && !calls_.empty() ? std::optional(tail_.size) : std::nullopt;
}

void ReadCalls::set_tail(TailVersion tail) {
  tail_ = std::move(tail);
  ++tail_id_;
  is_size_fixed_ = true;
}

void ReadCalls::update_tail_block(Buffer block) { tail_.block.emplace().set(std::move(block)); }

Task<std::shared_ptr<void>> ReadCalls::lock_exclusively(uint64_t size) {
  // Otherwise a stream of changes would outdate each tail before its call is admitted.
  const TimePoint admission_deadline = get_time() + kMaxChangeDelay;
  const uint64_t admission_count = finished_admission_count_;
  while (!is_locked_exclusively() && admission_mutex_.get_used_units() > 0 &&
         admission_count == finished_admission_count_ && co_await changed_.wait_until(admission_deadline)) {
  }
  ++exclusive_lock_count_;
  std::shared_ptr<void> lock(nullptr, [self = shared_from_this()](void*) {
    --self->exclusive_lock_count_;
    self->changed_.notify_all();
  });
  const std::shared_ptr<void> checks = get_fixed_size() && depends_on_size(size) ? begin_checks() : nullptr;
  const TimePoint start_time = get_time();
  // A starved call would begin under a size for which there is no tail. It waits for nobody.
  const auto is_starting = [&](const auto& entry) {
    return entry.second.has_reply && !entry.second.has_read_size && depends_on_size(entry.second, size);
  };
  while (get_fixed_size() && depends_on_size(size)) {
    const Duration timeout = std::ranges::any_of(calls_, is_starting) ? kMaxCallDuration : kMaxChangeDelay;
    if (get_time() >= start_time + timeout) break;
    co_await changed_.wait_until(start_time + timeout);
  }
  is_size_fixed_ = false;
  co_return lock;
}

Task<std::shared_ptr<void>> ReadCalls::begin_admission() {
  const auto permit = std::make_shared<Semaphore::Permit>(co_await admission_mutex_.acquire());
  co_return std::shared_ptr<void>(nullptr, [self = shared_from_this(), permit](void*) {
    *permit = {};
    ++self->finished_admission_count_;
    self->changed_.notify_all();
  });
}

Task<> ReadCalls::wait_until_unlocked() {
  while (is_locked_exclusively()) co_await changed_.wait();
}

std::shared_ptr<void> ReadCalls::add_call(pid_t thread, FileHandle handle, uint64_t end) {
  if ((calls_.size() + 1) % kPruningInterval == 0) {
    std::erase_if(
        calls_, [](const auto& entry) { return get_thread_status(entry.first).state == ThreadStatus::State::kExited; });
  }
  // The thread waits for the reply, so its process cannot be replacing its program, which would block this.
  calls_[thread] = {.id = ++last_call_id_,
                    .handle = handle,
                    .end = end,
                    .read_count = get_finished_read_count(thread),
                    .initial_cpu_time = {}};
  return {nullptr, [self = shared_from_this(), thread, id = last_call_id_](void*) {
            if (Call* call = self->find_call(thread, id)) call->has_reply = true;
          }};
}

void ReadCalls::remove_call(pid_t thread) {
  if (calls_.erase(thread) == 0) return;
  changed_.notify_all();
  if (!calls_.empty()) return;
  tail_ = {};
  ++tail_id_;
}

void ReadCalls::remove_calls_of_handle(FileHandle handle) {
  fetched_block.reset();
  for (auto next = calls_.begin(); next != calls_.end();) {
    if (const auto& [thread, call] = *next++; call.handle == handle) remove_call(thread);
  }
}

std::shared_ptr<void> ReadCalls::record_page_request(pid_t thread) {
  const auto entry = calls_.find(thread);
  if (entry == calls_.end()) return nullptr;
  ++entry->second.started_request_count;
  return {nullptr, [self = shared_from_this(), thread, id = entry->second.id](void*) {
            if (Call* call = self->find_call(thread, id)) ++call->finished_request_count;
          }};
}

bool ReadCalls::has_recent_call() const {
  return std::ranges::any_of(calls_,
                             [](const auto& entry) { return get_time() < entry.second.start_time + kMaxUpgradeDelay; });
}

Task<> ReadCalls::wait_until_independent(uint64_t size) {
  const std::shared_ptr<void> checks = begin_checks();
  const TimePoint deadline = get_time() + kMaxCallDuration;
  while (depends_on_size(size)) {
    if (co_await changed_.wait_until(deadline)) continue;
    while (!calls_.empty()) remove_call(calls_.begin()->first);
  }
}

Task<> ReadCalls::wait_until_independent_or_blocked(std::function<bool()> may_wait_for_caller) {
  const uint64_t check_count = started_check_count_;
  const std::shared_ptr<void> checks = begin_checks();
  const TimePoint deadline = get_time() + kMaxCallDuration;
  while (depends_on_size() && !(finished_check_number_ > check_count && has_blocked_call_ && may_wait_for_caller()) &&
         co_await changed_.wait_until(deadline)) {
  }
}

Task<> ReadCalls::wait_for_young_calls(bool is_append) {
  const uint64_t check_count = started_check_count_;
  const auto is_young = [this, last_id = last_call_id_](const auto& entry) {
    const Call& call = entry.second;
    return call.id <= last_id && depends_on_size(call, tail_.size) &&
           get_time() < call.start_time + kMaxLocalWriteDelay;
  };
  const auto may_overtake = [this](const auto& entry) {
    return entry.second.may_wait_for_lock || !depends_on_size(entry.second, tail_.size);
  };
  const std::shared_ptr<void> checks = begin_checks();
  while (std::ranges::any_of(calls_, is_young)) {
    co_await changed_.wait_until(get_time() + kMaxCheckInterval);
    if (is_append && finished_check_number_ > check_count && depends_on_size() &&
        std::ranges::all_of(calls_, may_overtake)) {
      is_size_fixed_ = false;
      co_return;
    }
  }
}

Task<> ReadCalls::remove_ended_calls() {
  const uint64_t check_count = started_check_count_;
  const std::shared_ptr<void> checks = begin_checks();
  const TimePoint deadline = get_time() + kMaxChangeDelay;
  while (!calls_.empty() && finished_check_number_ <= check_count && co_await changed_.wait_until(deadline)) {
  }
}

bool ReadCalls::depends_on_size(const Call& call, uint64_t size) const {
  return call.end > align_down(std::min(size, tail_.size), kBlockSize);
}

bool ReadCalls::depends_on_size(uint64_t size) const {
  return std::ranges::any_of(calls_, [&](const auto& entry) { return depends_on_size(entry.second, size); });
}

ReadCalls::Call* ReadCalls::find_call(pid_t thread, uint64_t id) {
  const auto entry = calls_.find(thread);
  return entry != calls_.end() && entry->second.id == id ? &entry->second : nullptr;
}

std::shared_ptr<void> ReadCalls::begin_checks() {
  if (check_user_count_++ == 0) checks_.spawn(check_calls_periodically());
  return {nullptr, [self = shared_from_this()](void*) {
            if (--self->check_user_count_ == 0) self->checks_.cancel();
          }};
}

Task<> ReadCalls::check_calls_periodically() {
  for (Duration interval = kMinCheckInterval;; interval = std::min(interval * 5 / 4, kMaxCheckInterval)) {
    const uint64_t check_number = ++started_check_count_;
    bool has_blocked_call = false;
    for (const auto& [thread, call] : std::map(calls_)) {
      const ThreadStatus status = get_thread_status(thread);
      if (call.has_reply && co_await has_call_ended(thread, call, status)) {
        if (find_call(thread, call.id) != nullptr) remove_call(thread);
      } else if (status.state != ThreadStatus::State::kRunnable) {
        has_blocked_call |= depends_on_size(call, tail_.size);
      }
    }
    finished_check_number_ = check_number;
    has_blocked_call_ = has_blocked_call;
    changed_.notify_all();
    co_await sleep_for(interval);
  }
}

Task<bool> ReadCalls::has_call_ended(pid_t thread, Call call, ThreadStatus status) {
  using enum ThreadStatus::State;
  Call* current = find_call(thread, call.id);
  if (current == nullptr || status.state == kExited) co_return true;
  if (status.state == kRunnable && !current->initial_cpu_time) current->initial_cpu_time = status.cpu_time;
  const Duration cpu_time = status.cpu_time - current->initial_cpu_time.value_or(status.cpu_time);
  current->has_read_size |=
      !status.is_runnable_with_cpu_time() || cpu_time > kMaxCpuTimeBeforeSizeRead || call.started_request_count > 0;
  const auto has_ended = std::make_shared<std::optional<bool>>();
  co_await notifier_.run_function([has_ended, thread, inode = inode_, read_count = call.read_count] {
    *has_ended = inspect_call_end(thread, inode, read_count);
  });
  if (*has_ended) co_return **has_ended;
  // A call sleeps interruptibly only for its own READ, which can still be in the kernel's queue.
  if (status.state == kSleeping) co_await channel_.wait_for_queued_requests(inode_);
  current = find_call(thread, call.id);
  if (current == nullptr) co_return true;
  current->may_wait_for_lock =
      status.state == kUninterruptible && current->started_request_count == current->finished_request_count;
  if (status.state == kSleeping) co_return current->started_request_count == call.finished_request_count;
  co_return status.state == kRunnable&& cpu_time > get_max_cpu_time(tail_.size);
}

}  // namespace dcfs::fuse
