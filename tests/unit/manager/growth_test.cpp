#include <gtest/gtest.h>

#include <numeric>

#include "projection/model_cluster.h"

namespace dcfs::manager {
namespace {

constexpr uint64_t kDriveCapacity = 4096 * kGiB;

class GrowthTest : public testing::Test {
 protected:
  explicit GrowthTest(uint32_t server_count = 12)
      : cluster({.server_count = server_count, .drive_capacity = kDriveCapacity}) {
    cluster.set_finishes_tasks(true);
  }

  // Adds 500 to 1,500 stripes to each open group.
  void write_stripes() {
    cluster.store_stripes([&](GroupId group) {
      const bool is_open = !cluster.get_state().get_group(group).record->is_closed();
      return cluster.get_stripe_count(group) + (is_open ? 500 + random_() % 1000 : 0);
    });
  }

  void run_until_balanced() {
    do {
      cluster.run_for(4s);
    } while (cluster.get_status().is_rebalancing());
  }

  // Returns the pieces of each drive that is up, over its capacity in units of kDriveCapacity.
  std::vector<double> list_fills() const {
    std::vector<double> fills;
    for (DriveId id = 1; id <= cluster.get_state().get_drive_count(); ++id) {
      const ManagerState::Drive& drive = cluster.get_state().get_drive(id);
      if (!drive.is_up()) continue;
      double piece_count = 0;
      for (const GroupId group : drive.groups) piece_count += cluster.get_stripe_count(group);
      fills.push_back(piece_count * kDriveCapacity / drive.record->capacity_bytes());
    }
    return fills;
  }

  void expect_even_fill(double tolerance) const {
    const std::vector<double> fills = list_fills();
    const double mean = std::accumulate(fills.begin(), fills.end(), 0.0) / fills.size();
    const auto [least, most] = std::ranges::minmax(fills);
    fmt::print("fill: {:.3f} to {:.3f} of the mean\n", least / mean, most / mean);
    EXPECT_GE(least / mean, 1 - tolerance);
    EXPECT_LE(most / mean, 1 + tolerance);
  }

  // Returns the pieces that have moved so far. Each task that ended has moved one slot.
  double count_moved_pieces() const {
    double piece_count = 0;
    for (const auto& [id, record] : cluster.get_state().get_map().get_groups().get_records()) {
      piece_count += (record.version() - 1) * cluster.get_stripe_count(id);
    }
    return piece_count;
  }

  // The fractions are what a task reads of each source that is not a spare, and of each spare.
  double get_planned_imbalance(double source_fraction, double spare_fraction) const {
    std::map<DriveId, double> loads;
    for (const auto& [group, sent] : cluster.get_tasks()) {
      loads[sent.task.destinations(0).drive_id()] += cluster.get_stripe_count(group);
      for (const auto& source : sent.task.sources()) {
        loads[source.drive_id()] +=
            (source.is_spare() ? spare_fraction : source_fraction) * cluster.get_stripe_count(group);
      }
    }
    double total_load = 0;
    double peak_load = 0;
    for (const auto& [drive, load] : loads) {
      total_load += load;
      peak_load = std::max(peak_load, load);
    }
    return peak_load * list_fills().size() / total_load;
  }

  // Plans the rebuild of `server`, lets it return, and returns the busiest survivor's load over the mean.
  double measure_rebuild_imbalance(ServerId server) {
    cluster.set_finishes_tasks(false);
    cluster.get_server(server).is_silent = true;
    cluster.run_for(10500ms);
    const double reed_solomon_imbalance = get_planned_imbalance(1, 0);
    const double clay_imbalance = get_planned_imbalance(0.5, 0.5);
    cluster.get_server(server).is_silent = false;
    cluster.run_for(500ms);
    cluster.set_finishes_tasks(true);
    cluster.run_for(500ms);
    fmt::print("loss of server {}: imbalance {:.3f}, with Clay {:.3f}\n", server, reed_solomon_imbalance,
               clay_imbalance);
    return std::max(reed_solomon_imbalance, clay_imbalance);
  }

  ModelCluster cluster;

