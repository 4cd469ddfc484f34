#include "runtime/async/run_queue_monitor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>

namespace dcfs {
namespace {

TEST(RunQueueMonitor, ADelayWithoutAWaitForACoreDoesNotCount) {
  RunQueueMonitor monitor;
  const TimePoint now;
  monitor.record_background_work(now);
  // On a loaded machine the thread is preempted between some of these calls, but not between all.
  Duration min_delay = Duration::max();
  for (int count = 0; count < 1000; ++count) min_delay = std::min(min_delay, monitor.attribute_delay(2ms, now));
  EXPECT_EQ(min_delay, std::filesystem::exists("/proc/thread-self/schedstat") ? 0ms : 2ms);
}

TEST(RunQueueMonitor, UnsampledAndLongDelaysCountInFull) {
  RunQueueMonitor monitor;
  const TimePoint now;
  EXPECT_EQ(monitor.attribute_delay(2ms, now), 2ms);
  monitor.record_background_work(now);
  EXPECT_EQ(monitor.attribute_delay(2ms, now), 2ms);
  EXPECT_EQ(monitor.attribute_delay(50ms, now), 50ms);
}

}  // namespace
}  // namespace dcfs
