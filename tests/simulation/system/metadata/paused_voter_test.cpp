#include <gtest/gtest-spi.h>

#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

constexpr Duration kPowerCutDuration = 12s;
constexpr size_t kFileSize = 300 * kKiB;
constexpr size_t kDirectoryCount = 6;

// After a power cut, the election of the Raft group in the parameter waits for a voter whose server is paused.
class PausedVoterTest : public testing::TestWithParam<RaftGroupId> {
 protected:
  // The voter belongs to as few other groups as possible.
  ServerId choose_voter() {
    const auto& groups = cluster.get_administrator().cluster->get_map().get_raft_groups();
    std::map<ServerId, int> replica_counts;
    for (const auto& [id, group] : groups.get_records()) {
      for (const auto& member : group.members()) ++replica_counts[member.server_id()];
    }
    return std::ranges::min(groups.find(GetParam())->members(), {},
                            [&](const auto& member) { return replica_counts[member.server_id()]; })
        .server_id();
  }

  void cut_power() {
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
  }

  // The servers of the group's other replicas start after `replica_delay`.
  void restore_power(Duration replica_delay = 0s) {
    const auto members = cluster.get_administrator().cluster->get_map().get_raft_groups().find(GetParam())->members();
    cluster.start_server(voter);
    cluster.get_server(voter).process->pause();
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
      if (id == voter) continue;
      const bool has_replica = std::ranges::count(members, id, &proto::RaftMember::server_id) > 0;
      cluster.get_simulator().schedule_event(cluster.get_now() + (has_replica ? replica_delay : 0s),
                                             [this, id] { cluster.begin_server_start(id); });
    }
  }

  // Each call has its own client, so that it is the only one that waits.
  TestClient& add_client() { return clients.emplace_back(cluster); }

  static void expect_success(TestClient& client, const std::string& call_name, const auto& function) {
    client.spawn([=](FileSystem& files) -> Task<> {
      const auto result = co_await function(files);
      EXPECT_TRUE(result.is_ok()) << call_name << ": " << result.to_string();
    });
  }

  bool wait_until_idle(Duration timeout) {
    return cluster.get_simulator().run_until([&] { return std::ranges::all_of(clients, &TestClient::is_idle); },
                                             timeout);
  }

  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options = make_small_stripe_options(1);
    options.server_count = 16;
    options.settings["metadata.shards"] = "2";
    return options;
  }

  ClusterWithFiles cluster{make_options()};
  const ServerId voter = choose_voter();
  std::deque<TestClient> clients;
};

INSTANTIATE_TEST_SUITE_P(RaftGroups, PausedVoterTest, testing::Range<RaftGroupId>(0, 3));

TEST_P(PausedVoterTest, CallsFromBeforeThePowerCutOutlastTheElection) {
  cluster.write_files(1, kFileSize);
  TestClient& reader = add_client();
  const FileHandle read_handle = reader.open(reader.lookup("0")->inode_id(), kReadOnly);
  std::map<ShardId, InodeId> directories;
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    const InodeId directory = reader.make_directory(fmt::format("directory{}", index));
    directories[get_owner_shard(directory)] = directory;
  }
  ASSERT_EQ(directories.size(), 2);

  std::vector<std::function<void()>> calls;
  for (const auto& [shard, directory] : directories) {
    TestClient& writer = add_client();
    const FileHandle handle = writer.create("written", kWritable, directory).handle;
    TestClient& renamer = add_client();
    ASSERT_TRUE(renamer.close(renamer.create("source", kWritable, directory).handle).is_ok());
    proto::Rename::Request rename;
    rename.set_source_directory_id(directory);
    rename.set_source_name("source");
    rename.set_target_directory_id(directories.at(1 - shard));
    rename.set_target_name("target");
    calls.emplace_back([=, &writer, &renamer, &creator = add_client()] {
      expect_success(writer, "write", [=](FileSystem& files) -> Task<Status> {
        DCFS_CO_RETURN_IF_ERROR(co_await files.write(handle, 0, make_test_data(kFileSize, 0)));
        co_return co_await files.sync(handle);
      });
      expect_success(renamer, "rename", [=](FileSystem& files) { return files.rename(rename); });
      expect_success(creator, "create", [=](FileSystem& files) -> Task<Status> {
        co_return (co_await write_file(files, directory, "created", make_test_data(kFileSize, 0))).get_status();
      });
    });
  }
  TestClient& statistics_client = add_client();
  ASSERT_EQ(reader.read(read_handle, 0, 1), make_test_string(kFileSize, 0).substr(0, 1));

  cut_power();
  for (const auto& call : calls) call();
  expect_success(reader, "read", [=](FileSystem& files) -> Task<Status> {
    co_return (co_await files.read(read_handle, kFileSize - 1, 1)).get_status();
  });
  expect_success(statistics_client, "get_capacity",
                 [](FileSystem& files) -> Task<Status> { co_return (co_await files.get_capacity()).get_status(); });
  cluster.run_for(kPowerCutDuration);
  restore_power();
  EXPECT_TRUE(wait_until_idle(27s));
}

