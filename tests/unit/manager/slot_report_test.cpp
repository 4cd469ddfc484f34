#include <gtest/gtest.h>

#include "projection/model_cluster.h"

namespace dcfs::manager {
namespace {

using ClusterStatus = proto::GetClusterStatus;

class SlotReportTest : public testing::Test {
 protected:
  SlotReportTest() {
    cluster.store_stripes([](GroupId) { return 16; });
  }

  void set_sends_slot_reports(bool sends_reports) {
    for (ServerId id = 0; id < 24; ++id) cluster.get_server(id).sends_slot_reports = sends_reports;
  }

  // Loses a server, lets all workers but one finish, and has that one report its tasks as started.
  std::map<GroupId, ModelCluster::SentTask> start_slow_tasks(ServerId worker, uint64_t completed_stripe_count = 0) {
    cluster.get_server(worker).finishes_tasks = false;
    cluster.get_server(3).is_silent = true;
    cluster.run_for(10s);
    for (const auto& [group, sent] : cluster.get_tasks()) {
      if (sent.worker != worker) continue;
      proto::TaskProgress& progress = *cluster.get_server(worker).heartbeat.add_started_tasks();
      progress.set_group_id(group);
      progress.set_task_id(sent.task.task_id());
      progress.set_stripe_count(16);
      progress.set_completed_stripe_count(completed_stripe_count);
    }
    cluster.run_for(4s);
    cluster.set_finishes_tasks(true);
    cluster.run_for(200ms);
    return cluster.get_tasks();
  }

  ModelCluster cluster{{}};
};

TEST_F(SlotReportTest, UnreportedSlotsCountAsFullAndDoNotDelayUrgentTasks) {
  set_sends_slot_reports(false);
  cluster.fail_over();
  cluster.get_server(3).is_silent = cluster.get_server(4).is_silent = true;
  cluster.run_for(2100ms);
  EXPECT_TRUE(cluster.get_status().is_counting_stripes());
  EXPECT_EQ(cluster.get_status().health(), ClusterStatus::CRITICAL);
  ASSERT_FALSE(cluster.get_tasks().empty());

  set_sends_slot_reports(true);
  cluster.run_for(500ms);
  EXPECT_FALSE(cluster.get_status().is_counting_stripes());
  EXPECT_EQ(cluster.get_status().two_pieces_lost_count(), 16 * cluster.get_tasks().size());
}

TEST_F(SlotReportTest, ThreeLostMembersAreNotReplacedBecauseTheirGroupLooksEmpty) {
  set_sends_slot_reports(false);
  cluster.fail_over();
  for (ServerId id = 0; id < 3; ++id) cluster.get_server(id).is_silent = true;
  cluster.run_for(15s);
  ASSERT_FALSE(cluster.get_tasks().empty());
  for (const auto& [group, sent] : cluster.get_tasks()) EXPECT_LE(sent.task.destinations_size(), 2);
}

TEST_F(SlotReportTest, ATaskThatProgressesAtHalfTheMeanRateIsNotRestarted) {
  start_slow_tasks(7, /*completed_stripe_count=*/8);
  auto& tasks = *cluster.get_server(7).heartbeat.mutable_started_tasks();
  ASSERT_FALSE(tasks.empty());
  for (uint64_t count = 9; count < 16; ++count) {
    for (auto& progress : tasks) progress.set_completed_stripe_count(count);
    cluster.run_for(500ms);
  }
  for (const auto& progress : tasks)
    EXPECT_EQ(cluster.get_state().get_group(progress.group_id()).state.task_epoch(), progress.task_id());
}

TEST_F(SlotReportTest, AStalledTaskIsRestartedElsewhere) {
  ASSERT_FALSE(start_slow_tasks(7).empty());
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_status().health(), ClusterStatus::HEALTHY);
}

}  // namespace
}  // namespace dcfs::manager
