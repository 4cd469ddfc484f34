#include "codec/stripe_layout.h"
#include "simulation/system/support/operations_fixture.h"
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

std::vector<ServerId> list_piece_servers(SimulatedCluster& cluster, TestClient& client, const std::string& name) {
  const InodeId inode = client.lookup(name)->inode_id();
  const proto::Stripe stripe = client.run([&](FileSystem& files) { return files.list_extents(inode); })->at(0).stripe();
  const StripeLayout layout = *parse_layout(stripe.layout());
  const ClusterMap& map = cluster.get_administrator().cluster->get_map();
  std::vector<ServerId> ids;
  for (uint32_t index = 0; index < layout.get_piece_count(); ++index) {
    const auto slot = static_cast<int>(layout.get_slot(stripe.id(), index));
    ids.push_back(map.find_server_of_drive(map.get_groups().find(stripe.group_id())->drive_ids(slot))->id());
  }
  return ids;
}

// Three servers of an 8+2 cluster are lost. Each file is one stripe of four pieces, and some have three on them.
class ExcessLossTest : public testing::Test, public OperationsFixture {
 protected:
  static constexpr size_t kFileCount = 3000;

  ExcessLossTest() : OperationsFixture({.server_count = 15, .settings = {{"metadata.shards", "1"}}}) {
    write_files(kFileCount, 32 * kKiB);
    const ClusterStatus::Response status = get_status();
    const ServerId leader = cluster.find_leader(kManagerRaftGroup);
    TestClient client(cluster);
    for (size_t index = 0; victims.size() < 3; ++index) {
      const std::vector<ServerId> servers = list_piece_servers(cluster, client, std::to_string(index));
      if (std::ranges::count(servers, leader) == 0) continue;
      victims = {leader};
      for (const ServerId id : servers) {
        if (victims.size() < 3 && std::ranges::count(status.replica_servers(), id) == 0) victims.push_back(id);
      }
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

  // Three silent servers may run a later generation, so the replaced stripes stay until one of them is removed.
  EXPECT_NE(get_status().deletion_suspension(), "");
  proto::SetServiceMode::Request request;
  request.set_server_id(victims.back());
  request.set_mode(proto::REMOVED);
  request.set_force(true);
  ASSERT_TRUE(call_manager<proto::SetServiceMode>(request).is_ok());
  run_for(30s);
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

// A file is one stripe of 2+2 pieces. Two of its servers are lost, and the other two leave and return in turn.
class LastPieceTest : public testing::Test, public OperationsFixture {
 protected:
  LastPieceTest() : OperationsFixture({.server_count = 16, .settings = {{"metadata.shards", "1"}}}) {}

  void SetUp() override {
    // The lost members are swapped out only if that saves other stripes of the group.
    constexpr size_t kShortFileCount = 1000;
    write_files(kShortFileCount, 8 * kKiB);
    TestClient client(cluster);
    const ClusterStatus::Response status = get_status();
    const auto has_replica = [&](ServerId id) { return std::ranges::count(status.replica_servers(), id) > 0; };
    for (size_t index = kShortFileCount; servers.empty(); ++index) {
      write_files(1, 32 * kKiB);
      servers = list_piece_servers(cluster, client, std::to_string(index));
      ASSERT_EQ(servers.size(), 4);
      if (std::ranges::count_if(servers, has_replica) <= 2) continue;
      servers.clear();
      remove_files({index});
    }
    for (size_t index = 0; index < 3; ++index) cluster.crash_server(servers[index]);
    run_for(30s);
    std::vector<size_t> lost_files = list_unreadable_files();
    std::erase_if(lost_files, [](size_t index) { return index >= kShortFileCount; });
    remove_files(lost_files);
    run_for(35s);
    ASSERT_EQ(get_status().unavailable_count(), 1);
  }

  void expect_lasting_unavailability() {
    run_for(1min);
    EXPECT_EQ(get_status().health(), ClusterStatus::UNAVAILABLE);
  }

  void expect_recovery() {
    EXPECT_TRUE(cluster.wait_until_healthy(1min));
    EXPECT_TRUE(list_unreadable_files().empty());
  }

  std::vector<ServerId> servers;
};

TEST_F(LastPieceTest, SurvivesTheReplacementOfItsServer) {
  cluster.crash_server(servers[3]);
  expect_lasting_unavailability();
  cluster.start_server(servers[3]);
  expect_lasting_unavailability();
  cluster.start_server(servers[2]);
  expect_recovery();
}

TEST_F(LastPieceTest, SurvivesTheFailureOfItsDrive) {
  cluster.get_server(servers[3]).drives[0]->set_failing(true);
  expect_lasting_unavailability();
  cluster.get_server(servers[3]).drives[0]->set_failing(false);
  expect_lasting_unavailability();
  cluster.start_server(servers[2]);
  expect_recovery();
}

TEST_F(LastPieceTest, StaysCountedAfterAPauseOfItsServer) {
  cluster.get_server(servers[3]).process->pause();
  run_for(6s);
  cluster.get_server(servers[3]).process->resume();
  expect_lasting_unavailability();
  cluster.start_server(servers[2]);
  expect_recovery();
}

TEST_F(LastPieceTest, SurvivesOnAFormerMemberThatLeavesAgain) {
  cluster.crash_server(servers[3]);
  expect_lasting_unavailability();
  cluster.start_server(servers[2]);
  expect_lasting_unavailability();
  cluster.crash_server(servers[2]);
  expect_lasting_unavailability();
  cluster.start_server(servers[2]);
  expect_lasting_unavailability();
  cluster.start_server(servers[3]);
  expect_recovery();
}

}  // namespace
}  // namespace dcfs
