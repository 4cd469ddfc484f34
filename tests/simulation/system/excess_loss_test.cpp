#include "simulation/system/operations_fixture.h"

namespace dcfs {
namespace {

// Three servers of an 8+2 cluster are lost. Each file is one stripe of three pieces, so some lie entirely on them.
class ExcessLossTest : public testing::Test, public OperationsFixture {
 protected:
  static constexpr size_t kFileCount = 3000;

  ExcessLossTest() : OperationsFixture({.server_count = 15, .settings = {{"metadata.shards", "1"}}}) {
    write_files(kFileCount, 32 * kKiB);
    const ClusterStatus::Response status = get_status();
    victims.push_back(cluster.find_leader(kManagerRaftGroup));
    for (ServerId id = 0; victims.size() < 3; ++id) {
      if (std::ranges::count(status.replica_servers(), id) == 0) victims.push_back(id);
    }
  }

  bool wait_until_only_lost_stripes_remain() {
    return cluster.wait_for_status(
        [](const auto& status) {
          return status.one_piece_lost_count() + status.two_pieces_lost_count() == 0 && !status.is_rebuild_active();
        },
        1min);
  }

  std::vector<ServerId> victims;  // The manager's leader is one.
};

TEST_F(ExcessLossTest, CountsLostStripesRebuildsTheOthersAndIsHealthyOnceTheyAreDeleted) {
  for (const ServerId id : victims) cluster.wipe_server(id);
  run_for(4s);
  const ClusterStatus::Response status = get_status();
  EXPECT_EQ(status.health(), ClusterStatus::UNAVAILABLE);
  EXPECT_EQ(status.stripe_count(), kFileCount);

  ASSERT_TRUE(wait_until_only_lost_stripes_remain());
  const std::vector<size_t> lost_files = list_unreadable_files();
  ASSERT_FALSE(lost_files.empty());
  EXPECT_EQ(status.unavailable_count(), lost_files.size());
  EXPECT_EQ(get_status().unavailable_count(), lost_files.size());

  remove_files(lost_files);
  EXPECT_TRUE(cluster.wait_until_healthy(30s));
  EXPECT_EQ(get_status().stripe_count(), kFileCount - lost_files.size());
}

TEST_F(ExcessLossTest, RecoversHiddenStripesFromOneServerThatReturnsAfterTheSwap) {
  for (const ServerId id : victims) cluster.crash_server(id);
  run_for(15s);
  ASSERT_TRUE(wait_until_only_lost_stripes_remain());
  ASSERT_GT(get_status().unavailable_count(), 0);
  run_for(2min);
  cluster.start_server(victims[1]);
  ASSERT_TRUE(cluster.wait_until_healthy(30s));
  cluster.wipe_server(victims[1]);
  EXPECT_TRUE(list_unreadable_files().empty());
}

TEST_F(ExcessLossTest, ReleasesReplacedDrivesOnceNoStripeNeedsThem) {
  for (const ServerId id : victims) cluster.wipe_server(id);
  for (const ServerId id : victims) cluster.start_server(id);
  run_for(5s);
  ASSERT_TRUE(wait_until_only_lost_stripes_remain());
  remove_files(list_unreadable_files());
  ASSERT_TRUE(cluster.wait_until_healthy(30s));
  run_for(10s);
  for (const auto& [id, group] : cluster.get_administrator().cluster->get_map().get_groups().get_records()) {
    EXPECT_TRUE(group.former_members().empty()) << id;
  }
}

}  // namespace
}  // namespace dcfs
