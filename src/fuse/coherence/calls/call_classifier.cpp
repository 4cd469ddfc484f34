#include "fuse/coherence/calls/call_classifier.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <span>

#include "common/inode_number.h"
#include "fuse/coherence/writes/submitted_writes.h"

namespace dcfs::fuse {
namespace {

// A thread queues its request and then sleeps, but can be descheduled in between. One that has issued an asynchronous
// request, which needs O_DIRECT, may never sleep.
constexpr Duration kSleepTimeout = 10s;
constexpr Duration kShortDirectSleepTimeout = 100us;
constexpr Duration kMaxCpuTimeBeforeSleep = 5ms;
constexpr Duration kMinRetryDelay = 10us;
constexpr Duration kMaxRetryDelay = 1ms;

// Paces the inspections of a thread that is still runnable.
class SleepPoller {
 public:
  explicit SleepPoller(uint64_t thread_id, Duration timeout = kSleepTimeout)
      : thread_id_(thread_id), deadline_(get_time() + timeout) {}

  bool has_timed_out() const { return get_time() >= deadline_; }
  // Returns false after the timeout, or once the thread has computed for so long that it has left its call.
  Task<bool> wait_for_retry() {
    if (has_timed_out()) co_return false;
    if (delay_ == kMaxRetryDelay) {
      const Duration cpu_time = get_thread_status(thread_id_).cpu_time;
      if (!initial_cpu_time_) initial_cpu_time_ = cpu_time;
      if (cpu_time - *initial_cpu_time_ > kMaxCpuTimeBeforeSleep) co_return false;
    }
    co_await (delay_ == Duration::zero() ? yield_now() : sleep_for(delay_));
    delay_ = std::clamp(2 * delay_, kMinRetryDelay, kMaxRetryDelay);
    co_return true;
  }

