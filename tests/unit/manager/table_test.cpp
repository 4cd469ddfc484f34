#include <gtest/gtest.h>

#include "projection/model_cluster.h"

namespace dcfs::manager {
namespace {

// Returns the number of writable groups of each width.
std::map<int, size_t> count_writable_groups(const ModelCluster& cluster) {
  std::map<int, size_t> counts;
  const ClusterMap& map = cluster.get_state().get_map();
  for (const auto& [id, record] : map.get_groups().get_records()) {
    if (map.is_group_writable(record)) ++counts[record.drive_ids_size()];
  }
  return counts;
}

TEST(TableTest, SmallClustersStayWritableWithTwoServersDown) {
  for (uint32_t server_count = 5; server_count <= 13; ++server_count) {
    SCOPED_TRACE(server_count);
    ModelCluster cluster({.server_count = server_count});
    const int width = std::min(10U, server_count - 2);
    EXPECT_EQ(count_writable_groups(cluster).begin()->first, width);
    cluster.get_server(0).is_silent = cluster.get_server(1).is_silent = true;
    cluster.run_for(2s);
    EXPECT_GE(count_writable_groups(cluster)[width], 16);
  }
}

TEST(TableTest, RetiresNarrowGroupsAfterAShortageOfDomains) {
  ModelCluster cluster({.server_count = 12});
  for (ServerId id = 0; id < 4; ++id) cluster.get_server(id).is_silent = true;
  cluster.run_for(3s);
  EXPECT_GE(count_writable_groups(cluster)[8], 16);
  const GroupId narrow_group = cluster.get_state().get_group_count();
  cluster.store_stripes([&](GroupId group) { return group == narrow_group ? 1 : 0; });

  cluster.set_finishes_tasks(true);
  for (ServerId id = 0; id < 4; ++id) cluster.get_server(id).is_silent = false;
  cluster.run_for(10s);
  EXPECT_EQ(count_writable_groups(cluster).begin()->first, 10);
  EXPECT_TRUE(cluster.get_state().get_group(narrow_group - 1).record->is_retired());
  EXPECT_TRUE(cluster.get_state().get_group(narrow_group).record->is_closed());
  EXPECT_FALSE(cluster.get_state().get_group(narrow_group).record->is_retired());
}

TEST(TableTest, SlotWithoutADestinationWaitsForAnAddedServer) {
  ModelCluster cluster({.server_count = 12});
  cluster.store_stripes([](GroupId) { return 1; });
  cluster.set_finishes_tasks(true);
  for (ServerId id = 0; id < 3; ++id) {
    EXPECT_EQ(cluster.get_status().health(), proto::GetClusterStatus::HEALTHY);
    cluster.get_server(id).is_silent = true;
    cluster.run_for(12s);
  }
  cluster.run_for(5s);  // The table of narrower groups is built.
  const uint64_t epoch = cluster.get_state().get_map().get_epoch();
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_state().get_map().get_epoch(), epoch);
  EXPECT_EQ(cluster.get_status().health(), proto::GetClusterStatus::DEGRADED);
  EXPECT_TRUE(cluster.get_status().accepts_writes());
  cluster.add_server();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().health(), proto::GetClusterStatus::HEALTHY);
}

TEST(TableTest, AddedServersTakeTheirShareWithFewMoves) {
  for (const uint32_t server_count : {13, 24, 96}) {
    SCOPED_TRACE(server_count);
    ModelCluster cluster({.server_count = 12, .drive_capacity = 4 * kGiB});
    cluster.store_stripes([](GroupId) { return 1; });
    cluster.set_finishes_tasks(true);
    const GroupId old_group_count = cluster.get_state().get_group_count();
    while (cluster.add_server() < server_count - 1) {
    }
    cluster.run_for(60s);

    std::map<DriveId, double> piece_counts;
    uint64_t move_count = 0;
    for (GroupId id = 1; id <= old_group_count; ++id) {
      const proto::GroupRecord& record = *cluster.get_state().get_group(id).record;
      for (const DriveId drive : record.drive_ids()) ++piece_counts[drive];
      move_count += record.version() - 1;
    }
    const double share = 10.0 * old_group_count / server_count;
    ASSERT_EQ(piece_counts.size(), server_count);
    for (const auto& [drive, count] : piece_counts) EXPECT_NEAR(count, share, 0.05 * share);
    EXPECT_LE(move_count, 1.05 * share * (server_count - 12));
    EXPECT_GE(cluster.get_state().get_group_count(), 90 * server_count);
    EXPECT_EQ(cluster.get_status().rebuilt_bytes(), 0);
  }
}

TEST(TableTest, ADriveThatIsAddedDuringAnOutageTakesItsShareUnlessItsServerFlaps) {
  ModelCluster cluster({.server_count = 14, .drive_capacity = 4 * kGiB});
  cluster.store_stripes([](GroupId) { return 1; });
  cluster.set_finishes_tasks(true);
  const auto add_drive_and_count_groups = [&](uint32_t index) {
    cluster.get_server(3).is_silent = true;
    cluster.run_for(3s);
    proto::DriveReport& drive = *cluster.get_server(3).heartbeat.add_drives();
    drive.set_index(index);
    drive.set_format_id(1000 + index);
    drive.set_capacity_bytes(4 * kGiB);
    cluster.restart_server(3);
    cluster.run_for(20s);
    const auto& groups = cluster.get_state().get_drive(cluster.get_drive_id(3, index)).groups;
    return std::ranges::count_if(groups, [&](GroupId group) { return cluster.get_stripe_count(group) > 0; });
  };
  EXPECT_GT(add_drive_and_count_groups(1), cluster.get_state().get_group_count() / 4);
  EXPECT_EQ(add_drive_and_count_groups(2), 0);
}

