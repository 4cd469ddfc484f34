// Recoveries that are interrupted, lack a source, or do not know every shard. See docs/design/recovery.md.
#include <gmock/gmock.h>

#include "admin/status/fault_list.h"
#include "common/inode_number.h"
#include "proto/monitoring.pb.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

#define ASSERT_OK(expression) ASSERT_EQ((expression).to_string(), Status().to_string()) << fixture.output
#define EXPECT_ORIGINAL_TREE() \
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty()) << fixture.output

constexpr RaftGroupId kSecondShardGroup = get_raft_group_of_shard(1);

template <typename Method>
Result<typename Method::Response> call_manager(RecoveryFixture& fixture, const typename Method::Request& request) {
  SimulatedClient& client = fixture.cluster.get_administrator();
  return fixture.cluster.run(client,
                             [&] { return client.cluster->call_leader<Method>(kManagerRaftGroup, request, 1min); });
}

// The second shard has a file that got a link in the root after the backup. Its restore ends before the repair.
class InterruptedRestoreTest : public testing::Test {
 protected:
  void SetUp() override {
    const InodeId inode = fixture.write_file(path, 100);
    ASSERT_OK(fixture.back_up());
    ASSERT_TRUE(fixture.writer.run([&](FileSystem& files) { return files.link(inode, kRootInode, "link"); }).is_ok());
    fixture.erase_replicas(kSecondShardGroup);
    SimulatedClient& client = fixture.cluster.add_unconnected_client(Role::kAdministrator);
    client.process->run_function([&] {
      client.scope->spawn([&]() -> Task<> {
        std::ignore = co_await recovery::recover_metadata(*client.cluster, fixture.make_options(true));
      });
    });
    ASSERT_TRUE(fixture.cluster.get_simulator().run_until(
        [&] { return fixture.output.find("Repairing") != std::string::npos; }, 1min));
    fixture.cluster.crash_client(client);
    fixture.output.clear();
  }

  RecoveryFixture fixture;
  const std::string path = fixture.make_directory_on("", 1) + "/file";
};

TEST_F(InterruptedRestoreTest, AnotherShardRemovesNoLinkBeforeTheRepair) {
  std::optional<Status> removal;
  fixture.writer.spawn(
      [&](FileSystem& files) -> Task<> { removal = co_await files.remove(kRootInode, "link", false); });
  fixture.run_for(2s);
  EXPECT_FALSE(removal);
  ASSERT_OK(fixture.recover_quorum());
  ASSERT_TRUE(fixture.cluster.get_simulator().run_until([&] { return removal.has_value(); }, 1min));
  ASSERT_OK(*removal);
  EXPECT_ORIGINAL_TREE();
}

TEST_F(InterruptedRestoreTest, EveryCommandReportsItUntilARerunEndsIt) {
  fixture.run_for(30s);
  const auto status = fixture.get_status();
  EXPECT_EQ(status.health(), proto::GetClusterStatus::UNAVAILABLE);
  EXPECT_THAT(list_faults(status).front().description, HasSubstr("shard 1 is unfinished"));
  const CheckReport report = fixture.run_fsck();
  EXPECT_THAT(report.errors, Contains(HasSubstr("shard 1 is unfinished")));
  EXPECT_TRUE(report.is_garbage_collection_off());
  EXPECT_THAT(fixture.back_up().get_message(), HasSubstr("shard 1 is unfinished"));
  recovery::RecoveryOptions options = fixture.make_options(true);
  options.is_dry_run = true;
  ASSERT_OK(fixture.run_recovery(options));
  EXPECT_THAT(fixture.output, HasSubstr("interrupted recovery of metadata shard 1"));

  ASSERT_OK(fixture.restore());
  fixture.output.clear();
  ASSERT_OK(fixture.run_recovery(options));
  EXPECT_THAT(fixture.output, HasSubstr("there is nothing to recover"));
  EXPECT_THAT(fixture.output, testing::Not(HasSubstr("interrupted recovery")));
  EXPECT_EQ(fixture.restore().get_code(), ErrorCode::kAlreadyExists);
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  EXPECT_TRUE(fixture.run_fsck().is_clean());
  fixture.expected["/link"] = fixture.expected.at(path);
  EXPECT_ORIGINAL_TREE();
}

