#include "fuse/transport/queued_threads.h"

#include "common/timeouts.h"
#include "fuse/procfs/caller_inspector.h"
#include "fuse/procfs/foreign_descriptors.h"
#include "runtime/async/executor.h"

namespace dcfs::fuse {
namespace {

// A thread that waits for a lock of the kernel sleeps uninterruptibly. One that waits for a reply usually does not.
std::vector<pid_t> list_uninterruptible_threads() {
  std::vector<pid_t> threads;
  for (const uint32_t process_id : list_other_processes()) {
    const auto names = CallerInspector::get_current().list_directory(process_id, "task");
    if (!names.is_ok()) continue;
    for (const std::string& name : *names) {
      const auto thread = static_cast<pid_t>(std::strtol(name.c_str(), nullptr, 10));
      if (get_thread_status(thread).state == ThreadStatus::State::kUninterruptible) threads.push_back(thread);
    }
  }
  return threads;
}

}  // namespace

void QueuedThreads::record_failure(pid_t thread, Duration duration) {
  // A call ends with its second failure at the latest: the kernel repeats a LOOKUP, and ignores a failed GETXATTR.
  if (const auto wait = waits_.find(thread);
      wait != waits_.end() && std::exchange(wait->second.has_failed_request, true)) {
    waits_.erase(wait);
  }
  if (duration >= timeouts::kFailoverTime / 2 && scans_.get_task_count() == 0) scans_.spawn(scan_threads());
}

std::optional<TimePoint> QueuedThreads::find_wait_time(pid_t thread) const {
  const auto wait = waits_.find(thread);
  // An older wait belongs to an earlier outage.
  if (wait == waits_.end() || wait->second.start_time + timeouts::kNoProgressTimeout < get_time()) return std::nullopt;
  return wait->second.start_time;
}

Task<> QueuedThreads::scan_threads() {
  const auto threads = std::make_shared<std::vector<pid_t>>();
  co_await run_blocking([threads] { *threads = list_uninterruptible_threads(); });
  std::map<pid_t, Wait> waits;
  for (const pid_t thread : *threads) {
    const bool is_same_call = find_wait_time(thread) && !waits_.at(thread).has_failed_request;
    waits[thread] = is_same_call ? waits_.at(thread) : Wait{get_time()};
  }
  waits_ = std::move(waits);
}

}  // namespace dcfs::fuse
