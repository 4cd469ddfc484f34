// Reads that wait for the metadata disk do not block Raft.
#include <gtest/gtest-spi.h>

#include <deque>

#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

constexpr int kFileCount = 400;
constexpr RaftGroupId kRaftGroup = get_raft_group_of_shard(0);

class ColdStoreTest : public testing::Test {
 protected:
  explicit ColdStoreTest(RaftOptions options = {})
      : cluster_({.server_count = 5, .settings = {{"metadata.shards", "1"}}, .raft = std::move(options)}) {
    TestClient creator(cluster_);
    for (int index = 0; index < kFileCount; ++index)
      directories_.push_back(creator.make_directory(std::to_string(index)));
    EXPECT_TRUE(creator.run([](FileSystem& files) { return files.disconnect(); }).is_ok());
  }

  template <typename Method>
  Result<typename Method::Response> call_leader(const Method::Request& request) {
    SimulatedClient& client = cluster_.get_administrator();
    return cluster_.run(client, [&] { return client.cluster->call_leader<Method>(kRaftGroup, request, 1min); });
  }
  uint64_t fetch_term() {
    proto::GetRaftStatus::Request request;
    request.set_raft_group_id(kRaftGroup);
    return call_leader<proto::GetRaftStatus>(request)->term();
  }
  // Runs `call_count` calls of `function(files, index)` concurrently, each of which must succeed.
  void expect_no_election(int call_count, auto function) {
    TestClient client(cluster_);
    const uint64_t term = fetch_term();
    for (ServerId id = 0; id < cluster_.get_server_count(); ++id)
      cluster_.get_server(id).engine.set_cold_read_latency(30ms);
    for (int index = 0; index < call_count; ++index) {
      client.spawn([=](FileSystem& files) -> Task<> { EXPECT_TRUE((co_await function(files, index)).is_ok()); });
    }
    EXPECT_TRUE(cluster_.get_simulator().run_until([&] { return client.is_idle(); }, 5min));
    cluster_.run_for(1s);
    EXPECT_EQ(fetch_term(), term);
  }

  ClusterWithFiles cluster_;
  std::vector<InodeId> directories_;
};

TEST_F(ColdStoreTest, LookupsCauseNoElection) {
  expect_no_election(kFileCount,
                     [](FileSystem& files, int index) { return files.lookup(kRootInode, std::to_string(index)); });
}

TEST_F(ColdStoreTest, ReadsOfAttributesCauseNoElection) {
  expect_no_election(kFileCount,
                     [&](FileSystem& files, int index) { return files.get_attributes(directories_[index]); });
}

TEST_F(ColdStoreTest, AListingWithAttributesCausesNoElection) {
  SimulatedClient& client = cluster_.get_administrator();
  const uint64_t term = fetch_term();
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id)
    cluster_.get_server(id).engine.set_cold_read_latency(5ms);
  proto::ReadDirectory::Request request;
  request.set_directory_id(kRootInode);
  request.set_with_attributes(true);
  const auto response =
      cluster_.run(client, [&] { return client.cluster->call_leader<proto::ReadDirectory>(kRaftGroup, request, 25s); });
  ASSERT_TRUE(response.is_ok()) << response.get_status().to_string();
  EXPECT_GT(response->entries_size(), 0);
  EXPECT_EQ(fetch_term(), term);
}

TEST_F(ColdStoreTest, ThePurgeOfManyFilesCausesNoElection) {
  TestClient client(cluster_);
  for (int index = 0; index < 100; ++index) {
    client.create("unlinked", kReadOnly);
    ASSERT_TRUE(client.remove("unlinked").is_ok());
  }
  // This displaces the inodes of those files from the replicas' caches of the applied state.
  for (int index = 0; index < kFileCount; ++index) client.make_directory(fmt::format("other-{}", index));
  const uint64_t term = fetch_term();
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id)
    cluster_.get_server(id).engine.set_cold_read_latency(20ms);
  ASSERT_TRUE(client.run([](FileSystem& files) { return files.disconnect(); }).is_ok());
  cluster_.run_for(10s);
  EXPECT_EQ(call_leader<proto::GetShardStatistics>({})->pending_deletion_count(), 0);
  EXPECT_EQ(fetch_term(), term);
}

