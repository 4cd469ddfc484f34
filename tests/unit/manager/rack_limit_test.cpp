#include <gtest/gtest.h>

#include <random>

#include "cluster/map/racks.h"
#include "cluster/recovery/witness_set.h"
#include "projection/model_cluster.h"

namespace dcfs::manager {
namespace {

ModelCluster::Options make_options(uint32_t server_count, uint32_t rack_count, uint32_t limit = 2) {
  return {.server_count = server_count,
          .placement_rack_count = rack_count,
          .settings = {{"cluster.feature_level", "4"},
                       {"layout.parity_pieces", "3"},
                       {"layout.max_pieces_per_rack", std::to_string(limit)},
                       {"rebuild.rack_grace_period", "60s"}}};
}

int get_max_members_per_rack(const ModelCluster& cluster) {
  const ClusterMap& map = cluster.get_state().get_map();
  int max_count = 0;
  for (const auto& [id, group] : map.get_groups().get_records()) {
    std::map<uint32_t, int> counts;
    for (const DriveId drive : group.drive_ids())
      max_count = std::max(max_count, ++counts[map.find_server_of_drive(drive)->placement_rack()]);
  }
  return max_count;
}

void set_rack_silent(ModelCluster& cluster, uint32_t rack, bool is_silent) {
  for (const auto& [id, server] : cluster.get_state().get_servers()) {
    if (server.record->placement_rack() == rack) cluster.get_server(id).is_silent = is_silent;
  }
}

void move_server(ModelCluster& cluster, ServerId id, uint32_t rack) {
  cluster.get_server(id).heartbeat.mutable_server()->set_placement_rack(rack);
  cluster.restart_server(id);
}

void store_one_stripe_per_group(ModelCluster& cluster) {
  cluster.store_stripes([](GroupId /*group*/) { return 1; });
  cluster.set_finishes_tasks(true);
}

TEST(RackLimitTest, TheCodeAndTheCapacityFollowFromTheNumberOfRacks) {
  const std::initializer_list<std::tuple<uint32_t, uint32_t, uint32_t, double>> cases{
      {3, 3, 3, 0.310}, {4, 3, 6, 0.465}, {5, 3, 8, 0.541}, {4, 2, 3, 0.349}, {5, 2, 5, 0.465},
      {6, 2, 7, 0.542}, {7, 2, 8, 0.580}, {8, 2, 8, 0.592}, {12, 2, 8, 0.620}};
  for (const auto& [rack_count, limit, data_count, usable_fraction] : cases) {
    SCOPED_TRACE(fmt::format("{} racks, limit {}", rack_count, limit));
    ModelCluster cluster(make_options(4 * rack_count, rack_count, limit));
    const auto status = cluster.get_status();
    EXPECT_EQ(status.current_code().data_count(), data_count);
    EXPECT_NEAR(1.0 * status.usable_bytes() / status.raw_bytes(), usable_fraction, 0.001);
    EXPECT_EQ(get_max_members_per_rack(cluster), limit);
    EXPECT_EQ(status.loss_tolerance().domain_count(), 3);
    EXPECT_TRUE(status.loss_tolerance().has_server_count_with_rack());
    EXPECT_EQ(status.loss_tolerance().server_count_with_rack(), 3 - limit);
  }
}

TEST(RackLimitTest, NoGroupExceedsTheLimitDuringRandomGrowthAndLosses) {
  ModelCluster cluster(make_options(32, 8));
  store_one_stripe_per_group(cluster);
  std::mt19937_64 random(cluster.get_state().get_group_count());
  for (int step = 0; step < 10; ++step) {
    if (step == 5) set_rack_silent(cluster, 3, true);
    if (random() % 2 == 0) cluster.add_server();
    if (random() % 2 == 0) cluster.get_server(random() % 32).is_silent = true;
    for (int count = 0; count < 20; ++count) {
      cluster.run_for(2s);
      ASSERT_EQ(get_max_members_per_rack(cluster), 2) << step;
    }
  }
  EXPECT_EQ(cluster.get_status().health(), proto::GetClusterStatus::HEALTHY);
}

TEST(RackLimitTest, ARebuildExceedsTheLimitOnlyUntilARackReturns) {
  ModelCluster cluster(make_options(28, 7));
  store_one_stripe_per_group(cluster);
  for (const uint32_t rack : {0, 1}) {
    EXPECT_EQ(get_max_members_per_rack(cluster), 2);
    set_rack_silent(cluster, rack, true);
    cluster.run_for(90s);
    EXPECT_EQ(cluster.get_status().health(), proto::GetClusterStatus::HEALTHY);
  }
  EXPECT_EQ(get_max_members_per_rack(cluster), 3);
  EXPECT_GT(cluster.get_status().loss_tolerance().misplaced_group_count(), 0);
  EXPECT_EQ(cluster.get_status().loss_tolerance().server_count_with_rack(), 0);
  set_rack_silent(cluster, 0, false);
  cluster.run_for(60s);
  EXPECT_EQ(get_max_members_per_rack(cluster), 2);
  EXPECT_EQ(cluster.get_status().loss_tolerance().server_count_with_rack(), 1);
}

// Six servers would otherwise be a mass failure, which has a grace period of 10 minutes.
TEST(RackLimitTest, ARackIsOutAfterItsOwnGracePeriodEvenWithANewLeader) {
  ModelCluster cluster(make_options(48, 8));
  store_one_stripe_per_group(cluster);
  const uint64_t usable_bytes = cluster.get_status().usable_bytes();
  set_rack_silent(cluster, 0, true);
  cluster.get_server(1).is_silent = true;
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_server_state(1), proto::OUT);
  cluster.fail_over();
  cluster.get_server(1).is_silent = false;
  cluster.run_for(25s);
  EXPECT_EQ(cluster.get_server_state(0), proto::DOWN);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_server_state(0), proto::OUT);
  EXPECT_EQ(cluster.get_status().health(), proto::GetClusterStatus::HEALTHY);
  EXPECT_EQ(cluster.get_status().usable_bytes(), usable_bytes);
}

