#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "common/buffer.h"
#include "runtime/async/executor.h"
#include "runtime/async/synchronization.h"

namespace dcfs::fuse {

// Reads requests on several threads, because the kernel copies the payload of a WRITE in that call. The event loop gets
// them in the order of the kernel's queue. The threads start on first use, and read only for a period after activate().
//
// Create and use it on the event loop. Only deactivate() is thread-safe.
class ParallelReader {
 public:
  // Like RequestSlots::read_request(), whose order it must provide.
  using ReadFunction = std::function<ssize_t(std::span<char> buffer, const std::function<void()>& on_start)>;

  struct Options {
    size_t buffer_size = 0;
    size_t request_offset = 0;    // Within a buffer.
    size_t max_unused_bytes = 0;  // A request that leaves more of its buffer unused moves to a smaller one.
    size_t thread_count = 6;
    size_t max_request_count = 16;  // Further requests wait in the kernel.
    Duration active_period = 20ms;
    Duration max_undelayed_age = 2ms;
  };

  struct ReadResult {
    Buffer buffer;
    ssize_t size = -1;
    int error_number = EAGAIN;
  };

  ParallelReader(int device, ReadFunction read_request, Options options);
  ~ParallelReader();

  // Starts or prolongs the active period. No other thread may be reading the device.
  void activate();
  // Ends that period, and waits for the reads in progress.
  void deactivate();
  // While it is true, the event loop must not read the device.
  bool is_in_use();
  // Returns the oldest request, EAGAIN if that is incomplete, or nothing unless is_in_use().
  std::optional<ReadResult> take_request();
  // Waits until take_request() may have another result than EAGAIN.
  Task<> wait_for_request();
  // Returns the requests that have not been taken. Call it after deactivate().
  std::vector<std::string> list_requests();
  // True if a request waits here or in the kernel.
  bool has_queued_requests();
  // True if a request may be waiting for a descheduled thread.
  bool is_delaying_requests();

 private:
  using Clock = std::chrono::steady_clock;

  struct Read {
    Clock::time_point start_time = Clock::now();
    std::optional<ReadResult> result;
  };

  void run_thread();
  // Waits for a request in the kernel, and appends its entry to `reads_`. Returns null at destruction.
  Read* begin_read();
  void finish_read(Read& read, ReadResult result);
  // The caller holds `mutex_`.
  void notify_loop();

  const int device_;
  const ReadFunction read_request_;
  const Options options_;
  Executor& loop_ = Executor::get_current();
  const std::shared_ptr<Condition> request_ready_ = std::make_shared<Condition>();
  std::vector<std::jthread> threads_;

  std::mutex start_mutex_;  // Held from begin_read() until the position of that read in the kernel's order is fixed.
  std::mutex mutex_;        // Guards the fields below.
  std::condition_variable changed_;
  std::deque<Read> reads_;
  Clock::time_point deactivation_time_;
  bool is_active_ = false;
  bool is_loop_waiting_ = false;
  bool is_stopping_ = false;
};

}  // namespace dcfs::fuse
