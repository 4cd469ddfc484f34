#include "simulation/system/support/operations_fixture.h"
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

// Restarted members may have old disks. That must not hold back the stripes that have no spare piece.
class UrgentRebuildTest : public testing::Test, public OperationsFixture {
 protected:
  UrgentRebuildTest() : OperationsFixture({.server_count = 16, .settings = {{"metadata.shards", "1"}}}) {}

  void SetUp() override {
    proto::SetSetting::Request request;
    request.set_key("rebuild.grace_period");
    request.set_value("1h");
    ASSERT_TRUE(call_manager<proto::SetSetting>(request).is_ok());
    write_files(40, kMiB);
  }

  void expect_a_spare_for_every_stripe() {
    const auto has_spares = [](const ClusterStatus::Response& status) {
      return status.servers(14).record().state() == proto::DOWN && status.servers(15).record().state() == proto::DOWN &&
             status.health() == ClusterStatus::DEGRADED && status.stripe_count() >= 40 && !status.is_rebuild_active();
    };
    ASSERT_TRUE(cluster.wait_for_status(has_spares, 20s)) << get_status().two_pieces_lost_count();
    cluster.wipe_server(12);
    EXPECT_TRUE(list_unreadable_files().empty());
  }
};

TEST_F(UrgentRebuildTest, StartsOnceOneOfThreeLostServersReturns) {
  write_files(300, 4 * kKiB);
  for (const ServerId id : {13, 14, 15}) cluster.crash_server(id);
  const TimePoint return_time = cluster.get_simulator().get_time() + 10s;
  const auto has_only_deferred_stripes = [](const ClusterStatus::Response& status) {
    return status.deferred_stripe_count() > 0 && status.deferred_stripe_count() == status.two_pieces_lost_count();
  };
  EXPECT_TRUE(cluster.wait_for_status(has_only_deferred_stripes, 10s));
  run_for(return_time - cluster.get_simulator().get_time());
  EXPECT_EQ(get_status().two_pieces_lost_count(), 0);
  cluster.start_server(13);
  expect_a_spare_for_every_stripe();
}

TEST_F(UrgentRebuildTest, StartsAfterAPowerCutFromWhichTwoServersDoNotReturn) {
  for (ServerId id = 0; id < 16; ++id) cluster.crash_server(id);
  for (ServerId id = 0; id < 14; ++id) cluster.start_server(id);
  expect_a_spare_for_every_stripe();
}

// The parameter is the number of servers that are down, which is more than the parity count.
class DeferredStripeTest : public UrgentRebuildTest, public testing::WithParamInterface<size_t> {
 protected:
  std::vector<ServerId> crash_servers_without_replicas(size_t server_count, std::vector<ServerId> down_servers = {}) {
    const ClusterStatus::Response initial_status = get_status();
    for (ServerId id = 0; down_servers.size() < server_count; ++id) {
      if (std::ranges::count(initial_status.replica_servers(), id) + std::ranges::count(down_servers, id) == 0)
        down_servers.push_back(id);
    }
    for (const ServerId id : down_servers) cluster.crash_server(id);
    return down_servers;
  }

  // Returns the servers of the first stripe in `extents` that has no piece on a server with a replica.
  std::vector<ServerId> find_stripe_servers(const std::vector<proto::Extent>& extents) {
    const auto replica_servers = get_status().replica_servers();
    const ClusterMap& map = cluster.get_administrator().cluster->get_map();
    for (const proto::Extent& extent : extents) {
      const StripeLayout layout = *parse_layout(extent.stripe().layout());
      const auto& drives = map.get_groups().find(extent.stripe().group_id())->drive_ids();
      std::vector<ServerId> servers(layout.get_piece_count());
      for (uint32_t index = 0; index < servers.size(); ++index) {
        servers[index] = map.find_server_of_drive(drives[layout.get_slot(extent.stripe().id(), index)])->id();
      }
      if (std::ranges::find_first_of(servers, replica_servers) == servers.end()) return servers;
    }
    return {};
  }
};

INSTANTIATE_TEST_SUITE_P(DownCounts, DeferredStripeTest, testing::Values(3, 4));

TEST_P(DeferredStripeTest, ReadableStripesGetASpareAtOnceAndTheOthersReturnWithOneServer) {
  write_files(300, 4 * kKiB);
  const std::vector<ServerId> down_servers = crash_servers_without_replicas(GetParam());
  ASSERT_TRUE(cluster.wait_for_status([](const auto& status) { return status.deferred_stripe_count() > 0; }, 5s));
  EXPECT_TRUE(cluster.wait_for_status([](const auto& status) { return status.two_pieces_lost_count() == 0; }, 15s))
      << get_status().two_pieces_lost_count();
  const ClusterStatus::Response status = get_status();
  EXPECT_GT(status.one_piece_lost_count(), 0);
  EXPECT_GT(status.unavailable_count(), 0);
  EXPECT_EQ(list_unreadable_files().size(), status.unavailable_count());

  for (size_t index = 2; index < down_servers.size(); ++index) cluster.start_server(down_servers[index]);
  EXPECT_TRUE(list_unreadable_files().empty());
}

TEST_P(DeferredStripeTest, AnUnavailableStripeHoldsBackNoOtherOfItsSegment) {
  // Holes keep compaction from joining the stripes.
  constexpr uint64_t kStride = 32 * kKiB;
  constexpr uint64_t kStripeCount = 200;
  TestClient client(cluster);
  const FileHandle handle = client.create("file").handle;
  std::string contents;
  for (uint64_t index = 0; index < kStripeCount; ++index) {
    contents.resize(index * kStride);
    contents += make_test_string(16 * kKiB, index);
    ASSERT_TRUE(client.write(handle, index * kStride, contents.substr(index * kStride)).is_ok());
    ASSERT_TRUE(client.sync(handle).is_ok());
  }
  const InodeId inode = client.lookup("file")->inode_id();
  const auto extents = client.run([&](FileSystem& files) { return files.list_extents(inode); });
  const std::vector<ServerId> down_servers = crash_servers_without_replicas(GetParam(), find_stripe_servers(*extents));
  ASSERT_TRUE(cluster.wait_for_status([](const auto& status) { return status.deferred_stripe_count() > 0; }, 5s));
  EXPECT_TRUE(cluster.wait_for_status([](const auto& status) { return status.two_pieces_lost_count() == 0; }, 15s))
      << get_status().two_pieces_lost_count();
  EXPECT_GT(get_status().unavailable_count(), list_unreadable_files().size());

  for (size_t index = 2; index < down_servers.size(); ++index) cluster.start_server(down_servers[index]);
  TestClient reader(cluster);
  const auto data = reader.run([](FileSystem& files) { return read_file(files, kRootInode, "file"); });
  ASSERT_EQ(data.get_status().get_message(), "");
  EXPECT_TRUE(data->get_string_view() == contents);
}

}  // namespace
}  // namespace dcfs