// Has two shards at the backup, and a third once it has 18 servers or the setting says so.
class ForgottenShardTest : public testing::Test {
 protected:
  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options = RecoveryFixture::make_deployment_options();
    options.settings.erase("metadata.shards");
    return options;
  }

  void SetUp() override { ASSERT_OK(fixture.back_up()); }

  void wait_for_third_shard() {
    const ClusterMap& map = fixture.writer.get_client().cluster->get_map();
    fixture.run_for(10s);
    ASSERT_EQ(map.get_shard_count(), 3);
  }

  // The shard has no stripe, so that no drive shows it.
  void grow_cluster() {
    for (int count = 0; count < 6; ++count) fixture.cluster.add_server();
    ASSERT_NO_FATAL_FAILURE(wait_for_third_shard());
    directory = fixture.make_directory_on("", 2);
    fixture.write_file(directory + "/empty", 0);
  }

  RecoveryFixture fixture{make_options()};
  std::string directory;
};

TEST_F(ForgottenShardTest, ItsSuccessorReusesNoId) {
  proto::SetSetting::Request request;
  request.set_key("metadata.shards");
  request.set_value("3");
  InodeId previous_inode = 0;
  for (int round = 0; round < 3; ++round) {
    ASSERT_OK(call_manager<proto::SetSetting>(fixture, request).get_status());
    ASSERT_NO_FATAL_FAILURE(wait_for_third_shard());
    const InodeId inode = fixture.write_file(fixture.make_directory_on("", 2) + "/empty", 0);
    EXPECT_GT(inode, previous_inode);
    previous_inode = inode;
    EXPECT_ORIGINAL_TREE();
    fixture.erase_stores(fixture.list_running_servers(), "");
    ASSERT_OK(fixture.restore());
    fixture.expected.clear();
  }
}

TEST_F(ForgottenShardTest, TheEntriesOfOtherShardsThatLedToItAreRemoved) {
  ASSERT_NO_FATAL_FAILURE(grow_cluster());
  fixture.erase_stores(fixture.list_running_servers(), "3-");
  fixture.erase_stores(fixture.list_running_servers(), "0-");
  fixture.erase_stores(fixture.list_running_servers(), "generations");
  recovery::RecoveryOptions options = fixture.make_options(true);
  ASSERT_THAT(fixture.run_recovery(options).get_message(), HasSubstr("--discard-lost-shards"));
  options.discards_lost_shards = true;
  ASSERT_OK(fixture.run_recovery(options));
  std::erase_if(fixture.expected, [&](const auto& entry) { return entry.first.starts_with(directory); });
  EXPECT_ORIGINAL_TREE();
}

TEST_F(ForgottenShardTest, ItReturnsWithItsServers) {
  ASSERT_NO_FATAL_FAILURE(grow_cluster());
  const std::vector<ServerId> voters = fixture.list_voters(get_raft_group_of_shard(2));
  fixture.crash_servers(voters);
  fixture.erase_stores(fixture.list_running_servers(), "0-");
  ASSERT_OK(fixture.restore());
  ASSERT_THAT(fixture.output, testing::Not(HasSubstr("metadata shard")));
  fixture.run_for(30s);
  fixture.start_servers(voters);
  ASSERT_NO_FATAL_FAILURE(wait_for_third_shard());
  EXPECT_ORIGINAL_TREE();
}

TEST_F(ForgottenShardTest, FsckKeepsTheEntriesThatLeadToIt) {
  ASSERT_NO_FATAL_FAILURE(grow_cluster());
  const std::vector<ServerId> voters = fixture.list_voters(get_raft_group_of_shard(2));
  fixture.crash_servers(voters);
  fixture.erase_stores(fixture.list_running_servers(), "0-");
  ASSERT_OK(fixture.restore());
  fixture.run_for(30s);
  EXPECT_THAT(fixture.run_fsck().errors, Contains(HasSubstr("metadata shard 2, which the manager does not know")));
  fixture.start_servers(voters);
  ASSERT_NO_FATAL_FAILURE(wait_for_third_shard());
  EXPECT_ORIGINAL_TREE();
}

TEST_F(ForgottenShardTest, FsckLinksItsInodesIfItWasAbsentInARepair) {
  ASSERT_NO_FATAL_FAILURE(grow_cluster());
  const InodeId inode = fixture.resolve_path(directory);
  const std::vector<ServerId> voters = fixture.list_voters(get_raft_group_of_shard(2));
  fixture.crash_servers(voters);
  fixture.erase_stores(fixture.list_running_servers(), "");
  ASSERT_OK(fixture.restore());
  fixture.run_for(30s);
  fixture.start_servers(voters);
  fixture.run_for(30s);
  fixture.run_fsck();
  EXPECT_THAT(fixture.read_tree(),
              Contains(Pair(fmt::format("/lost+found/inode-{}/empty", to_inode_number(inode)), "")));
}