TEST(RackLimitTest, AServerThatDoesNotReturnWithItsRackGetsOneGracePeriod) {
  for (const bool has_new_leader : {false, true}) {
    SCOPED_TRACE(has_new_leader);
    ModelCluster cluster(make_options(24, 8));
    set_rack_silent(cluster, 0, true);
    cluster.run_for(30s);
    for (const ServerId id : {8, 16}) cluster.get_server(id).is_silent = false;
    cluster.run_for(4s);
    if (has_new_leader) cluster.fail_over();
    cluster.run_for(4s);
    EXPECT_EQ(cluster.get_server_state(0), proto::DOWN);
    cluster.run_for(4s);
    EXPECT_EQ(cluster.get_server_state(0), proto::OUT);
  }
}

TEST(RackLimitTest, AServerWithoutARackVoidsThePromiseForRacks) {
  ModelCluster cluster(make_options(24, 8));
  cluster.get_server(cluster.add_server()).heartbeat.mutable_server()->clear_placement_rack();
  cluster.run_for(2s);
  EXPECT_FALSE(cluster.get_status().loss_tolerance().has_server_count_with_rack());
}

TEST(RackLimitTest, ARackWithMostServersHasNoMajorityOfTheWitnessesAndNoExtraCapacity) {
  ModelCluster cluster(make_options(12, 4));
  const uint64_t usable_bytes = cluster.get_status().usable_bytes();
  for (int count = 0; count < 12; ++count) move_server(cluster, cluster.add_server(), 0);
  cluster.run_for(2s);
  proto::WitnessSet set;
  *set.mutable_witnesses() = select_witnesses(cluster.get_state().get_map());
  EXPECT_TRUE(is_quorum(set, {2, 3, 5, 6, 7, 9, 10, 11}));
  EXPECT_EQ(cluster.get_status().usable_bytes(), usable_bytes);
}

TEST(RackLimitTest, SettingsThatCannotProtectARackAreRefused) {
  const ModelCluster cluster(make_options(12, 3, 3));
  const auto get_error = [&](uint64_t limit, uint64_t level) {
    const ClusterSettings settings{.parity_piece_count = 3, .max_pieces_per_rack = limit, .feature_level = level};
    return std::string(
        check_rack_settings(settings, cluster.get_state().get_map().get_servers().get_records()).get_message());
  };
  EXPECT_EQ(get_error(3, 4), "");
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "too few racks", get_error(2, 4));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "exceeds layout.parity_pieces (3)", get_error(4, 4));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "requires feature level 4", get_error(3, 3));
}

}  // namespace
}  // namespace dcfs::manager
