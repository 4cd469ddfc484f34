#include <gtest/gtest.h>

#include "projection/model_cluster.h"

namespace dcfs::manager {
namespace {

using ClusterStatus = proto::GetClusterStatus;

constexpr uint64_t kStripesPerGroup = 3;

bool is_urgent(const proto::GroupTask& task) {
  return task.traffic_class() == static_cast<uint32_t>(TrafficClass::kUrgentRebuild);
}

class RebuildPlannerTest : public testing::Test {
 protected:
  RebuildPlannerTest() {
    cluster.store_stripes([](GroupId) { return kStripesPerGroup; });
  }

  void lose_server(ServerId id) {
    cluster.get_server(id).is_silent = true;
    cluster.run_for(10s);
  }
  proto::GroupTask get_first_task() const { return cluster.get_tasks().begin()->second.task; }
  const proto::GroupRecord& get_record(const proto::GroupTask& task) const {
    return *cluster.get_state().get_group(task.group_id()).record;
  }
  ServerId get_server_of(DriveId drive) const { return cluster.get_state().get_drive(drive).record->server_id(); }
  void expect_recovery() {
    cluster.set_finishes_tasks(true);
    cluster.run_for(1s);
    const auto status = cluster.get_status();
    EXPECT_EQ(status.health(), ClusterStatus::HEALTHY);
    EXPECT_FALSE(status.is_rebuild_active());
    EXPECT_EQ(status.stripe_count(), stripe_count);
    EXPECT_TRUE(cluster.get_tasks().empty());
  }

  ModelCluster cluster{{}};
  const uint64_t stripe_count = cluster.get_state().get_group_count() * kStripesPerGroup;
};

TEST_F(RebuildPlannerTest, RebuildsALostServerAndCountsItsStripes) {
  const uint64_t lost_count = cluster.count_memberships(3) * kStripesPerGroup;
  lose_server(3);
  const auto status = cluster.get_status();
  EXPECT_EQ(status.health(), ClusterStatus::DEGRADED);
  EXPECT_EQ(status.one_piece_lost_count(), lost_count);
  EXPECT_EQ(status.rebuild_remaining_bytes(), lost_count * kModelPieceSize);
  EXPECT_TRUE(status.is_rebuild_active());
  const proto::GroupTask task = get_first_task();
  EXPECT_EQ(task.sources_size(), 9);
  EXPECT_EQ(std::ranges::count_if(task.sources(), &proto::GroupTask::Source::is_spare), 1);
  EXPECT_EQ(task.required_inventory_count(), 8);

  expect_recovery();
  EXPECT_EQ(cluster.count_memberships(3), 0);
  EXPECT_EQ(cluster.get_status().rebuilt_bytes(), lost_count * kModelPieceSize);
  EXPECT_EQ(get_record(task).version(), task.group_version() + 1);
}

TEST_F(RebuildPlannerTest, RebuildsGroupsWithTwoLostMembersAtOnce) {
  cluster.get_server(3).is_silent = cluster.get_server(4).is_silent = true;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().health(), ClusterStatus::CRITICAL);
  EXPECT_EQ(cluster.get_status().two_pieces_lost_count(), cluster.get_tasks().size() * kStripesPerGroup);
  for (const auto& [group, sent] : cluster.get_tasks()) {
    EXPECT_TRUE(is_urgent(sent.task));
    EXPECT_EQ(sent.task.destinations_size(), 2);
  }
  cluster.set_finishes_tasks(true);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().health(), ClusterStatus::DEGRADED);
}

TEST_F(RebuildPlannerTest, SecondLossKeepsTheFirstDestinationUnderANewVersion) {
  lose_server(3);
  const proto::GroupTask first = get_first_task();
  cluster.get_server(get_server_of(first.sources(0).drive_id())).is_silent = true;
  cluster.run_for(2s);
  const proto::GroupTask second = cluster.get_tasks().at(first.group_id()).task;
  EXPECT_TRUE(is_urgent(second));
  EXPECT_EQ(second.group_version(), first.group_version() + 1);
  ASSERT_EQ(second.destinations_size(), 2);
  EXPECT_EQ(second.destinations(0).drive_id(), first.destinations(0).drive_id());

  cluster.report_result(cluster.make_result(first));
  EXPECT_EQ(get_record(first).version(), second.group_version());
}

TEST_F(RebuildPlannerTest, ReplacesALostDestination) {
  lose_server(3);
  const proto::GroupTask first = get_first_task();
  cluster.get_server(get_server_of(first.destinations(0).drive_id())).is_silent = true;
  cluster.run_for(2s);
  EXPECT_NE(cluster.get_tasks().at(first.group_id()).task.destinations(0).drive_id(), first.destinations(0).drive_id());
}

