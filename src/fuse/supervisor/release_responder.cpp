#include "fuse/supervisor/release_responder.h"

#include <linux/fuse.h>
#include <poll.h>
#include <unistd.h>

#include <cstring>

#include "fuse/procfs/thread_inspection.h"
#include "fuse/restart/request_slots.h"

namespace dcfs::fuse {
namespace {

constexpr Duration kCheckInterval = 20ms;

}  // namespace

ReleaseResponder::ReleaseResponder(int device, size_t buffer_size, std::function<void()> dispatch_request,
                                   std::shared_ptr<RequestSlots> slots, std::function<void()> stop_other_readers)
    : device_(device),
      slots_(std::move(slots)),
      dispatch_request_(std::move(dispatch_request)),
      stop_other_readers_(std::move(stop_other_readers)),
      thread_([this, &loop = Executor::get_current(), thread_id = ::gettid(), buffer_size](
                  const std::stop_token& stop) { read_while_loop_is_blocked(stop, loop, thread_id, buffer_size); }) {}

ssize_t ReleaseResponder::read_request(std::span<char> buffer) {
  const std::scoped_lock lock(mutex_);
  if (queued_requests_.empty()) return read_from_device(buffer);
  const size_t size = queued_requests_.front().copy(buffer.data(), buffer.size());
  queued_requests_.pop_front();
  return static_cast<ssize_t>(size);
}

std::unique_lock<std::mutex> ReleaseResponder::suspend_reading(std::vector<std::string>& requests) {
  std::unique_lock lock(mutex_);
  requests.insert(requests.end(), queued_requests_.begin(), queued_requests_.end());
  return lock;
}

ssize_t ReleaseResponder::read_from_device(std::span<char> buffer, const std::function<void()>& on_start) const {
  const ssize_t size =
      slots_ ? slots_->read_request(device_, buffer, on_start) : ::read(device_, buffer.data(), buffer.size());
  fuse_in_header header{};
  if (size > 0) std::memcpy(&header, buffer.data(), sizeof(header));
  if (is_release(header)) {
    const fuse_out_header reply{.len = sizeof(reply), .error = 0, .unique = header.unique};
    std::ignore = ::write(device_, &reply, sizeof(reply));  // It fails only if the connection has ended.
  }
  return size;
}

void ReleaseResponder::dispatch_queued_requests() {
  for (std::unique_lock lock(mutex_); !queued_requests_.empty(); lock.lock()) {
    lock.unlock();
    dispatch_request_();
  }
}

// A loop that sleeps for another reason only gets some requests through the queue.
void ReleaseResponder::read_while_loop_is_blocked(const std::stop_token& stop, Executor& loop, pid_t loop_thread_id,
                                                  size_t buffer_size) {
  std::string buffer(buffer_size, '\0');
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kCheckInterval)) {
    if (pollfd entry{.fd = device_, .events = POLLIN}; ::poll(&entry, 1, 0) <= 0) continue;
    if (*is_dispatch_pending_ && get_thread_status(loop_thread_id).state != ThreadStatus::State::kRunnable) {
      const std::scoped_lock lock(mutex_);
      if (stop_other_readers_) stop_other_readers_();
      for (ssize_t size = read_from_device(buffer); size > 0; size = read_from_device(buffer)) {
        queued_requests_.emplace_back(buffer.data(), size);
      }
    }
    if (is_dispatch_pending_->exchange(true)) continue;
    loop.post([this, weak_flag = std::weak_ptr(is_dispatch_pending_)] {
      const auto is_pending = weak_flag.lock();
      if (!is_pending) return;
      *is_pending = false;
      dispatch_queued_requests();
    });
  }
}

}  // namespace dcfs::fuse
