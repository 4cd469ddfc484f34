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

TEST_F(ExecutorTest, AClientReadOvertakesReadyBackgroundTasksAndTheirChildren) {
  run([&]() -> Task<> {
    TaskScope scope;
    const auto record_index = [&](int index) -> Task<> { co_return order_.push_back(index); };
    const auto spawn_children = [&]() -> Task<> {
      scope.spawn(record_index(0));
      co_return scope.spawn(record_index(1), TrafficClass::kClientRead);
    };
    scope.spawn(spawn_children(), TrafficClass::kGentleRebuild);
    scope.spawn(record_index(2), TrafficClass::kGentleRebuild);
    co_await scope.join();
  });
  EXPECT_THAT(order_, ElementsAre(1, 2, 0));
}

TEST_F(ExecutorTest, BusyClassesGetTheirSharesOfTheProcessor) {
  using enum TrafficClass;
  constexpr int kStepCount = 100'000;
  std::map<TrafficClass, double> shares;
  run([&]() -> Task<> {
    TaskScope scope;
    int step_count = 0;
    const std::function<Task<>()> run_step = [&]() -> Task<> {
      process_.consume_cpu(1us);
      shares[Executor::get_current().get_traffic_class()] += 1.0 / kStepCount;
      if (++step_count < kStepCount) scope.spawn(run_step());
      co_return;
    };
    for (const TrafficClass traffic_class : {kControl, kClientRead, kUrgentRebuild, kGentleRebuild}) {
      scope.spawn(run_step(), traffic_class);
    }
    co_await scope.join();
  });
  EXPECT_NEAR(shares[kUrgentRebuild], 0.50, 0.01);
  EXPECT_NEAR(shares[kGentleRebuild], 0.05, 0.01);
  EXPECT_GT(shares[kControl], 0.14);
  EXPECT_GT(shares[kClientRead], 0.14);
}

TEST_F(ExecutorTest, ARebuildLeavesTheProcessorIdleOnlyWhileAThreadWithReadersIsPreempted) {
  TaskScope scope;
  const auto repeat_work = [&](Duration interval) -> Task<> {
    for (;; co_await sleep_for(interval)) process_.consume_cpu(50us);
  };
  process_.run_function([&] {
    scope.spawn(repeat_work(10ms), TrafficClass::kClientRead);
    scope.spawn(repeat_work(0s), TrafficClass::kGentleRebuild);
  });
  const auto measure_utilization = [&](Duration preemption) {
    const Duration cpu_time = process_.get_cpu_time();
    for (int index = 0; index < 1000; ++index) {
      simulator_.run_for(20ms);
      process_.pause();
      simulator_.run_for(preemption);
      process_.resume();
    }
    return to_seconds(process_.get_cpu_time() - cpu_time) / 20;
  };
  EXPECT_GT(measure_utilization(0ms), 0.9);
  EXPECT_THAT(measure_utilization(3ms), testing::DoubleNear(0.1, 0.05));
  process_.run_function([&] { scope.cancel(); });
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