TEST_F(RebuildPlannerTest, ReturningServerCancelsTheUnfinishedRebuild) {
  const size_t membership_count = cluster.count_memberships(3);
  lose_server(3);
  cluster.report_result(cluster.make_result(get_first_task()));
  cluster.get_server(3).is_silent = false;
  cluster.run_for(500ms);
  expect_recovery();
  EXPECT_EQ(cluster.count_memberships(3), membership_count - 1);
}

TEST_F(RebuildPlannerTest, AResultThatTheMembersReturnDiscardsIsNotCountedAsRebuilt) {
  lose_server(3);
  const proto::GroupTaskResult result = cluster.make_result(get_first_task());
  ASSERT_TRUE(cluster.send_heartbeat(cluster.get_server(3).heartbeat).is_ok());
  cluster.report_result(result);
  EXPECT_EQ(cluster.get_status().rebuilt_bytes(), 0);
}

TEST_F(RebuildPlannerTest, NewLeaderAdoptsRunningTasks) {
  lose_server(3);
  const auto tasks = cluster.get_tasks();
  const uint64_t lost_count = cluster.get_status().one_piece_lost_count();
  cluster.fail_over(true);
  cluster.run_for(1s);
  ASSERT_EQ(cluster.get_tasks().size(), tasks.size());
  for (const auto& [group, sent] : tasks) EXPECT_EQ(cluster.get_tasks().at(group).task.task_id(), sent.task.task_id());
  EXPECT_EQ(cluster.get_status().one_piece_lost_count(), lost_count);
  expect_recovery();
}

TEST_F(RebuildPlannerTest, TheRemainingTimeExcludesUnavailableStripes) {
  for (const ServerId id : {4, 5}) cluster.get_server(id).is_silent = true;
  lose_server(3);
  while (cluster.get_tasks().size() > 1) {
    cluster.report_result(cluster.make_result(get_first_task()));
    cluster.run_for(100ms);
  }
  ASSERT_GT(cluster.get_status().unavailable_count(), 0);
  EXPECT_NEAR(cluster.get_status().rebuild_eta_seconds(), 0.15, 0.1);
}

// One member is lost, and its task has a result that is not reported yet.
class RestartDuringTaskTest : public RebuildPlannerTest {
 protected:
  RestartDuringTaskTest() {
    lose_server(3);
    task = get_first_task();
    result = cluster.make_result(task);
  }
  void TearDown() override { expect_recovery(); }

  bool is_swapped_after_restarts(const std::vector<DriveId>& drives) {
    for (const DriveId drive : drives) {
      cluster.restart_server(get_server_of(drive));
      EXPECT_TRUE(cluster.send_heartbeat(cluster.get_server(get_server_of(drive)).heartbeat).is_ok());
    }
    cluster.report_result(result);
    cluster.run_for(100ms);
    return get_record(task).drive_ids(task.destinations(0).slot()) != cluster.get_drive_id(3);
  }

  proto::GroupTask task;
  proto::GroupTaskResult result;
};

TEST_F(RestartDuringTaskTest, TheSwapIsRefusedIfTheDestinationRestarted) {
  EXPECT_FALSE(is_swapped_after_restarts({task.destinations(0).drive_id()}));
}

TEST_F(RestartDuringTaskTest, TheSwapIsAcceptedIfEightListedSourcesHaveNotRestarted) {
  EXPECT_TRUE(is_swapped_after_restarts({task.sources(0).drive_id()}));
}

TEST_F(RestartDuringTaskTest, TheSwapIsRefusedIfTwoSourcesRestarted) {
  EXPECT_FALSE(is_swapped_after_restarts({task.sources(0).drive_id(), task.sources(1).drive_id()}));
}

TEST_F(RestartDuringTaskTest, TheSwapIsRefusedIfOneOfOnlyEightListedSourcesRestarted) {
  result.mutable_inventoried_drive_ids()->RemoveLast();
  EXPECT_FALSE(is_swapped_after_restarts({task.sources(0).drive_id()}));
}

TEST_F(RestartDuringTaskTest, TheSwapIsRefusedIfASourceRestartedAndAStripeIsIncomplete) {
  result.set_unavailable_stripe_count(1);
  EXPECT_FALSE(is_swapped_after_restarts({task.sources(0).drive_id()}));
}