TEST_P(PausedVoterTest, AWriterKeepsItsRecalledLeaseAndItsBufferedWrites) {
  TestClient& writer = add_client();
  TestClient& reader = add_client();
  const CreatedFile file = writer.create("file");
  const FileHandle read_handle = reader.open(file.attributes.inode_id(), kReadOnly);
  ASSERT_TRUE(writer.write(file.handle, 0, "buffered").is_ok());
  cut_power();
  restore_power(/*replica_delay=*/8s);
  EXPECT_EQ(reader.read(read_handle, 0, kBlockSize), "buffered");
  EXPECT_TRUE(writer.sync(file.handle).is_ok());
}

TEST_P(PausedVoterTest, CallsFailInTimeIfTheQuorumIsLostDuringTheElection) {
  TestClient& client = add_client();
  cut_power();
  restore_power();
  cluster.run_for(5s);
  cut_power();
  client.spawn([](FileSystem& files) -> Task<> {
    EXPECT_EQ((co_await write_file(files, kRootInode, "file", make_test_data(kFileSize, 0))).get_code(),
              ErrorCode::kIoError);
  });
  EXPECT_TRUE(wait_until_idle(30s));
}

TEST_P(PausedVoterTest, CandidatesThatKeepRestartingPostponeAnErrorOnlyOnce) {
  TestClient& client = add_client();
  cut_power();
  restore_power();
  client.spawn([](FileSystem& files) -> Task<> {
    std::ignore = co_await write_file(files, kRootInode, "file", make_test_data(kFileSize, 0));
  });
  for (int round = 0; round < 5; ++round) {
    cluster.run_for(11s);
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
      if (id == voter) continue;
      cluster.crash_server(id);
      cluster.begin_server_start(id);
    }
  }
  EXPECT_TRUE(client.is_idle());
}

TEST(AbsentVoterKnownIssueTest, ACallEndsInTimeIfTheLeaderRestartsBesideTwoPausedVoters) {
  SimulatedClusterOptions options = make_small_stripe_options(1);
  options.settings["metadata.shards"] = "1";
  ClusterWithFiles cluster(options);
  TestClient client(cluster);
  constexpr RaftGroupId kRootShardGroup = 1;
  const ServerId leader = cluster.find_leader(kRootShardGroup);
  const auto members =
      cluster.get_administrator().cluster->get_map().get_raft_groups().find(kRootShardGroup)->members();
  int paused_count = 0;
  for (const auto& member : members) {
    if (member.server_id() != leader && paused_count++ < 2) cluster.get_server(member.server_id()).process->pause();
  }
  cluster.crash_server(leader);
  cluster.begin_server_start(leader);
  const TimePoint start_time = cluster.get_now();
  client.make_directory("directory");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(cluster.get_now() - start_time, 30s), "start_time");
}

}  // namespace
}  // namespace dcfs
