#include "fuse/coherence/sizes/padded_pages.h"

#include <map>

#include "common/timeouts.h"
#include "fuse/coherence/calls/call_classifier.h"
#include "fuse/procfs/thread_inspection.h"
#include "runtime/async/task_scope.h"

namespace dcfs::fuse {
namespace {

// Between its references and the size, a read at most starts a read-ahead.
constexpr Duration kMaxCpuTimeBeforeSizeRead = 2ms;
constexpr Duration kCheckInterval = 500us;
// Threads that have exited leave their entries behind.
constexpr size_t kPruningInterval = 1024;
// A thread that has a processor needs less than this for kMaxCpuTimeBeforeSizeRead.
constexpr Duration kStackCheckInterval = 10ms;

// A starved thread may have left its call long ago. The inspection can block, so nothing waits for it.
Task<> remove_preempted_threads(std::map<pid_t, Duration>& threads) {
  Semaphore workers{1};
  while (true) {
    co_await sleep_for(kStackCheckInterval);
    for (const auto& entry : std::map(threads)) {
      if (co_await run_on_worker(workers, [thread = entry.first] { return is_preempted_outside_call(thread); }))
        threads.erase(entry.first);
    }
  }
}

}  // namespace

void PaddedPages::record_reader(pid_t thread) {
  if (reader_threads_.insert(thread).second && reader_threads_.size() % kPruningInterval == 0) {
    std::erase_if(reader_threads_,
                  [](pid_t reader) { return get_thread_status(reader).state == ThreadStatus::State::kExited; });
  }
}

void PaddedPages::record_padding(uint64_t offset) {
  padding_offset_ = std::min(padding_offset_, offset);
  ++padded_reply_count_;
}

Task<> PaddedPages::wait_for_readers() {
  using enum ThreadStatus::State;
  const uint64_t reply_count = padded_reply_count_;
  std::map<pid_t, Duration> initial_cpu_times;
  std::erase_if(reader_threads_, [&](pid_t thread) {
    const ThreadStatus status = get_thread_status(thread);
    if (status.state == kRunnable) initial_cpu_times[thread] = status.cpu_time;
    return status.state == kExited;
  });
  const TimePoint deadline = get_time() + timeouts::kSessionTerm;
  TaskScope inspections;
  inspections.spawn(remove_preempted_threads(initial_cpu_times));
  while (!initial_cpu_times.empty()) {
    co_await sleep_for(kCheckInterval);
    std::erase_if(initial_cpu_times, [deadline](const auto& entry) {
      const ThreadStatus status = get_thread_status(entry.first);
      if (!status.is_runnable_with_cpu_time() && get_time() >= deadline) return true;
      return status.state != kRunnable || status.cpu_time - entry.second > kMaxCpuTimeBeforeSizeRead;
    });
  }
  if (reply_count == padded_reply_count_) padding_offset_ = UINT64_MAX;
}

}  // namespace dcfs::fuse