TEST_F(RebuildPlannerTest, RestartedDriveIsRedundantOnlyOnceReconciled) {
  cluster.restart_server(3);
  cluster.run_for(500ms);
  cluster.fail_over(true);
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.get_status().health(), ClusterStatus::DEGRADED);
  EXPECT_EQ(cluster.get_tasks().size(), cluster.count_memberships(3));
  const proto::GroupTask task = get_first_task();
  ASSERT_EQ(task.destinations_size(), 1);
  EXPECT_EQ(task.destinations(0).drive_id(), cluster.get_drive_id(3));
  EXPECT_EQ(std::ranges::count_if(task.sources(), &proto::GroupTask::Source::is_reconciled), 9);
  expect_recovery();
}

TEST_F(RebuildPlannerTest, WholeClusterRestartNeedsEveryInventory) {
  cluster.fail_over(true);
  for (ServerId id = 0; id < 24; ++id) cluster.restart_server(id);
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.get_status().health(), ClusterStatus::CRITICAL);
  EXPECT_EQ(get_first_task().destinations_size(), 10);
  EXPECT_EQ(get_first_task().required_inventory_count(), 10);
  expect_recovery();
}

TEST_F(RebuildPlannerTest, RetriesWithBackOffAndThenElsewhere) {
  lose_server(3);
  const proto::GroupTask first = get_first_task();
  proto::GroupTask task = first;
  for (const Duration delay : {100ms, 200ms, 400ms}) {
    EXPECT_EQ(task.destinations(0).drive_id(), first.destinations(0).drive_id());
    proto::GroupTaskResult result = cluster.make_result(task);
    result.set_failure("I/O error");
    cluster.report_result(result);
    cluster.run_for(delay - 100ms);
    EXPECT_FALSE(cluster.get_tasks().contains(first.group_id()));
    cluster.run_for(100ms);
    task = cluster.get_tasks().at(first.group_id()).task;
  }
  EXPECT_NE(task.destinations(0).drive_id(), first.destinations(0).drive_id());
}

TEST_F(RebuildPlannerTest, MovesTasksOffAStraggler) {
  cluster.get_server(7).finishes_tasks = false;
  lose_server(3);
  cluster.set_finishes_tasks(true);
  cluster.run_for(500ms);
  EXPECT_FALSE(cluster.get_tasks().empty());
  expect_recovery();
}

// The second loss replaces tasks of the straggler. At one of the delays, that happens in the update that moves them.
TEST(StragglerTest, ATaskIsNotMovedInTheUpdateThatReplacesIt) {
  for (Duration delay = 8500ms; delay < 9500ms; delay += 100ms) {
    ModelCluster cluster{{}};
    cluster.store_stripes([](GroupId) { return kStripesPerGroup; });
    cluster.set_finishes_tasks(true);
    cluster.get_server(7).finishes_tasks = false;
    cluster.get_server(3).is_silent = true;
    cluster.run_for(delay);
    cluster.get_server(4).is_silent = true;
    cluster.run_for(4s);
    cluster.get_server(7).finishes_tasks = true;
    cluster.run_for(10s);
    EXPECT_EQ(cluster.get_status().health(), ClusterStatus::HEALTHY);
  }
}

TEST_F(RebuildPlannerTest, RepairsDamagedPieces) {
  const DriveId drive = cluster.get_state().get_group(5).record->drive_ids(2);
  proto::SlotUsage usage;
  usage.set_group_id(5);
  usage.set_slot(2);
  usage.set_damaged_piece_count(1);
  cluster.report_usage(drive, usage);
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_status().one_piece_lost_count(), 1);
  EXPECT_EQ(cluster.get_tasks().at(5).task.destinations(0).drive_id(), drive);
  expect_recovery();
}

TEST_F(RebuildPlannerTest, KeepsAFormerMemberUntilItsStripesAreRecovered) {
  lose_server(3);
  const proto::GroupTask task = get_first_task();
  proto::GroupTaskResult result = cluster.make_result(task);
  result.set_unavailable_stripe_count(1);
  cluster.report_result(result);
  ASSERT_EQ(get_record(task).former_members_size(), 1);
  EXPECT_EQ(cluster.get_status().health(), ClusterStatus::UNAVAILABLE);
  EXPECT_EQ(cluster.get_status().unavailable_count(), 1);
  EXPECT_FALSE(cluster.get_tasks().contains(task.group_id()));

  cluster.restart_server(3);
  cluster.run_for(500ms);
  const proto::GroupTask retry = cluster.get_tasks().at(task.group_id()).task;
  EXPECT_EQ(retry.destinations_size(), 10);
  EXPECT_EQ(retry.sources(10).drive_id(), cluster.get_drive_id(3));
  expect_recovery();
  EXPECT_TRUE(get_record(task).former_members().empty());
}

