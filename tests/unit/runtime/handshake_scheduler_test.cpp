#include "runtime/tcp/handshake_scheduler.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "runtime/async/event_loop.h"

namespace dcfs::tcp {
namespace {

size_t count_steps_on_workers(size_t step_count, bool may_use_worker) {
  std::atomic<size_t> worker_step_count = 0;
  EventLoop("test").run_task([&]() -> Task<> {
    HandshakeScheduler scheduler;
    TaskScope steps;
    const auto count_step = [&, loop_thread = std::this_thread::get_id()] {
      if (std::this_thread::get_id() != loop_thread) ++worker_step_count;
    };
    for (size_t index = 0; index < step_count; ++index) steps.spawn(scheduler.run_step({}, count_step, may_use_worker));
    co_await steps.join();
  });
  return worker_step_count;
}

TEST(HandshakeSchedulerTest, OnlyABurstOfAcceptedConnectionsUsesWorkers) {
  EXPECT_EQ(count_steps_on_workers(2, true), 0);
  EXPECT_EQ(count_steps_on_workers(100, false), 0);
  EXPECT_GE(count_steps_on_workers(100, true), 90);
}

TEST(HandshakeSchedulerTest, NoStepRunsAfterItsCancellation) {
  std::atomic<bool> has_started = false;
  std::atomic<bool> is_cancelled = false;
  EventLoop("test").run_task([&]() -> Task<> {
    HandshakeScheduler scheduler;
    TaskScope steps;
    const auto run_step = [&] {
      has_started = true;
      std::this_thread::sleep_for(10ms);
      EXPECT_FALSE(is_cancelled);
    };
    for (size_t index = 0; index < 100; ++index) steps.spawn(scheduler.run_step({}, run_step, /*may_use_worker=*/true));
    while (!has_started) co_await yield_now();
    steps.cancel();
    is_cancelled = true;
  });
}

}  // namespace
}  // namespace dcfs::tcp
