// A client starts with few placement groups, and fetches the others on demand.
#include <deque>
#include <set>

#include "cluster/map/group_loader.h"
#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

constexpr size_t kPartialMapStripeSize = 128 * kKiB;
constexpr Duration kMapTimeout = 4s;

SimulatedClusterOptions make_partial_map_options(GroupId initial_group_count) {
  SimulatedClusterOptions options = make_small_stripe_options(1);
  options.drives_per_server = 2;
  options.drive_size = 4 * kGiB;
  options.seed_server_count = 1;
  options.initial_group_count = initial_group_count;
  options.settings["rebuild.grace_period"] = "5s";
  return options;
}

const GroupMirror& get_groups(const SimulatedClient& client) { return client.cluster->get_map().get_groups(); }

class PartialMapTest : public testing::Test {
 protected:
  PartialMapTest() {
    cluster_.run_for(5s);
    // Each writer starts at a random group.
    for (int count = 0; count < 8; ++count) cluster_.write_files(1, 2 * kPartialMapStripeSize);
  }

  void expect_readable_files(TestClient& client) {
    for (size_t index = 0; index < cluster_.get_file_count(); ++index) {
      const Status status = client.run([&](FileSystem& files) { return cluster_.verify_file(files, index); });
      EXPECT_TRUE(status.is_ok()) << status.to_string();
    }
  }
  Status load_all_groups(SimulatedClient& client) {
    return cluster_.run(client, [&] { return client.cluster->load_groups(0, get_groups(client).get_end_id(), 5s); });
  }
  void expect_complete_table(SimulatedClient& client) {
    ASSERT_TRUE(load_all_groups(client).is_ok());
    const ClusterMap& complete_map = cluster_.get_administrator().cluster->get_map();
    ASSERT_TRUE(cluster_.get_simulator().run_until(
        [&] { return client.cluster->get_map().get_epoch() == complete_map.get_epoch(); }, 1min));
    ASSERT_EQ(get_groups(client).get_group_count(), complete_map.get_groups().get_group_count());
    for (const auto& [id, group] : complete_map.get_groups().get_records())
      ASSERT_EQ(get_groups(client).find(id)->SerializeAsString(), group.SerializeAsString()) << "group " << id;
  }

  ClusterWithFiles cluster_{make_partial_map_options(1)};
};

TEST_F(PartialMapTest, AReaderFetchesOnlyTheChunksOfItsStripes) {
  ASSERT_GT(get_groups(cluster_.get_administrator()).get_group_count(), 6 * GroupMirror::kGroupsPerChunk);
  TestClient client(cluster_);
  EXPECT_LE(get_groups(client.get_client()).get_group_count(), GroupMirror::kGroupsPerChunk);
  EXPECT_TRUE(client.run([&](FileSystem& files) { return cluster_.verify_file(files, 0); }).is_ok());
  EXPECT_LE(get_groups(client.get_client()).get_added_chunks().size(), 2);
  expect_readable_files(client);
  EXPECT_FALSE(get_groups(client.get_client()).get_added_chunks().empty());
}

TEST_F(PartialMapTest, AWriterWalksBeyondItsInitialGroups) {
  constexpr size_t kStripeCount = 3 * GroupMirror::kGroupsPerChunk;
  TestClient client(cluster_);
  const Buffer data = make_test_data(kStripeCount * kPartialMapStripeSize, 1);
  const InodeId inode = *client.run([&](FileSystem& files) { return write_file(files, kRootInode, "large", data); });
  const auto extents = client.run([&](FileSystem& files) { return files.list_extents(inode); });
  std::set<GroupId> used_groups;
  for (const proto::Extent& extent : *extents) used_groups.insert(extent.stripe().group_id());
  EXPECT_GT(used_groups.size(), 2 * GroupMirror::kGroupsPerChunk);
}

TEST_F(PartialMapTest, ChunksThatArriveDuringARebuildGiveTheManagersTable) {
  std::deque<TestClient> clients;
  while (clients.size() < 12) clients.emplace_back(cluster_);
  cluster_.crash_server(11);
  ASSERT_TRUE(cluster_.wait_for_server_state(11, proto::OUT));
  for (TestClient& client : clients) {
    expect_readable_files(client);
    EXPECT_TRUE(load_all_groups(client.get_client()).is_ok());
    cluster_.run_for(100ms);
  }
  ASSERT_TRUE(cluster_.wait_until_healthy());
  for (TestClient& client : clients) expect_complete_table(client.get_client());
}

TEST_F(PartialMapTest, APausedMapServerDelaysTheGroupsByLessThanASecond) {
  TestClient client(cluster_);
  cluster_.get_server(0).process->pause();
  const TimePoint start_time = cluster_.get_now();
  EXPECT_TRUE(load_all_groups(client.get_client()).is_ok());
  EXPECT_LT(cluster_.get_now() - start_time, 1s);
}

TEST_F(PartialMapTest, AnIsolatedClientGetsAnErrorAndThenTheGroups) {
  SimulatedClient& client = cluster_.add_client();
  cluster_.get_simulator().set_host_isolated(client.host, true);
  EXPECT_EQ(load_all_groups(client).get_code(), ErrorCode::kUnavailable);
  cluster_.get_simulator().set_host_isolated(client.host, false);
  expect_complete_table(client);
}

TEST_F(PartialMapTest, AServerRefusesAnInvalidRange) {
  for (const GroupId end_id : {0U, kMaxGroupsPerRequest + 2}) {
    proto::GetGroups::Request request;
    request.set_first_id(1);
    request.set_end_id(end_id);
    EXPECT_EQ(serve_groups(cluster_.get_administrator().cluster->get_map(), request).get_code(),
              ErrorCode::kInvalidArgument);
  }
}

TEST(CompleteMapTest, NoGroupIsOmittedUntilAnUpgradeIsFinalized) {
  SimulatedClusterOptions options = make_partial_map_options(1);
  options.settings[std::string(kFeatureLevelKey)] = std::to_string(features::kPartialMaps.level - 1);
  ClusterWithFiles cluster(options);
  cluster.run_for(5s);
  EXPECT_EQ(get_groups(cluster.add_client()).get_group_count(),
            get_groups(cluster.get_administrator()).get_group_count());
}

TEST(CompleteMapTest, ATransferThatProgressesOutlastsTheTimeout) {
  SimulatedClusterOptions options = make_partial_map_options(0);
  options.drives_per_server = 4;
  ClusterWithFiles cluster(options);
  cluster.run_for(5s);
  SimulatedClient& client = cluster.add_unconnected_client();
  cluster.get_simulator().set_link_capacity(client.host, {.bandwidth = 20 * kKiB});
  const TimePoint start_time = cluster.get_now();
  const Status status = cluster.run(client, [&] { return client.cluster->wait_for_map(kMapTimeout); });
  EXPECT_TRUE(status.is_ok()) << status.to_string();
  EXPECT_GT(cluster.get_now() - start_time, kMapTimeout);
}

}  // namespace
}  // namespace dcfs