TEST_F(RebuildPlannerTest, AGroupWithUndecidedStripesIsDegradedAndKeepsItsAbsentFormerMember) {
  lose_server(3);
  const proto::GroupTask task = get_first_task();
  proto::GroupTaskResult result = cluster.make_result(task);
  result.set_failure("shard 0 did not resolve the incomplete stripe 1");
  result.set_has_undecided_stripes(true);
  cluster.report_result(result);
  for (const auto tasks = cluster.get_tasks(); const auto& [group, entry] : tasks) cluster.finish_task(group);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status().health(), ClusterStatus::DEGRADED);

  expect_recovery();
  EXPECT_EQ(get_record(task).former_members_size(), 1);
  cluster.restart_server(3);
  expect_recovery();
  EXPECT_EQ(get_record(task).former_members_size(), 0);
}

TEST_F(RebuildPlannerTest, GroupWithThreeLostMembersWaitsForOneToReturn) {
  cluster.set_finishes_tasks(true);
  for (ServerId id = 0; id < 3; ++id) cluster.get_server(id).is_silent = true;
  cluster.run_for(15s);
  EXPECT_EQ(cluster.get_status().health(), ClusterStatus::UNAVAILABLE);
  EXPECT_EQ(cluster.get_status().unavailable_count(), cluster.count_memberships(0) * kStripesPerGroup);
  EXPECT_FALSE(cluster.get_status().is_rebuild_active());
  cluster.restart_server(0);
  expect_recovery();
}

TEST_F(RebuildPlannerTest, CountsShortStripesByTheirSlots) {
  cluster.store_stripes([](GroupId) { return 0; });
  const proto::GroupRecord& record = *cluster.get_state().get_group(1).record;
  for (uint32_t slot = 0; slot < 5; ++slot) {
    proto::SlotUsage usage;
    usage.set_group_id(1);
    usage.set_slot(slot);
    for (const auto& [mask, count] : {std::pair(0b00111U, 1), std::pair(0b01110U, 10), std::pair(0b11100U, 100)}) {
      if ((mask & get_slot_bit(slot)) == 0) continue;
      usage.add_classes()->set_slot_mask(mask);
      usage.mutable_classes()->rbegin()->set_piece_count(count);
    }
    cluster.report_usage(record.drive_ids(slot), usage);
  }
  for (const int slot : {0, 1}) cluster.get_server(get_server_of(record.drive_ids(slot))).is_silent = true;
  cluster.run_for(2s);
  const auto status = cluster.get_status();
  EXPECT_EQ(status.stripe_count(), 111);
  EXPECT_EQ(status.one_piece_lost_count(), 10);
  EXPECT_EQ(status.two_pieces_lost_count(), 1);
}

TEST(RandomFaultTest, KeepsDomainsDistinctAndReturnsToFullRedundancy) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const uint32_t server_count = 5 + seed % 12;
    ModelCluster cluster({.server_count = server_count, .drives_per_server = 1 + static_cast<uint32_t>(seed % 2)});
    const uint64_t stripe_count = cluster.get_state().get_group_count();
    cluster.store_stripes([](GroupId) { return 1; });
    for (int step = 0; step < 150; ++step) {
      const ServerId id = random() % server_count;
      ModelCluster::Server& server = cluster.get_server(id);
      switch (random() % 8) {
        case 0:
          server.is_silent = true;
          break;
        case 1:
          server.heartbeat.mutable_drives(0)->set_failure("I/O error");
          break;
        case 2:
          cluster.fail_over(random() % 2 == 0);
          break;
        case 3:
          cluster.set_finishes_tasks(random() % 2 == 0);
          break;
        case 4:
          cluster.restart_server(id);
          break;
        default:
          server.is_silent = false;
          server.heartbeat.mutable_drives(0)->clear_failure();
      }
      cluster.run_for(100ms * (random() % 40));
      for (const auto& [group, record] : cluster.get_state().get_map().get_groups().get_records()) {
        std::set<ServerId> servers;
        for (const DriveId drive : list_future_members(record, list_destinations(record))) {
          ASSERT_TRUE(servers.insert(cluster.get_state().get_drive(drive).record->server_id()).second);
        }
      }
    }
    for (ServerId id = 0; id < server_count; ++id) {
      cluster.get_server(id).is_silent = false;
      cluster.get_server(id).heartbeat.mutable_drives(0)->clear_failure();
    }
    cluster.set_finishes_tasks(true);
    cluster.run_for(3s);
    EXPECT_EQ(cluster.get_status().health(), ClusterStatus::HEALTHY);
    EXPECT_EQ(cluster.get_status().stripe_count(), stripe_count);
    EXPECT_LT(cluster.get_state().get_group_count(), 25 * stripe_count);
    cluster.run_for(20min);
    const uint64_t epoch = cluster.get_state().get_map().get_epoch();
    cluster.run_for(2min);
    EXPECT_EQ(cluster.get_state().get_map().get_epoch(), epoch);
    EXPECT_TRUE(cluster.get_tasks().empty());
    EXPECT_TRUE(cluster.get_status().accepts_writes());
  }
}

