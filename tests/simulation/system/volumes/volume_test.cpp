#include "simulation/system/support/volume_fixture.h"

namespace dcfs {
namespace {

class VolumeTest : public testing::Test, public VolumeFixture {};

TEST_F(VolumeTest, InodesStayInTheirVolume) {
  const VolumeId first = add_volume("first");
  const VolumeId second = add_volume("second");
  const InodeId file = write_file("/first/file", 10);
  for (const InodeId target : {second, kRootInode}) {
    EXPECT_EQ(rename_entry(first, "file", target, "file").to_errno(), EXDEV);
    EXPECT_EQ(writer.run([&](FileSystem& files) { return files.link(file, target, "file"); }).get_code(),
              ErrorCode::kCrossVolume);
  }
  const std::string outside = make_directory_on("", 1);
  make_directory(outside + "/empty");
  EXPECT_EQ(rename_entry(resolve_path(outside), "empty", kRootInode, "second").to_errno(), EPERM);
  EXPECT_EQ(rename_entry(kRootInode, "second", kRootInode, "third").to_errno(), EPERM);
  EXPECT_EQ(writer.run([](FileSystem& files) { return files.remove(kRootInode, "second", true); }).to_errno(), EPERM);

  EXPECT_EQ(administer(delete_volume, "first").get_code(), ErrorCode::kDirectoryNotEmpty);
  EXPECT_TRUE(administer(delete_volume, "second").is_ok());
  EXPECT_EQ(writer.lookup("second").get_code(), ErrorCode::kNotFound);
  EXPECT_NE(add_volume("second"), second);
}

TEST_F(VolumeTest, CountersAndWalksAgree) {
  constexpr int kFileCount = 2500;
  const VolumeId volume = add_volume("team");
  const InodeId tree = make_directory("/team/tree");
  const InodeId file = write_file("/team/tree/file", 300'000);
  for (const std::string name : {"a", "b", "c", "d"}) {
    const InodeId parent = make_directory("/team/tree/" + name);
    ASSERT_TRUE(writer.run([&](FileSystem& files) { return files.link(file, parent, "link"); }).is_ok());
    write_file("/team/tree/" + name + "/file", 1000);
  }
  for (int index = 0; index < kFileCount; ++index) ASSERT_TRUE(create_inode(tree, std::to_string(index)).is_ok());
  write_file("/outside", 7);
  proto::SetAttributes::Request changes;
  changes.set_inode_id(file);
  changes.set_size(200'000);
  changes.set_user_id(1000);
  ASSERT_TRUE(writer.run([&](FileSystem& files) { return files.set_attributes(changes); }).is_ok());
  remove_file("/team/tree/a/file");

  EXPECT_EQ(get_usage(tree), UsagePair(203'000, kFileCount + 9));
  EXPECT_EQ(get_usage(volume), UsagePair(203'000, kFileCount + 10));
  EXPECT_EQ(get_usage(kRootInode), UsagePair(203'007, kFileCount + 12));
  for (const InodeId root : {tree, volume}) EXPECT_EQ(administer(measure_usage, root)->at(1000).file_bytes(), 200'000);
  EXPECT_EQ(run_fsck().corrected_usage_count, 0);
}

TEST_F(VolumeTest, ARestoreKeepsVolumesLimitsAndUsage) {
  const VolumeId volume = add_volume("team", make_limits(kMiB));
  write_file(make_directory_on("/team", 2) + "/file", kMiB);
  const UsagePair usage = get_usage(volume);
  ASSERT_TRUE(back_up().is_ok());
  erase_stores(list_running_servers(), "");
  ASSERT_EQ(restore().get_message(), "");
  expect_whole_cluster();
  EXPECT_EQ(get_usage(volume), usage);
  EXPECT_EQ(create_inode(volume, "new").get_code(), ErrorCode::kQuotaExceeded);
}

TEST_F(VolumeTest, InodesThatARestoreLeavesWithoutANameStayInTheirVolume) {
  add_volume("old");
  ASSERT_TRUE(back_up().is_ok());
  add_volume("new");
  for (const std::string path : {"/old", "/new"}) write_file(make_directory_on(path, 1) + path, 10);
  erase_replicas(get_raft_group_of_shard(kRootShard));
  ASSERT_EQ(restore().get_message(), "");
  std::vector<std::string> parents;
  for (const auto& [path, contents] : read_tree()) {
    if (contents != kDirectory) parents.push_back(path.substr(0, path.find("/inode-")) + path.substr(path.rfind('/')));
  }
  EXPECT_EQ(parents, (std::vector<std::string>{"/lost+found/new", "/old/lost+found/old"}));
  EXPECT_EQ(run_fsck().corrected_usage_count, 0);
}

TEST_F(VolumeTest, TheUsageIncludesARemovalThatHasJustReturned) {
  const VolumeId volume_id = add_volume("removals");
  for (const ServerId id : list_running_servers()) {
    cluster.set_limits(cluster.get_server(id), {.store_syncs_per_second = 100});
  }
  for (int count = 0; count < 12; ++count) {
    ASSERT_TRUE(create_inode(volume_id, "directory", {.mode = S_IFDIR | 0755}).is_ok());
    ASSERT_TRUE(writer.run([&](FileSystem& files) { return files.remove(volume_id, "directory", true); }).is_ok());
    ASSERT_EQ(get_usage(volume_id), UsagePair(0, 1));
  }
}

TEST_F(VolumeTest, AChangeThatAForwardingServerDelaysUndoesNoLaterOne) {
  constexpr RaftGroupId kRaftGroup = get_raft_group_of_shard(kRootShard);
  add_volume("team");
  run_for(15s);
  Simulator& simulator = cluster.get_simulator();
  const SimulatedServer& leader = cluster.get_server(cluster.find_leader(kRaftGroup));
  simulator.set_link_blocked(cluster.get_administrator().host, leader.host, true);
  for (const bool is_paused : {true, false}) {
    proto::UpdateVolume::Request request;
    request.set_volume_id(*administer(find_volume, "team"));
    const Address address =
        administer([](ClusterClient& client) -> Task<Address> { co_return client.get_leader_route(kRaftGroup).relay; });
    ServerId id = 0;
    while (cluster.get_server(id).record.address() != address) ++id;
    SimulatedServer& forwarder = cluster.get_server(id);
    is_paused ? forwarder.process->pause() : simulator.set_link_blocked(forwarder.host, leader.host, true);
    for (const uint64_t byte_limit : {kMiB, 2 * kMiB}) {
      *request.mutable_settings() = make_limits(byte_limit);
      ASSERT_TRUE(administer([&](ClusterClient& client) {
                    return client.call_leader<proto::UpdateVolume>(kRaftGroup, request, 25s);
                  }).is_ok());
    }
    is_paused ? forwarder.process->resume() : simulator.set_link_blocked(forwarder.host, leader.host, false);
    run_for(5s);
    EXPECT_EQ(administer(list_volumes, 5s)->volumes(0).record().settings().byte_limit(), 2 * kMiB) << is_paused;
  }
}

}  // namespace
}  // namespace dcfs