 private:
  const uint64_t thread_id_;
  const TimePoint deadline_;
  Duration delay_{};
  std::optional<Duration> initial_cpu_time_;
};

struct CreatingCall {
  int64_t number;
  size_t new_path_index;  // Among its arguments.
};

constexpr auto kCreatingCalls = std::to_array<CreatingCall>({
    {SYS_mkdirat, 1},
    {SYS_mknodat, 1},
    {SYS_symlinkat, 2},
    {SYS_linkat, 3},
#ifdef SYS_mkdir
    {SYS_mkdir, 0},
    {SYS_mknod, 0},
    {SYS_symlink, 1},
    {SYS_link, 1},
#endif
});
constexpr auto kTruncatingCallNumbers = std::to_array<int64_t>({
    SYS_truncate,
    SYS_ftruncate,
    SYS_openat,
    SYS_openat2,
    SYS_open_by_handle_at,
#ifdef SYS_open
    SYS_open,
    SYS_creat,
#endif
});

// The most pages that a request may take: one more than its bytes fill (channel.cpp). With pages above 4 KiB, it is a
// lower bound.
uint64_t get_page_limit(uint64_t max_length) { return max_length / getpagesize() + 1; }

// What a call has left after one of its requests.
struct Remainder {
  std::vector<iovec> segments;
  bool is_in_new_page = false;  // Otherwise the request has already used the page of its first byte.
};

// Returns nothing if `transfer` is not known to be a part of `call`.
std::optional<Remainder> find_remainder(const Transfer& transfer, const TransferCall& call) {
  const bool is_append = transfer.is_write && (transfer.flags & O_APPEND) != 0;
  const std::optional<uint64_t> offset = get_call_offset(transfer.thread_id, call, transfer.inode);
  const std::optional<std::vector<iovec>> segments = get_call_segments(transfer.thread_id, call);
  if (!offset || !segments || (!is_append && (call.has_append_flag || *offset > transfer.offset))) return std::nullopt;
  const uint64_t sent_length = is_append ? transfer.appended_length + transfer.length : transfer.get_end() - *offset;
  // The kernel shortens a call to MAX_RW_COUNT, and a write to the file size limit.
  const uint64_t length = std::min<uint64_t>(get_total_length(*segments), align_down(INT_MAX, getpagesize()));
  if (sent_length > length) return std::nullopt;
  uint64_t remaining_length = length - sent_length;
  if (transfer.is_write && remaining_length > 0) {
    const uint64_t size_limit = get_write_limit(transfer);
    if (size_limit >= transfer.get_end())
      remaining_length = std::min(remaining_length, size_limit - transfer.get_end());
  }
  Remainder remainder{.segments = slice_segments(*segments, sent_length, remaining_length)};
  remainder.is_in_new_page =
      remaining_length > 0 && (std::bit_cast<uintptr_t>(remainder.segments.front().iov_base) % getpagesize() == 0 ||
                               slice_segments(*segments, sent_length - 1, 2).size() == 2);
  return remainder;
}

// Returns whether another request of the same call follows, if that is known.
Task<std::optional<bool>> inspect_call(Transfer transfer, uint64_t max_length, Semaphore& workers) {
  const bool has_max_length = transfer.length == max_length;
  const Result<TransferCall> call = co_await wait_for_call(transfer, has_max_length, workers);
  if (!call.is_ok() || call->is_write != transfer.is_write) co_return std::nullopt;
  const bool is_direct = (transfer.flags & O_DIRECT) != 0;
  if (!has_max_length && !is_direct) {
    // A request takes a page for each page that a segment touches.
    const uint64_t max_page_count = transfer.length / getpagesize() + 2 * call->count;
    if (!call->is_vectored || max_page_count < get_page_limit(max_length)) co_return false;
  }
  const auto find = [transfer, call = *call] { return find_remainder(transfer, call); };
  const std::optional<Remainder> remainder =
      is_direct || call->is_vectored ? co_await run_on_worker(workers, find) : find();
  if (!remainder) co_return std::nullopt;
  if (!remainder->is_in_new_page) co_return !remainder->segments.empty();
  // At a bad address, the call ends with a short count and without a further request.
  co_return co_await run_on_worker(
      workers, [transfer, address = std::bit_cast<uintptr_t>(remainder->segments.front().iov_base)] {
        return may_access_memory(transfer.thread_id, address, /*is_written=*/!transfer.is_write);
      });
}

// Returns the path at `address` as its directory and its last name.
std::pair<std::string, std::string> read_split_path(uint64_t thread_id, uint64_t address) {
  std::string path = read_thread_path(thread_id, address);
  path.erase(path.find_last_not_of('/') + 1);
  const size_t name_index = path.rfind('/') + 1;
  return {path.substr(0, name_index), path.substr(name_index)};
}

// Returns the arguments of any rename call in the order of renameat(2).
std::optional<std::array<uint64_t, 6>> get_rename_arguments(const SystemCall& call) {
#ifdef SYS_rename
  if (call.number == SYS_rename) return std::array<uint64_t, 6>{0, call.arguments[0], 0, call.arguments[1]};
#endif
#ifdef SYS_renameat  // arm64 has this call, but not the previous one.
  if (call.number == SYS_renameat) return call.arguments;
#endif
  return call.number == SYS_renameat2 ? std::optional(call.arguments) : std::nullopt;
}

bool is_transient_lookup(uint64_t thread_id, const SystemCall& call, const std::string& name) {
  if (const auto* creating = std::ranges::find(kCreatingCalls, call.number, &CreatingCall::number);
      creating != kCreatingCalls.end()) {
    return read_split_path(thread_id, call.arguments[creating->new_path_index]).second == name;
  }
  const auto rename_arguments = get_rename_arguments(call);
  if (!rename_arguments) return false;
  const std::array<uint64_t, 6>& arguments = *rename_arguments;
  const auto source = read_split_path(thread_id, arguments[1]);
  const auto target = read_split_path(thread_id, arguments[3]);
  const bool is_move = static_cast<int>(arguments[0]) != static_cast<int>(arguments[2]) || source.first != target.first;
  return is_move && (source.second == name || target.second == name);
}

bool may_be_reading(uint64_t thread_id) {
  const Result<SystemCall> call = get_system_call(thread_id);
  return !call.is_ok() || call->is_in_io_uring_worker || call->is_32_bit || call->is_read() || call->is_splice() ||
         call->number == SYS_io_submit || call->number == SYS_io_uring_enter;
}

Task<bool> is_in_call(uint64_t thread_id, std::span<const int64_t> numbers, Semaphore& workers) {
  const std::optional<SystemCall> call = co_await wait_for_system_call(thread_id, workers);
  co_return call&& std::ranges::count(numbers, call->number) > 0;
}

}  // namespace

uint64_t get_write_limit(const Transfer& transfer) {
  const uint64_t limit = get_file_size_limit(transfer.thread_id).value_or(UINT64_MAX);
#ifdef __x86_64__
  constexpr int kLargeFileFlag = 0100000;  // The kernel's O_LARGEFILE, which only a 32-bit program can omit.
  if ((transfer.flags & kLargeFileFlag) == 0) return std::min<uint64_t>(limit, INT32_MAX);
#endif
  return limit;
}

Task<Result<TransferCall>> wait_for_call(Transfer transfer, bool expects_sleep, Semaphore& workers) {
  if (transfer.call) co_return *transfer.call;
  const bool is_direct = (transfer.flags & O_DIRECT) != 0;
  SleepPoller poller(transfer.thread_id, is_direct && !expects_sleep ? kShortDirectSleepTimeout : kSleepTimeout);
  const auto get_call = [thread_id = transfer.thread_id] { return get_transfer_call(thread_id); };
  while (true) {
    // Only the issuer of an asynchronous request can be in execve(2), where it would block the event loop.
    Result<TransferCall> call = is_direct ? co_await run_on_worker(workers, get_call) : get_call();
    if (call.get_code() != ErrorCode::kUnavailable || !co_await poller.wait_for_retry()) co_return call;
  }
}

Task<std::optional<SystemCall>> wait_for_system_call(uint64_t thread_id, Semaphore& workers) {
  for (SleepPoller poller(thread_id);;) {
    const Result<SystemCall> call = co_await run_on_worker(workers, [thread_id] { return get_system_call(thread_id); });
    if (call.get_code() != ErrorCode::kUnavailable || !co_await poller.wait_for_retry())
      co_return call.is_ok() && !call->is_in_io_uring_worker ? std::optional(*call) : std::nullopt;
  }
}

// The kernel pins the pages of the next part without a reply, so the thread's next sleep is in that step or after it.
Task<bool> is_blocked_before_next_part(Transfer transfer, Buffer payload, std::function<bool()> has_later_request,
                                       Semaphore& workers) {
  using enum ThreadStatus::State;
  std::optional<bool> may_have_next_part;
  for (SleepPoller poller(transfer.thread_id); !has_later_request();) {
    const ThreadStatus::State state = get_thread_status(transfer.thread_id).state;
    // A fatal signal ends the step at any page, and the kernel still sends the earlier ones.
    if (state == kExited) co_return is_thread_killed(transfer.thread_id);
    if (state == kSleeping) break;
    if (state == kUninterruptible) {
      if (is_waiting_for_page(transfer.thread_id)) {
        if (!may_have_next_part)
          may_have_next_part =
              co_await run_on_worker(workers, [=] { return may_have_unsent_vectors(transfer, payload); });
        if (may_have_next_part == false) break;
        if (poller.has_timed_out()) co_return true;
      } else if (get_thread_status(transfer.thread_id).state == kUninterruptible) {
        break;
      }
    }
    // The timeout can expire after the check above, which must then run again.
    if (!co_await poller.wait_for_retry() && !(state == kUninterruptible && poller.has_timed_out())) break;
  }
  co_return false;
}

Task<DirectoryNodes::Lookup> inspect_lookup(pid_t thread_id, std::string name, Semaphore& workers) {
  DirectoryNodes::Lookup lookup{.thread = thread_id};
  const std::optional<SystemCall> call = co_await wait_for_system_call(thread_id, workers);
  if (!call) co_return lookup;
  lookup.call_hash = std::hash<std::string>()(fmt::format("{} {}", call->number, fmt::join(call->arguments, " ")));
  lookup.is_transient = co_await run_on_worker(
      workers, [thread_id, call = *call, name] { return is_transient_lookup(thread_id, call, name); });
  co_return lookup;
}

Task<bool> may_be_truncating(uint64_t thread_id, Semaphore& workers) {
  return is_in_call(thread_id, kTruncatingCallNumbers, workers);
}

Task<bool> is_submitting_io(uint64_t thread_id, Semaphore& workers) {
  static constexpr std::array<int64_t, 2> kNumbers{SYS_io_submit, SYS_io_uring_enter};
  return is_in_call(thread_id, kNumbers, workers);
}

Task<bool> is_in_syncfs(uint64_t thread_id, Semaphore& workers) {
  static constexpr std::array<int64_t, 1> kNumbers{SYS_syncfs};
  return is_in_call(thread_id, kNumbers, workers);
}

Task<bool> may_be_removing_attribute(uint64_t thread_id, Semaphore& workers) {
  constexpr int64_t kRemovexattrat = 466;  // Since Linux 6.13, on every architecture.
  static constexpr std::array<int64_t, 4> kNumbers{SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr, kRemovexattrat};
  const std::optional<SystemCall> call = co_await wait_for_system_call(thread_id, workers);
  co_return !call || std::ranges::count(kNumbers, call->number) > 0;
}

Task<bool> may_be_renaming(uint64_t thread_id, std::string source_name, std::string target_name, Semaphore& workers) {
  const std::optional<SystemCall> call = co_await wait_for_system_call(thread_id, workers);
  const auto arguments = call ? get_rename_arguments(*call) : std::nullopt;
  if (!arguments) co_return !call;
  co_return co_await run_on_worker(workers, [thread_id, arguments = *arguments, source_name, target_name] {
    const auto may_match = [&](uint64_t address, const std::string& expected_name) {
      const std::string name = read_split_path(thread_id, address).second;
      return name.empty() || name == expected_name;
    };
    return may_match(arguments[1], source_name) && may_match(arguments[3], target_name);
  });
}

Task<bool> is_in_unmount(uint64_t thread_id, Semaphore& workers) {
  static constexpr std::array<int64_t, 1> kNumbers{SYS_umount2};
  return is_in_call(thread_id, kNumbers, workers);
}

Task<std::optional<bool>> inspect_append_flag(Transfer& transfer, bool may_have_returned, Semaphore& workers) {
  const Result<TransferCall> call =
      transfer.call.emplace(co_await wait_for_call(transfer, /*expects_sleep=*/true, workers));
  if (!call.is_ok() || !call->is_write) co_return std::nullopt;
  const bool descriptor_appends = (transfer.flags & O_APPEND) != 0;
  const bool is_overridden = descriptor_appends ? call->has_no_append_flag : call->has_append_flag;
  if (!is_overridden && !may_have_returned) co_return descriptor_appends;
  // The issuer of an asynchronous request can be in another call by now.
  Transfer part = transfer;
  if (is_overridden) part.flags ^= O_APPEND;
  const auto remainder = co_await run_on_worker(workers, [part, call] { return find_remainder(part, *call); });
  co_return remainder ? std::optional(descriptor_appends != is_overridden) : std::nullopt;
}

Result<Buffer> read_next_bytes(const Transfer& transfer, const TransferCall& call, uint64_t max_length) {
  if (const std::optional<Remainder> remainder = find_remainder(transfer, call)) {
    const std::vector<iovec> segments = slice_segments(remainder->segments, 0, max_length);
    Buffer bytes = Buffer::allocate(get_total_length(segments));
    if (read_thread_memory(transfer.thread_id, segments, bytes.data())) return bytes;
  }
  return make_error(ErrorCode::kIoError, "cannot read the buffer that thread {} writes at offset {} of inode {}",
                    transfer.thread_id, transfer.get_end(), to_inode_number(transfer.inode));
}

Task<CallContinuation> classify_request(Transfer transfer, uint64_t max_length, Semaphore& workers) {
  CallContinuation call{.thread_id = transfer.thread_id,
                        .has_max_length = transfer.length == max_length,
                        .get_thread_status = get_thread_status,
                        .get_wait_site = get_wait_site,
                        .may_be_reading = may_be_reading};
  const bool ends_inside_block = transfer.get_end() % kBlockSize != 0;
  // The parts of an append must stay adjacent even if the split is on a block boundary.
  const bool is_append = transfer.is_write && (transfer.flags & O_APPEND) != 0;
  // A split request has a byte in each of its pages.
  const bool may_be_split = transfer.length >= get_page_limit(max_length);
  const bool needs_inspection =
      ends_inside_block || is_append || (call.has_max_length && transfer.extends_watched_file);
  if (!may_be_split || !needs_inspection) co_return call;
  const std::optional<bool> continues = co_await inspect_call(transfer, max_length, workers);
  call.will_continue = continues.value_or(false);
  call.may_continue = continues.value_or(ends_inside_block || is_append);
  co_return call;
}

}  // namespace dcfs::fuse
