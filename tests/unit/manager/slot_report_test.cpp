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
  std::map<GroupId, ModelCluster::SentTask> start_slow_tasks(ServerId worker) {
    cluster.get_server(worker).finishes_tasks = false;
    cluster.get_server(3).is_silent = true;
    cluster.run_for(10s);
    for (const auto& [group, sent] : cluster.get_tasks()) {
      if (sent.worker != worker) continue;
      proto::TaskProgress& progress = *cluster.get_server(worker).heartbeat.add_started_tasks();
      progress.set_group_id(group);
      progress.set_task_id(sent.task.task_id());
      progress.set_stripe_count(16);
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

// The other workers end after 8 s, and this one after 14 s.
TEST_F(SlotReportTest, ATaskIsNotRestartedIfRepeatingItsStripesCostsMore) {
  cluster.get_server(7).finishes_tasks = false;
  cluster.get_server(3).is_silent = true;
  while (cluster.get_tasks().empty()) cluster.run_for(100ms);
  const auto tasks = cluster.get_tasks();
  for (uint64_t step = 0; step < 28; ++step) {
    for (ServerId id = 0; id < 24; ++id) cluster.get_server(id).heartbeat.clear_started_tasks();
    for (const auto& [group, sent] : tasks) {
      proto::TaskProgress& progress = *cluster.get_server(sent.worker).heartbeat.add_started_tasks();
      progress.set_group_id(group);
      progress.set_task_id(sent.task.task_id());
      progress.set_stripe_count(16);
      progress.set_completed_stripe_count(sent.worker == 7 ? divide_round_up(step * 16, 28) : step);
    }
    cluster.set_finishes_tasks(step >= 16);
    cluster.run_for(500ms);
  }
  EXPECT_FALSE(cluster.get_tasks().empty());
  for (const auto& [group, sent] : tasks)
    EXPECT_EQ(cluster.get_state().get_group(group).state.task_epoch(), sent.task.task_id());
}

TEST_F(SlotReportTest, AStalledTaskIsRestartedElsewhere) {
  ASSERT_FALSE(start_slow_tasks(7).empty());
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_status().health(), ClusterStatus::HEALTHY);
}

}  // namespace
}  // namespace dcfs::manager