TEST_F(ColdStoreTest, AGarbageCheckCausesNoElection) {
  const uint64_t term = fetch_term();
  cluster_.get_server(cluster_.find_leader(kRaftGroup)).engine.set_cold_read_latency(20ms);
  proto::ResolveStripes::Request request;
  for (int index = 1; index <= 100; ++index) request.add_stripe_ids(make_sharded_id(0, index));
  EXPECT_EQ(call_leader<proto::ResolveStripes>(request)->stripe_states_size(), 100);
  EXPECT_EQ(fetch_term(), term);
}

TEST_F(ColdStoreTest, AnExportCausesNoElection) {
  const uint64_t term = fetch_term();
  cluster_.get_server(cluster_.find_leader(kRaftGroup)).engine.set_cold_read_latency(30ms);
  proto::OpenStateExport::Request request;
  request.set_raft_group_id(kRaftGroup);
  proto::ReadStateExport::Request page_request;
  page_request.set_raft_group_id(kRaftGroup);
  page_request.set_export_id(call_leader<proto::OpenStateExport>(request)->export_id());
  page_request.set_end_key("\xff");
  const auto response = call_leader<proto::ReadStateExport>(page_request);
  ASSERT_TRUE(response.is_ok()) << response.get_status().to_string();
  EXPECT_GE(response->page().pairs_size(), 2 * kFileCount);
  EXPECT_EQ(fetch_term(), term);
}

class CompactedColdStoreTest : public ColdStoreTest {
 protected:
  CompactedColdStoreTest() : ColdStoreTest({.retained_entry_count = 100}) {}
};

TEST_F(CompactedColdStoreTest, ASnapshotForANewReplicaCausesNoElection) {
  const uint64_t term = fetch_term();
  const ServerId leader = cluster_.find_leader(kRaftGroup);
  cluster_.get_server(leader).engine.set_cold_read_latency(30ms);
  ServerId follower = 0;
  while (follower == leader || follower == cluster_.find_leader(kManagerRaftGroup)) ++follower;
  cluster_.wipe_server(follower);
  cluster_.start_server(follower);
  cluster_.run_for(1s);
  EXPECT_TRUE(cluster_.wait_for_status([](const auto& status) { return status.is_metadata_fully_replicated(); }, 1min));
  EXPECT_EQ(fetch_term(), term);
}

TEST_F(ColdStoreTest, ThePlanningOfACompactionCausesNoElection) {
  constexpr uint64_t kExtentCount = 100;
  TestClient client(cluster_);
  const FileHandle handle = client.create("fragmented").handle;
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    ASSERT_TRUE(client.write(handle, index * kBlockSize, std::string(kBlockSize, 'x')).is_ok());
    ASSERT_TRUE(client.sync(handle).is_ok());
  }
  cluster_.run_for(2s);  // The replicas empty their caches of the applied state.
  const uint64_t term = fetch_term();
  ASSERT_EQ(call_leader<proto::GetShardStatistics>({})->stripe_count(), kExtentCount);
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id)
    cluster_.get_server(id).engine.set_cold_read_latency(20ms);
  cluster_.run_for(1min);
  EXPECT_EQ(call_leader<proto::GetShardStatistics>({})->stripe_count(), 1);
  EXPECT_EQ(fetch_term(), term);
}

using ColdStoreKnownIssueTest = ColdStoreTest;

// Expected to fail. The leader loads its table of unlinked files on the thread of its heartbeats.
TEST_F(ColdStoreKnownIssueTest, ANewLeaderKeepsItsLeadershipWhileItLoadsItsTables) {
  TestClient client(cluster_);
  for (int index = 0; index < kFileCount; ++index) {
    client.create("unlinked", kReadOnly);
    ASSERT_TRUE(client.remove("unlinked").is_ok());
  }
  cluster_.run_for(2s);  // The replicas empty their caches of the applied state.
  const uint64_t term = fetch_term();
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id)
    cluster_.get_server(id).engine.set_cold_read_latency(30ms);
  cluster_.crash_server(cluster_.find_leader(kRaftGroup));
  cluster_.run_for(10s);
  const uint64_t election_count = fetch_term() - term;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(election_count, 1), "election_count");
}

}  // namespace
}  // namespace dcfs
