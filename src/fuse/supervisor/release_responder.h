#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "runtime/async/executor.h"

namespace dcfs::fuse {

class RequestSlots;

// Reads the requests of a mount of the type fuseblk, and answers each RELEASE and RELEASEDIR at once, even while the
// event loop is blocked. The request is still dispatched, and the kernel ignores its second reply.
//
// Many kernels before Linux 6.18 make the thread that drops the last reference to such a file wait for that reply. It
// can be the event loop, as when its reply completes an io_submit(2) call whose descriptor is closed.
class ReleaseResponder {
 public:
  // Create and use it on the event loop. `dispatch_request` must call read_request(). Its own thread calls
  // `stop_other_readers` before it reads.
  ReleaseResponder(int device, size_t buffer_size, std::function<void()> dispatch_request,
                   std::shared_ptr<RequestSlots> slots = nullptr, std::function<void()> stop_other_readers = nullptr);

  // Like read(2) on the device.
  ssize_t read_request(std::span<char> buffer);
  // The same for those other readers, which may start only while no request is queued here. Thread-safe.
  ssize_t read_from_device(std::span<char> buffer, const std::function<void()>& on_start = nullptr) const;
  // Appends the requests that are read and not dispatched to `requests`. No other is read until the result is unlocked.
  std::unique_lock<std::mutex> suspend_reading(std::vector<std::string>& requests);

 private:
  void dispatch_queued_requests();
  void read_while_loop_is_blocked(const std::stop_token& stop, Executor& loop, pid_t loop_thread_id,
                                  size_t buffer_size);

  const int device_;
  const std::shared_ptr<RequestSlots> slots_;  // Optional.
  const std::function<void()> dispatch_request_;
  const std::function<void()> stop_other_readers_;  // Optional.
  std::mutex mutex_;
  std::deque<std::string> queued_requests_;  // They precede those in the kernel.
  const std::shared_ptr<std::atomic<bool>> is_dispatch_pending_ = std::make_shared<std::atomic<bool>>(false);
  std::jthread thread_;
};

}  // namespace dcfs::fuse