TEST(TableTest, RackLossIsRebuiltInOtherRacks) {
  ModelCluster cluster({.server_count = 36, .rack_count = 12});
  cluster.store_stripes([](GroupId) { return 1; });
  cluster.set_finishes_tasks(true);
  for (const ServerId id : {0, 12, 24}) cluster.get_server(id).is_silent = true;
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_status().health(), proto::GetClusterStatus::DEGRADED);
  cluster.run_for(8s);
  EXPECT_EQ(cluster.get_status().health(), proto::GetClusterStatus::HEALTHY);
  for (const auto& [id, record] : cluster.get_state().get_map().get_groups().get_records()) {
    std::set<uint32_t> racks;
    for (const DriveId drive : record.drive_ids())
      racks.insert(cluster.get_state().get_drive(drive).server->record->rack());
    ASSERT_EQ(racks.size(), record.drive_ids_size());
  }
}

TEST(SpaceCreditTest, GrantsTheFreeSpaceOnceAndLetsCreditLapse) {
  ModelCluster cluster({.server_count = 12});
  const uint64_t raw_bytes = cluster.get_status().raw_bytes();
  const auto first = cluster.acquire_credit(1, 0, raw_bytes);
  EXPECT_GT(first->granted_bytes() * 0.8, raw_bytes * 0.6);
  EXPECT_LT(first->granted_bytes(), raw_bytes * 10 / 12);

  const auto second = cluster.acquire_credit(2, 0, kMiB, /*needed_bytes=*/kMiB);
  EXPECT_EQ(second->granted_bytes(), 0);
  EXPECT_FALSE(cluster.get_status().is_full());
  cluster.run_for(4s);
  EXPECT_EQ(cluster.acquire_credit(2, 0, kMiB)->granted_bytes(), kMiB);
}

TEST(SpaceCreditTest, ANewLeaderDoesNotGrantOutstandingCreditAgain) {
  ModelCluster cluster({.server_count = 12});
  const uint64_t raw_bytes = cluster.get_status().raw_bytes();
  const uint64_t held_bytes = cluster.acquire_credit(1, 0, raw_bytes)->granted_bytes();
  cluster.fail_over();
  cluster.run_for(600ms);
  EXPECT_LE(cluster.acquire_credit(2, 0, raw_bytes)->granted_bytes(), 0.03 * raw_bytes);
  ASSERT_TRUE(cluster.acquire_credit(1, held_bytes, 0).is_ok());
  cluster.run_for(1s);
  EXPECT_EQ(cluster.acquire_credit(3, 0, raw_bytes)->granted_bytes(), 0);
}

TEST(SpaceCreditTest, RebuiltBytesAreNotGrantedBeforeHeartbeatsShowThem) {
  ModelCluster cluster({.server_count = 12});
  cluster.store_stripes([](GroupId) { return 1; });
  const uint64_t raw_bytes = cluster.get_status().raw_bytes();
  cluster.get_server(0).is_silent = true;
  cluster.run_for(12s);
  const uint64_t free_bytes = cluster.acquire_credit(1, 0, raw_bytes)->granted_bytes();
  ASSERT_TRUE(cluster.acquire_credit(1, 0, 0).is_ok());
  cluster.set_finishes_tasks(true);
  cluster.run_for(500ms);
  ASSERT_EQ(cluster.get_status().health(), proto::GetClusterStatus::HEALTHY);
  EXPECT_LE(cluster.acquire_credit(1, 0, raw_bytes)->granted_bytes(), free_bytes + kMiB);
}

// Buffered writes have their credit already, and need a whole stripe's worth of failure domains.
TEST(SpaceCreditTest, EnoughDrivesForOneStripeAcceptWritesHoweverUnevenTheFill) {
  ModelCluster cluster({.server_count = 6});
  for (ServerId id = 0; id < 6; ++id)
    cluster.get_server(id).heartbeat.mutable_drives(0)->set_used_bytes(id == 0 ? 0 : (140 + 20 * id) * kMiB);
  cluster.run_for(2s);
  for (ServerId id = 0; id < 6; ++id) {
    EXPECT_EQ(cluster.get_state().get_drive(cluster.get_drive_id(id)).record->accepts_writes(), id < 4) << id;
  }
  EXPECT_EQ(cluster.acquire_credit(1, 0, kMiB)->granted_bytes(), 0);
}

TEST(SpaceCreditTest, FullClusterRefusesWritesAndStillRebuilds) {
  ModelCluster cluster({.server_count = 12});
  cluster.store_stripes([](GroupId) { return 3; });
  for (ServerId id = 0; id < 12; ++id) cluster.get_server(id).heartbeat.mutable_drives(0)->set_used_bytes(200 * kMiB);
  cluster.run_for(1s);
  const auto response = cluster.acquire_credit(1, 0, kMiB, /*needed_bytes=*/kMiB);
  EXPECT_EQ(response->granted_bytes(), 0);
  EXPECT_TRUE(cluster.get_status().is_full());
  EXPECT_FALSE(cluster.get_status().accepts_writes());

  cluster.set_finishes_tasks(true);
  cluster.get_server(0).is_silent = cluster.get_server(1).is_silent = true;
  cluster.run_for(12s);
  EXPECT_EQ(cluster.get_status().health(), proto::GetClusterStatus::HEALTHY);
}

}  // namespace
}  // namespace dcfs::manager