struct LoadCase {
  ModelCluster::Options options;
  uint64_t max_stripe_count;
};

class RebuildLoadTest : public testing::TestWithParam<LoadCase> {};

TEST_P(RebuildLoadTest, SpreadsGroupsOfUnevenSizeEvenly) {
  ModelCluster cluster(GetParam().options);
  const auto get_stripe_count = [&](GroupId group) {
    return 1 + std::minstd_rand(group * 7919)() / 64 % GetParam().max_stripe_count;
  };
  cluster.store_stripes(get_stripe_count);
  cluster.get_server(3).is_silent = true;
  cluster.run_for(10s);
  std::map<DriveId, double> loads;
  double total_load = 0;
  for (const auto& [group, sent] : cluster.get_tasks()) {
    loads[sent.task.destinations(0).drive_id()] += get_stripe_count(group);
    for (const auto& source : sent.task.sources())
      loads[source.drive_id()] += source.is_spare() ? 0 : get_stripe_count(group);
    total_load += 9 * get_stripe_count(group);
  }
  const ModelCluster::Options& options = GetParam().options;
  ASSERT_EQ(loads.size(), (options.server_count - 1) * options.drives_per_server);
  const double peak_load = std::ranges::max_element(loads, {}, [](const auto& entry) { return entry.second; })->second;
  const double imbalance = peak_load * loads.size() / total_load;
  fmt::print("{} x {}, 1 to {} stripes per group: {:.3f}\n", options.server_count, options.drives_per_server,
             GetParam().max_stripe_count, imbalance);
  EXPECT_LE(imbalance, 1.1);
}

INSTANTIATE_TEST_SUITE_P(Shapes, RebuildLoadTest,
                         testing::Values(LoadCase{{24, 1, 4 * kGiB}, 3}, LoadCase{{24, 1, 4096 * kGiB}, 4000},
                                         LoadCase{{128, 1, 4096 * kGiB}, 4000}, LoadCase{{24, 8, 4096 * kGiB}, 4000}));

class LinkLoadTest : public testing::TestWithParam<LoadCase> {};

// With few stripes the table makes the sources uneven, which the destinations must not copy to the other direction.
TEST_P(LinkLoadTest, NoServerReceivesMuchMoreThanItsShare) {
  const ModelCluster::Options& options = GetParam().options;
  ModelCluster cluster(options);
  const auto get_stripe_count = [&](GroupId group) { return 1 + std::mt19937(group)() % GetParam().max_stripe_count; };
  cluster.store_stripes(get_stripe_count);
  cluster.get_server(3).is_silent = true;
  cluster.run_for(10s);
  std::vector<double> received(options.server_count);
  std::vector<double> sent(options.server_count);
  double stripe_count = 0;
  for (const auto& [group, task] : cluster.get_tasks()) {
    stripe_count += get_stripe_count(group);
    received[task.worker] += get_stripe_count(group);
    for (const auto& source : task.task.sources()) {
      if (source.is_spare()) continue;
      sent[cluster.get_state().get_drive(source.drive_id()).record->server_id()] += get_stripe_count(group) / 8.0;
    }
  }
  const double share = stripe_count / (options.server_count - 1);
  double peak_total = 0;
  for (ServerId id = 0; id < options.server_count; ++id) peak_total = std::max(peak_total, 8 * sent[id] + received[id]);
  fmt::print("{} x {}, {} tasks: received {:.3f}, sent {:.3f}, drives {:.3f}\n", options.server_count,
             options.drives_per_server, cluster.get_tasks().size(), std::ranges::max(received) / share,
             std::ranges::max(sent) / share, peak_total / 9 / share);
  EXPECT_LE(std::ranges::max(received), std::ceil(1.1 * share));
}

INSTANTIATE_TEST_SUITE_P(Shapes, LinkLoadTest,
                         testing::Values(LoadCase{{60, 1, 4 * kGiB}, 5}, LoadCase{{240, 1, 4 * kGiB}, 5},
                                         LoadCase{{260, 1, kGiB}, 1}, LoadCase{{120, 24, 256 * kMiB}, 3}));

}  // namespace
}  // namespace dcfs::manager
