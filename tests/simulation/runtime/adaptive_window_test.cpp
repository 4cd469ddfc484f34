#include "runtime/flow/adaptive_window.h"

#include <gtest/gtest.h>

#include "runtime/flow/io_scheduler.h"
#include "simulation/simulator.h"

namespace dcfs {
namespace {

TEST(AdaptiveWindowTest, FollowsBandwidthTimesTheTargetLatency) {
  constexpr uint64_t kOperationSize = 16 * kKiB;
  constexpr Duration kUnloadedLatency = 50ms;
  Simulator simulator(1);
  simulator.run_task(simulator.create_process("host"), [&]() -> Task<> {
    AdaptiveWindow window({.min_size = kOperationSize, .max_size = kGiB, .latency_factor = 2, .max_latency = 1s});
    Semaphore bytes_in_progress(window.get_size());
    TaskScope operations;
    for (const uint64_t bandwidth : {40 * kMiB, 10 * kMiB, 20 * kMiB}) {
      Throttle device(bandwidth);
      const auto run_operation = [&](Semaphore::Permit /*permit*/) -> Task<> {
        const TimePoint start_time = get_time();
        co_await sleep_until(device.reserve(kOperationSize) + kUnloadedLatency);
        window.record_completion(kOperationSize, get_time() - start_time, bytes_in_progress.get_waiter_count() > 0);
        bytes_in_progress.set_capacity(window.get_size());
      };
      for (const TimePoint end_time = get_deadline(5s); get_time() < end_time;) {
        operations.spawn(run_operation(co_await bytes_in_progress.acquire(kOperationSize)));
      }
      EXPECT_NEAR(static_cast<double>(window.get_size()) / static_cast<double>(bandwidth), 0.1, 0.01);
      co_await operations.join();
    }
  });
}

}  // namespace
}  // namespace dcfs
