#include "runtime/async/mailbox.h"

#include <gtest/gtest.h>

#include <atomic>
#include <deque>

#include "runtime/async/event_loop.h"
#include "runtime/async/shared_semaphore.h"
#include "runtime/async/thread_bound.h"

// These tests use real threads, for ThreadSanitizer.
namespace dcfs {
namespace {

Task<> wait_until_unique(const std::shared_ptr<int>& resource) {
  while (resource.use_count() > 1) co_await sleep_for(100us);
}

TEST(MailboxTest, CallsAndMessagesRunOnTheOwnerInOrder) {
  EventLoop caller("caller");
  EventLoop owner("owner");
  caller.run_task([&]() -> Task<> {
    ThreadBound<int> counter(owner, 0);
    counter.send([](int& value) { value = 1000; });
    std::vector<Task<int>> calls;
    while (calls.size() < 100) {
      calls.push_back(counter.call([&owner](int& value) -> Task<int> {
        EXPECT_EQ(&Executor::get_current(), &owner);
        EXPECT_EQ(owner.get_traffic_class(), TrafficClass::kClientWrite);
        co_return value++;
      }));
    }
    std::vector<int> values;
    TaskScope scope;
    scope.spawn([&]() -> Task<> { values = co_await when_all(std::move(calls)); }, TrafficClass::kClientWrite);
    co_await scope.join();
    for (int index = 0; index < 100; ++index) EXPECT_EQ(values.at(index), 1000 + index);
  });
}

TEST(MailboxTest, CancellationAtAnyMomentReleasesTheCapturesAndTheResult) {
  EventLoop caller("caller");
  EventLoop owner("owner");
  caller.run_task([&]() -> Task<> {
    ThreadBound<int> target(owner);
    const auto resource = std::make_shared<int>();
    std::mt19937 random(1);
    for (int count = 0; count < 3000; ++count) {
      const Duration duration = count % 10 == 0 ? Duration(1h) : random() % 50 * 1us;
      auto call = target.call([resource, duration](int&) -> Task<std::shared_ptr<int>> {
        co_await sleep_for(duration);
        co_return resource;
      });
      const auto result = co_await run_with_deadline(std::move(call), get_deadline(random() % 150 * 1us));
      EXPECT_EQ(result.value_or(resource), resource);
    }
    co_await wait_until_unique(resource);
  });
}

TEST(MailboxTest, DestructionCancelsRunningCallsBeforeTheObjectEnds) {
  struct Target {
    ~Target() { EXPECT_EQ(semaphore.get_used_units(), 0); }

    Semaphore semaphore{1};
  };
  EventLoop caller("caller");
  EventLoop owner("owner");
  caller.run_task([&]() -> Task<> {
    TaskScope scope;
    ThreadBound<Target> bound_target(owner);
    scope.spawn(bound_target.call([](Target& target) -> Task<> {
      const Semaphore::Permit permit = co_await target.semaphore.acquire();
      co_await sleep_for(1h);
    }));
    const auto get_used_units = [](Target& target) -> Task<uint64_t> { co_return target.semaphore.get_used_units(); };
    while (co_await bound_target.call(get_used_units) == 0) co_await yield_now();
  });
}

TEST(SharedSemaphoreTest, ThreadsStayWithinTheCapacityAndCancellationLosesNoUnits) {
  static constexpr uint64_t kCapacity = 10;
  SharedSemaphore semaphore(kCapacity);
  std::atomic<uint64_t> used_units = 0;
  const auto contend = [&](std::mt19937& random) -> Task<> {
    for (int count = 0; count < 1000; ++count) {
      const uint64_t units = 1 + random() % kCapacity;
      const auto permit = co_await run_with_deadline(semaphore.acquire(units), get_deadline(random() % 200 * 1us));
      if (!permit) continue;
      EXPECT_LE(used_units += units, kCapacity);
      co_await sleep_for(random() % 50 * 1us);
      used_units -= units;
    }
  };
  EventLoop caller("caller");
  std::deque<EventLoop> loops;
  while (loops.size() < 4) loops.emplace_back("contender");
  caller.run_task([&]() -> Task<> {
    std::deque<ThreadBound<std::mt19937>> generators;
    TaskScope scope;
    for (EventLoop& loop : loops) scope.spawn(generators.emplace_back(loop, generators.size()).call(contend));
    co_await scope.join();
    EXPECT_TRUE(co_await run_with_deadline(semaphore.acquire(kCapacity), get_deadline(1min)));
  });
}

}  // namespace
}  // namespace dcfs
