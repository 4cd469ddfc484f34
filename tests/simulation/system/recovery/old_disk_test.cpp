#include "codec/stripe_layout.h"
#include "simulation/system/support/operations_fixture.h"

namespace dcfs {
namespace {

// After a power cut one server has an old disk, and two others stay away beyond the grace period. Each file is one
// stripe of three pieces, so no inventory of a reachable drive lists those that lie on these three.
class OldDiskAfterPowerCutTest : public testing::Test, public OperationsFixture {
 protected:
  static constexpr size_t kFileCount = 600;

  OldDiskAfterPowerCutTest()
      : OperationsFixture({.server_count = 9, .settings = {{"metadata.shards", "1"}, {"layout.data_pieces", "4"}}}) {}

  void SetUp() override {
    std::vector<SimulatedDrive> old_drives;
    old_drives.reserve(cluster.get_server_count());
    for (ServerId id = 0; id < cluster.get_server_count(); ++id)
      old_drives.push_back(*cluster.get_server(id).drives[0]);
    write_files(kFileCount, 4 * kKiB);
    absent_servers = list_servers_of_first_file();
    const ServerId rolled_back_server = absent_servers.back();
    absent_servers.pop_back();
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
    cluster.get_server(rolled_back_server).drives[0]->restore(old_drives[rolled_back_server]);
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
      if (std::ranges::count(absent_servers, id) == 0) cluster.start_server(id);
    }
    for (const ServerId id : absent_servers) ASSERT_TRUE(cluster.wait_for_server_state(id, proto::OUT));
    ASSERT_TRUE(cluster.wait_for_status(
        [](const auto& status) {
          EXPECT_NE(status.health(), ClusterStatus::HEALTHY);
          return status.one_piece_lost_count() + status.two_pieces_lost_count() == 0 && !status.is_rebuild_active();
        },
        1min));
    unlisted_files = list_unreadable_files();
    ASSERT_FALSE(unlisted_files.empty());
    run_for(30s);
    expect_unavailable_status();
  }

  void expect_unavailable_status() {
    const ClusterStatus::Response status = get_status();
    EXPECT_EQ(status.health(), ClusterStatus::UNAVAILABLE);
    EXPECT_EQ(status.unavailable_count(), unlisted_files.size());
    EXPECT_EQ(status.one_piece_lost_count() + status.two_pieces_lost_count(), 0);
    EXPECT_EQ(status.stripe_count(), kFileCount);
  }

  std::vector<ServerId> list_servers_of_first_file() {
    SimulatedClient& client = cluster.add_client();
    const InodeId inode = cluster.run(client, [&] { return client.file_system->lookup(kRootInode, "0"); })->inode_id();
    const proto::Stripe stripe =
        cluster.run(client, [&] { return client.file_system->list_extents(inode); })->front().stripe();
    const StripeLayout layout = *parse_layout(stripe.layout());
    const ClusterMap& map = client.cluster->get_map();
    const proto::GroupRecord& group = *map.get_groups().find(stripe.group_id());
    std::vector<ServerId> servers(layout.get_piece_count());
    for (uint32_t index = 0; index < servers.size(); ++index) {
      servers[index] = map.find_server_of_drive(group.drive_ids(layout.get_slot(stripe.id(), index)))->id();
    }
    return servers;
  }

  size_t count_former_members() {
    size_t member_count = 0;
    for (const auto& [id, group] : cluster.get_administrator().cluster->get_map().get_groups().get_records()) {
      member_count += group.former_members_size();
    }
    return member_count;
  }

  void expect_no_leak() {
    std::vector<size_t> indexes(kFileCount);
    std::ranges::generate(indexes, [index = size_t{0}]() mutable { return index++; });
    remove_files(indexes);
    EXPECT_TRUE(cluster.wait_for_status([](const auto& status) { return status.used_raw_bytes() == 0; }, 1min));
    EXPECT_EQ(count_former_members(), 0);
    EXPECT_TRUE(cluster.wait_until_healthy());
  }

  std::vector<ServerId> absent_servers;
  std::vector<size_t> unlisted_files;
};

TEST_F(OldDiskAfterPowerCutTest, RecoversStripesFromMembersThatReturnAfterTheSwap) {
  for (const ServerId id : absent_servers) cluster.start_server(id);
  for (const ServerId id : absent_servers) ASSERT_TRUE(cluster.wait_for_server_state(id, proto::UP));
  ASSERT_TRUE(cluster.wait_until_healthy(30s));
  EXPECT_TRUE(list_unreadable_files().empty());
  expect_no_leak();
}

TEST_F(OldDiskAfterPowerCutTest, RecoversStripesFromTheSecondMemberIfTheFirstReturnsEmpty) {
  cluster.wipe_server(absent_servers[0]);
  cluster.start_server(absent_servers[0]);
  run_for(30s);
  cluster.start_server(absent_servers[1]);
  ASSERT_TRUE(cluster.wait_for_server_state(absent_servers[1], proto::UP));
  ASSERT_TRUE(cluster.wait_until_healthy(30s));
  cluster.wipe_server(absent_servers[1]);
  cluster.start_server(absent_servers[1]);
  EXPECT_TRUE(list_unreadable_files().empty());
  expect_no_leak();
}

TEST_F(OldDiskAfterPowerCutTest, RunsNoTasksForMembersThatNeverReturnAndReleasesThemOnRemoval) {
  const uint64_t epoch = get_status().map_epoch();
  run_for(2min);
  EXPECT_EQ(get_status().map_epoch(), epoch);
  for (const ServerId id : absent_servers) {
    proto::SetServiceMode::Request request;
    request.set_server_id(id);
    request.set_mode(proto::REMOVED);
    request.set_force(true);
    ASSERT_TRUE(call_manager<proto::SetServiceMode>(request).is_ok());
  }
  run_for(10s);
  expect_unavailable_status();
  EXPECT_EQ(list_unreadable_files().size(), unlisted_files.size());
  expect_no_leak();
}

TEST(OldDisksTest, TheStatusCountsStripesThatNoDriveHas) {
  OperationsFixture fixture({.server_count = 7});
  SimulatedCluster& cluster = fixture.cluster;
  std::vector<SimulatedDrive> old_drives;
  for (const ServerId id : {0, 1, 2, 3}) old_drives.push_back(*cluster.get_server(id).drives[0]);
  fixture.write_files(100, 4 * kKiB);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
  for (ServerId id = 0; id < old_drives.size(); ++id) cluster.get_server(id).drives[0]->restore(old_drives[id]);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.start_server(id);
  EXPECT_FALSE(cluster.wait_until_healthy(30s));
  const uint64_t unavailable_count = fixture.get_status().unavailable_count();
  const std::vector<size_t> lost_files = fixture.list_unreadable_files();
  ASSERT_FALSE(lost_files.empty());
  EXPECT_EQ(unavailable_count, lost_files.size());
  fixture.remove_files(lost_files);
  EXPECT_TRUE(cluster.wait_until_healthy());
}

}  // namespace
}  // namespace dcfs
