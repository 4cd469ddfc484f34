#include "runtime/async/event_loop.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <latch>
#include <thread>

namespace dcfs {
namespace {

TEST(EventLoopTest, TimersFireAfterADeadlineInTheDistantPast) {
  EventLoop loop("test");
  const Duration elapsed = loop.run_task([]() -> Task<Duration> {
    const TimePoint start_time = get_time();
    co_await sleep_until(TimePoint::min() + 1ms);
    co_await sleep_for(1ms);
    co_return get_time() - start_time;
  });
  EXPECT_GE(elapsed, 1ms);
}

TEST(EventLoopTest, EarlierTimerFiresBeforeAnArmedLaterOne) {
  EventLoop("test").run_task([]() -> Task<> {
    TaskScope scope;
    scope.spawn(sleep_for(1h));
    for (int index = 0; index < 10; ++index) {
      const TimePoint deadline = get_deadline(1ms);
      co_await sleep_until(deadline);
      EXPECT_GE(get_time(), deadline);
    }
  });
}

// Returns the exit status of a child process that calls `function`.
int run_in_child(const std::function<int()>& function) {
  const pid_t child = fork();
  if (child == 0) _exit(function());
  int status = 0;
  return waitpid(child, &status, 0) == child && WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

// A time namespace sets the clocks as they are after the machine was suspended for a day.
TEST(EventLoopTest, TimeIncludesSystemSuspension) {
  constexpr int kSkipped = 77;
  const auto read_time = [] {
    return EventLoop("test").run_task([]() -> Task<TimePoint> {
      co_await sleep_for(1ms);
      co_return get_time();
    });
  };
  const TimePoint start = read_time();
  const int status = run_in_child([&] {
    if (unshare(CLONE_NEWTIME) != 0) return kSkipped;
    if (!(std::ofstream("/proc/self/timens_offsets") << "boottime 86400 0" << std::flush)) return kSkipped;
    return run_in_child([&] { return read_time() - start >= 24h ? 0 : 1; });
  });
  if (status == kSkipped) GTEST_SKIP() << "cannot create a time namespace";
  EXPECT_EQ(status, 0);
}

TEST(EventLoopTest, ManyThreadsCanRunTasks) {
  EventLoop loop("test");
  int count = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < 1000; ++index) loop.run_function([&] { ++count; });
    });
  }
  threads.clear();
  EXPECT_EQ(loop.run_task([&]() -> Task<int> { co_return count; }), 4000);
}

TEST(EventLoopTest, BlockingWorkRunsConcurrentlyAndOutlivesCancellation) {
  std::latch all_started(4);
  std::latch cancelled(1);
  std::atomic<int> finished_count = 0;
  EventLoop("test").run_task([&]() -> Task<> {
    TaskScope scope;
    for (int index = 0; index < 3; ++index) {
      scope.spawn(run_blocking([&] {
        all_started.count_down();
        cancelled.wait();
        ++finished_count;
      }));
    }
    co_await run_blocking([&] { all_started.arrive_and_wait(); });
    scope.cancel();
    cancelled.count_down();
  });
  EXPECT_EQ(finished_count, 3);
}

TEST(EventLoopTest, WatcherRemembersNewInputAndItsEnd) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe2(descriptors.data(), O_NONBLOCK), 0);
  EventLoop("test").run_task([&]() -> Task<> {
    DescriptorWatcher watcher(descriptors[0]);
    char byte = 0;
    EXPECT_EQ(write(descriptors[1], "x", 1), 1);
    co_await yield_now();
    co_await watcher.wait_for_new_input();
    EXPECT_EQ(read(descriptors[0], &byte, 1), 1);

    TaskScope scope;
    scope.spawn(watcher.wait_for_new_input());
    co_await sleep_for(1ms);
    EXPECT_EQ(scope.get_task_count(), 1);
    EXPECT_EQ(write(descriptors[1], "x", 1), 1);
    EXPECT_EQ(close(descriptors[1]), 0);
    co_await scope.join();
    EXPECT_EQ(read(descriptors[0], &byte, 1), 1);
    co_await watcher.wait_for_new_input();
    EXPECT_EQ(read(descriptors[0], &byte, 1), 0);
  });
  EXPECT_EQ(close(descriptors[0]), 0);
}

TEST(EventLoopTest, WatcherIsLevelTriggeredAndNotStarvedByYields) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe2(descriptors.data(), O_NONBLOCK), 0);
  EventLoop("test").run_task([&]() -> Task<> {
    DescriptorWatcher watcher(descriptors[0]);
    TaskScope scope;
    scope.spawn(watcher.wait_readable());
    co_await sleep_for(1ms);
    EXPECT_EQ(scope.get_task_count(), 1);
    scope.cancel();
    scope.spawn([]() -> Task<> {
      while (true) co_await yield_now();
    });
    EXPECT_EQ(write(descriptors[1], "x", 1), 1);
    co_await watcher.wait_readable();
    co_await watcher.wait_readable();
  });
  for (const int descriptor : descriptors) EXPECT_EQ(close(descriptor), 0);
}

}  // namespace
}  // namespace dcfs
