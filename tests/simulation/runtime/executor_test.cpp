#include <gmock/gmock.h>

#include "simulation/simulator.h"

namespace dcfs {
namespace {

using testing::ElementsAre;

class ExecutorTest : public testing::Test {
 protected:
  void run(const std::function<Task<>()>& function) { simulator_.run_task(process_, function); }

  Simulator simulator_{1};
  SimulatedProcess& process_ = simulator_.create_process("host");
  std::vector<int> order_;
};

TEST_F(ExecutorTest, TimersFireByDeadlineAndThenInStartOrder) {
  run([&]() -> Task<> {
    const TimePoint start = get_time();
    TaskScope scope;
    for (int index = 0; index < 4; ++index) {
      scope.spawn([&, index]() -> Task<> {
        co_await sleep_for(index == 0 ? 2s : 1s);
        order_.push_back(index);
      });
    }
    co_await scope.join();
    EXPECT_EQ(get_time() - start, 2s);
  });
  EXPECT_THAT(order_, ElementsAre(1, 2, 3, 0));
}

TEST_F(ExecutorTest, TaskCancelledAfterNotificationDoesNotResume) {
  run([&]() -> Task<> {
    Condition condition;
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      co_await condition.wait_until(get_time() + 1s);
      ADD_FAILURE();
    });
    co_await sleep_for(1ms);
    condition.notify_all();
    scope.cancel();
    EXPECT_EQ(scope.get_task_count(), 0);
    co_await sleep_for(2s);
  });
}

TEST_F(ExecutorTest, WaiterOfDestroyedConditionTimesOut) {
  run([&]() -> Task<> {
    auto condition = std::make_unique<Condition>();
    TaskScope scope;
    scope.spawn([&]() -> Task<> { EXPECT_FALSE(co_await condition->wait_until(get_time() + 1s)); });
    co_await sleep_for(1ms);
    condition.reset();
    co_await scope.join();
  });
}

TEST_F(ExecutorTest, WaiterResumesOnItsOwnExecutor) {
  const Future<int> future;
  SimulatedProcess& other = simulator_.create_process("other");
  other.post([&] { future.set(7); });
  other.pause();
  simulator_.schedule_event(simulator_.get_time() + 1s, [&] { other.resume(); });
  run([&]() -> Task<> {
    EXPECT_EQ(co_await future.wait(), 7);
    EXPECT_EQ(&Executor::get_current(), &process_);
  });
}

TEST_F(ExecutorTest, SemaphoreIsFifoAndSkipsCancelledWaiters) {
  run([&]() -> Task<> {
    Semaphore semaphore(4);
    Semaphore::Permit held = co_await semaphore.acquire(3);
    const auto acquire = [&](int units) -> Task<> {
      const Semaphore::Permit permit = co_await semaphore.acquire(units);
      order_.push_back(units);
    };
    TaskScope cancelled;
    TaskScope scope;
    cancelled.spawn(acquire(2));
    scope.spawn(acquire(1));
    scope.spawn(acquire(100));
    co_await sleep_for(1s);
    EXPECT_EQ(semaphore.get_waiter_count(), 3);
    EXPECT_FALSE(semaphore.try_acquire(1));
    cancelled.cancel();
    co_await sleep_for(1s);
    EXPECT_THAT(order_, ElementsAre(1));
    held = {};
    co_await scope.join();
    EXPECT_THAT(order_, ElementsAre(1, 100));
    EXPECT_EQ(semaphore.get_used_units(), 0);
  });
}

TEST_F(ExecutorTest, CancellationAfterGrantReturnsTheUnits) {
  run([&]() -> Task<> {
    Semaphore semaphore(1);
    Semaphore::Permit held = co_await semaphore.acquire();
    TaskScope scope;
    scope.spawn([&]() -> Task<> { co_await semaphore.acquire(); });
    co_await sleep_for(1s);
    held = {};
    EXPECT_EQ(semaphore.get_used_units(), 1);
    scope.cancel();
    EXPECT_EQ(semaphore.get_used_units(), 0);
  });
}

TEST_F(ExecutorTest, DeadlineCancelsTheTask) {
  run([&]() -> Task<> {
    const auto sleep_and_return = [&](int seconds) -> Task<int> {
      co_await sleep_for(seconds * 1s);
      order_.push_back(seconds);
      co_return seconds;
    };
    EXPECT_EQ(co_await run_with_deadline(sleep_and_return(1), get_deadline(2s)), 1);
    EXPECT_EQ(co_await run_with_deadline(sleep_and_return(3), get_deadline(2s)), std::nullopt);
    co_await sleep_for(10s);
  });
  EXPECT_THAT(order_, ElementsAre(1));
}

TEST_F(ExecutorTest, YieldLoopDoesNotStopSimulatedTime) {
  run([&]() -> Task<> {
    const TimePoint deadline = get_deadline(1ms);
    while (get_time() < deadline) co_await yield_now();
  });
}

TEST_F(ExecutorTest, ClockRateScalesTimers) {
  process_.set_clock_rate(1.25);
  const TimePoint start = simulator_.get_time();
  run([] { return sleep_for(10s); });
  EXPECT_NEAR(to_seconds(simulator_.get_time() - start), 8, 1e-6);
}

TEST_F(ExecutorTest, PausedProcessRunsNothingWhileItsClockAdvances) {
  process_.pause();
  simulator_.schedule_event(simulator_.get_time() + 5s, [&] { process_.resume(); });
  const TimePoint start = process_.get_time();
  run([&]() -> Task<> {
    EXPECT_EQ(get_time() - start, 5s);
    co_await run_blocking([&] { order_.push_back(1); });
  });
  EXPECT_THAT(order_, ElementsAre(1));
}

}  // namespace
}  // namespace dcfs
