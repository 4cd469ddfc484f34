#include "runtime/async/repair_clock.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace dcfs {
namespace {

Duration get_stage_time(const RepairTimes& times, RepairStage stage) {
  return times.stages[static_cast<size_t>(stage)];
}

TEST(RepairClockTest, OpenStagesShareTheElapsedTime) {
  Simulator simulator(1);
  const RepairTimes times = simulator.run_task(simulator.create_process("server"), []() -> Task<RepairTimes> {
    co_await sleep_for(1s);
    {
      const RepairWait task(RepairStage::kTask);
      co_await sleep_for(2s);
      const RepairWait first_read(RepairStage::kSources);
      const RepairWait second_read(RepairStage::kSources);
      const RepairWait store(RepairStage::kOwnDrive);
      co_await sleep_for(10s);
      RepairClock::get_current().record_core_time(1s);
    }
    co_await sleep_for(1s);
    co_return RepairClock::get_current().take_times(get_time());
  });
  EXPECT_NEAR(to_seconds(get_stage_time(times, RepairStage::kTask)), 2, 0.01);
  EXPECT_NEAR(to_seconds(get_stage_time(times, RepairStage::kCore)), 1, 0.01);
  EXPECT_NEAR(to_seconds(get_stage_time(times, RepairStage::kSources)), 6, 0.01);
  EXPECT_NEAR(to_seconds(get_stage_time(times, RepairStage::kOwnDrive)), 3, 0.01);
}

TEST(RepairClockTest, AGapIsDividedAmongTheOwnLinkTheCreditAndTheSource) {
  RepairClock clock;
  clock.record_fragment(10ms, 4ms, 1ms);
  clock.record_fragment(2ms, 5ms, 1ms);
  const RepairTimes times = clock.take_times({});
  EXPECT_EQ(times.own_link_time, 6ms);
  EXPECT_EQ(times.credit_time, 1ms);
  EXPECT_EQ(times.source_link_time, 5ms);
}

}  // namespace
}  // namespace dcfs
