// Rebuilds on links whose rates dcfs is not told. Simulated time makes each ratio a function of the scenario.
#include "simulation/system/support/uneven_rebuild.h"

#include <gtest/gtest.h>

namespace dcfs {
namespace {

// Each worker has three long tasks, and starts all of them.
void expect_no_tail(UnevenRebuildScenario scenario) {
  scenario.drive_size = 100 * kMiB;
  const Result<UnevenRebuildFigures> figures = measure_uneven_rebuild(scenario);
  ASSERT_EQ(figures.get_status().get_message(), "");
  EXPECT_LE(figures->get_limit_ratio(), 1.6);
  EXPECT_LE(figures->seconds, 1.15 * figures->finish_seconds[figures->finish_seconds.size() * 9 / 10]);
  EXPECT_LE(figures->link_bytes_per_rebuilt_byte, 5);
}

TEST(UnevenRebuildSpeedTest, ASlowWorkerIsNoTail) {
  expect_no_tail({.slow_server_count = 1, .slowdown = 4, .slows_only_inbound = true});
}

TEST(UnevenRebuildSpeedTest, AWorkerThatTurnsSlowIsNoTail) {
  expect_no_tail({.slow_server_count = 1, .slowdown = 10, .slows_only_inbound = true, .slowdown_delay = 3s});
}

}  // namespace
}  // namespace dcfs