TEST_F(ForgottenShardTest, NoEmptyShardReplacesItWhileItsServersAreUnknown) {
  ASSERT_NO_FATAL_FAILURE(grow_cluster());
  fixture.crash_servers({12, 13, 14, 15, 16, 17});
  fixture.erase_stores(fixture.list_running_servers(), "");
  ASSERT_OK(fixture.restore());
  fixture.run_for(10s);
  fixture.run_fsck();
  for (int count = 0; count < 6; ++count) fixture.cluster.add_server();
  fixture.run_for(30s);
  EXPECT_EQ(fixture.writer.get_client().cluster->get_map().get_shard_count(), 2);
  EXPECT_THAT(fixture.output, HasSubstr("metadata.shards"));
}

TEST(RecoveryCompletionTest, ATakenNameInLostAndFoundGetsASuffix) {
  RecoveryFixture fixture;
  const std::string kept = fixture.make_directory_on("", 2);
  const std::string lost = fixture.make_directory_on("", 1);
  const InodeId inode = fixture.write_file(kept + "/file", 100);
  const std::string contents = fixture.expected.at(kept + "/file");
  ASSERT_OK(fixture.back_up());
  fixture.rename_path(kept + "/file", lost + "/file");
  fixture.make_directory("/lost+found");
  ASSERT_NE(get_owner_shard(fixture.resolve_path("/lost+found")), 1);
  const std::string taken_path = fmt::format("/lost+found/inode-{}", to_inode_number(inode));
  fixture.write_file(taken_path, 200);
  fixture.erase_replicas(kSecondShardGroup);

  ASSERT_OK(fixture.restore());
  const Tree tree = fixture.read_tree();
  EXPECT_THAT(tree, Contains(Pair(taken_path, fixture.expected.at(taken_path))));
  EXPECT_THAT(tree, Contains(Pair(taken_path + "_", contents)));
}

TEST(RecoveryCompletionTest, AShardWithoutASourceDoesNotKeepTheManagerDown) {
  RecoveryFixture fixture;
  fixture.write_file("/file", 100);
  const std::string lost = fixture.make_directory_on("", 1);
  std::vector<ServerId> manager_voters = fixture.list_voters(kManagerRaftGroup);
  manager_voters.resize(3);
  fixture.erase_replicas(kSecondShardGroup);
  fixture.erase_stores(manager_voters, "0-");

  EXPECT_THAT(fixture.recover_quorum().get_message(), HasSubstr("only the manager was recovered"));
  TestClient reader(fixture.cluster);
  const auto contents = reader.run([](FileSystem& files) { return read_file(files, kRootInode, "file"); });
  ASSERT_OK(contents.get_status());
  EXPECT_TRUE(contents->get_string_view() == fixture.expected.at("/file"));
  EXPECT_THAT(fixture.recover_quorum().get_message(), HasSubstr("--discard-lost-shards"));

  recovery::RecoveryOptions options = fixture.make_options(false);
  options.discards_lost_shards = true;
  ASSERT_OK(fixture.run_recovery(options));
  fixture.expected.erase(lost);
  fixture.write_directories("/later", 3);
  EXPECT_ORIGINAL_TREE();
}

TEST(RecoveryCompletionTest, ABackupReachesACutOffLeaderThroughAnotherServer) {
  RecoveryFixture fixture;
  fixture.write_directories("/d", 3);
  SimulatedClient& client = fixture.cluster.add_rpc_client(Role::kAdministrator);
  const std::string leader_host = fixture.cluster.get_server(fixture.cluster.find_leader(kSecondShardGroup)).host;
  fixture.cluster.get_simulator().set_link_blocked(client.host, leader_host, true);
  ASSERT_OK(fixture.back_up(client));
  fixture.erase_stores(fixture.list_running_servers(), "");
  ASSERT_OK(fixture.restore());
  EXPECT_ORIGINAL_TREE();
}

TEST(ClientReportTest, AReportThatIsSentAgainCountsOnce) {
  RecoveryFixture fixture;
  proto::ReportClientStatistics::Request request;
  request.mutable_statistics()->mutable_reads()->set_error_count(1);
  for (const uint64_t report_id : {1, 3, 1}) {
    request.set_report_id(report_id);
    ASSERT_OK(call_manager<proto::ReportClientStatistics>(fixture, request).get_status());
  }
  EXPECT_EQ(fixture.get_status().client_error_count(), 2);
}

}  // namespace
}  // namespace dcfs