 private:
  std::mt19937_64 random_{1};
};

TEST_F(GrowthTest, GrowingEightfoldAtOnceMovesLittleAndKeepsRebuildsBalanced) {
  write_stripes();
  const std::vector<double> fills = list_fills();
  const double minimum = std::accumulate(fills.begin(), fills.end(), 0.0) * (96 - 12) / 96;
  while (cluster.add_server() < 95) {
  }
  run_until_balanced();
  fmt::print("moved {:.3f} of the minimum\n", count_moved_pieces() / minimum);
  EXPECT_LE(count_moved_pieces(), 1.2 * minimum);
  expect_even_fill(0.05);
  for (const ServerId id : {0, 5, 11, 12, 50, 95}) EXPECT_LE(measure_rebuild_imbalance(id), 1.3);
}

TEST_F(GrowthTest, GrowingInStepsWithWritesBetweenKeepsRebuildsBalanced) {
  for (const ServerId server_count : {13, 24, 48, 96}) {
    write_stripes();
    while (cluster.add_server() < server_count - 1) {
    }
    run_until_balanced();
    expect_even_fill(0.05);
  }
  for (const ServerId id : {0, 5, 12, 20, 30, 95}) EXPECT_LE(measure_rebuild_imbalance(id), 1.3);
}

TEST_F(GrowthTest, MixedDriveSizesFillEvenly) {
  write_stripes();
  for (int count = 0; count < 12; ++count) cluster.add_server(count % 2 == 0 ? kDriveCapacity / 4 : 2 * kDriveCapacity);
  run_until_balanced();
  expect_even_fill(0.05);
  for (int count = 0; count < 5; ++count) write_stripes();
  expect_even_fill(0.1);
}

TEST_F(GrowthTest, EvensOutBytesThatEqualMembershipsHide) {
  const std::vector<GroupId> groups = cluster.get_state().get_drive(1).groups;
  cluster.store_stripes([&](GroupId group) { return std::ranges::binary_search(groups, group) ? 1000 : 10; });
  cluster.run_for(30s);
  run_until_balanced();
  expect_even_fill(0.05);
  const uint64_t epoch = cluster.get_state().get_map().get_epoch();
  cluster.run_for(2min);
  EXPECT_EQ(cluster.get_state().get_map().get_epoch(), epoch);
}

TEST_F(GrowthTest, UnevenFillStartsNoMoveWhileTheDataGrowsRapidly) {
  cluster.run_for(5s);  // The first check, for which all drives are new.
  const std::vector<GroupId> groups = cluster.get_state().get_drive(1).groups;
  const uint64_t epoch = cluster.get_state().get_map().get_epoch();
  for (uint64_t round = 1; round <= 8; ++round) {
    cluster.store_stripes(
        [&](GroupId group) { return round * (std::ranges::binary_search(groups, group) ? 100 : 10); });
    cluster.run_for(15s);
  }
  EXPECT_EQ(cluster.get_state().get_map().get_epoch(), epoch);
  cluster.run_for(2min);
  EXPECT_GT(cluster.get_state().get_map().get_epoch(), epoch);
}

TEST_F(GrowthTest, ClosesAGroupAtTwiceItsShareOfAFullCluster) {
  cluster.store_stripes([](GroupId group) { return group == 7 ? 8400 : 4000; });
  cluster.run_for(6s);
  EXPECT_TRUE(cluster.get_state().get_group(7).record->is_closed());
  EXPECT_FALSE(cluster.get_state().get_group(8).record->is_closed());
}

class ReplacementTest : public GrowthTest {
 protected:
  ReplacementTest() : GrowthTest(48) {}
};

TEST_F(ReplacementTest, FiftyLossesAndReplacementsKeepRebuildsBalanced) {
  write_stripes();
  const GroupId group_count = cluster.get_state().get_group_count();
  std::mt19937_64 random(2);
  std::vector<ServerId> servers(48);
  std::iota(servers.begin(), servers.end(), 0);
  for (int cycle = 0; cycle < 50; ++cycle) {
    ServerId& server = servers[random() % servers.size()];
    cluster.get_server(server).is_silent = true;
    cluster.run_for(11s);
    server = cluster.add_server();
    run_until_balanced();
  }
  expect_even_fill(0.1);
  EXPECT_EQ(cluster.get_state().get_group_count(), group_count);
  for (size_t index = 0; index < servers.size(); index += 8) EXPECT_LE(measure_rebuild_imbalance(servers[index]), 1.3);
}

TEST(TableGrowthTest, RecurringOutagesLeaveABoundedNumberOfOpenGroups) {
  ModelCluster cluster({.server_count = 12, .settings = {{"rebuild.grace_period", "1h"}}});
  const GroupId target_count = cluster.get_state().get_group_count();
  GroupId first_pass_count = 0;
  for (int pass = 0; pass < 2; ++pass) {
    first_pass_count = cluster.get_state().get_group_count();
    for (ServerId id = 0; id < 12; ++id) {
      cluster.get_server(id).is_silent = cluster.get_server((id + 1) % 12).is_silent = true;
      cluster.run_for(3s);
      cluster.store_stripes([](GroupId) { return 1; });
      cluster.get_server(id).is_silent = cluster.get_server((id + 1) % 12).is_silent = false;
      cluster.run_for(7s);
    }
  }
  const auto& groups = cluster.get_state().get_map().get_groups().get_records();
  EXPECT_LE(std::ranges::count_if(groups, [](const auto& entry) { return !entry.second.is_closed(); }),
            1.25 * target_count);
  fmt::print("{} groups, {} after one pass, {} after two\n", target_count, first_pass_count, groups.size());
  EXPECT_LE(groups.size(), 1.1 * first_pass_count);
}

}  // namespace
}  // namespace dcfs::manager
