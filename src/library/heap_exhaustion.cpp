#include "library/heap_exhaustion.h"

#include <pthread.h>

#include <array>
#include <atomic>
#include <chrono>
#include <new>
#include <string_view>
#include <thread>

#include "common/timeouts.h"

namespace dcfs::library {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kAllocationRetryDelay = 10ms;

std::atomic<std::new_handler> previous_handler = nullptr;
std::atomic<int> blocking_call_count = 0;
std::atomic<Clock::time_point> first_failure_time;
std::atomic<Clock::time_point> last_failure_time;

// Workers inherit the name of their loop. The first use of a thread-local variable would itself allocate.
bool is_client_thread() {
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  return name.data() == std::string_view("dcfs-client") || name.data() == std::string_view("dcfs-transfer");
}

void handle_allocation_failure() {
  if (is_client_thread()) {
    const Clock::time_point now = Clock::now();
    if (last_failure_time.exchange(now) < now - timeouts::kProgressCheckInterval || blocking_call_count == 0) {
      first_failure_time = now;
    }
    if (now < first_failure_time.load() + timeouts::kNoProgressTimeout) {
      return std::this_thread::sleep_for(kAllocationRetryDelay);
    }
  }
  const std::new_handler handler = previous_handler;
  if (handler == nullptr) throw std::bad_alloc();
  handler();
}

}  // namespace

BlockingCall::BlockingCall() { ++blocking_call_count; }

BlockingCall::~BlockingCall() { --blocking_call_count; }

void BlockingCall::forget_all() { blocking_call_count = 0; }

void install_new_handler() { previous_handler = std::set_new_handler(handle_allocation_failure); }

}  // namespace dcfs::library
