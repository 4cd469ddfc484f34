// A recovery replaces no state that is newer than its source, and keeps no group that is behind the backup.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/files.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

#define ASSERT_OK(expression) ASSERT_EQ((expression).to_string(), Status().to_string()) << fixture.output

constexpr RaftGroupId kSourceShardGroup = get_raft_group_of_shard(0);

SimulatedClusterOptions make_one_shard_options(uint32_t server_count, uint64_t seed = 1) {
  SimulatedClusterOptions options = RecoveryFixture::make_deployment_options(seed, server_count);
  options.settings["metadata.shards"] = "1";
  return options;
}

// The parameter is the delay of the command, in seconds.
class WaitingElectionTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Seconds, WaitingElectionTest, testing::Values(0, 3, 6, 9));

TEST_P(WaitingElectionTest, AGroupThatWaitsForAPausedVoterIsNotReplaced) {
  RecoveryFixture fixture(make_one_shard_options(5));
  fixture.write_file("/file", 100);
  fixture.crash_servers({0, 1, 2, 3});
  fixture.cluster.get_server(4).process->pause();
  fixture.start_servers({0, 1, 2, 3});
  fixture.run_for(GetParam() * 1s);
  EXPECT_EQ(fixture.run_recovery(fixture.make_options(false, {0, 1, 2, 3, 4})).get_code(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(fixture.output, "");
}

// The parameter is the time between the command's plan and the return of a voter, in units of 500 ms. Another lost
// server is silent, so each survey takes 2 s.
class ReturningVoterTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Delays, ReturningVoterTest, testing::Range(0, 8));

TEST_P(ReturningVoterTest, NoConfirmedFileIsLost) {
  RecoveryFixture fixture(make_one_shard_options(10));
  fixture.write_file("/file", 100);
  const std::vector<ServerId> voters = fixture.list_voters(kSourceShardGroup);
  for (const ServerId id : {voters[0], voters[1], voters[2]}) fixture.cluster.get_server(id).process->pause();
  std::optional<Status> status;
  fixture.start_recovery(status);
  ASSERT_TRUE(fixture.cluster.get_simulator().run_until([&] { return !fixture.output.empty(); }, 2min));
  fixture.run_for(GetParam() * 500ms);
  fixture.cluster.get_server(voters[0]).process->resume();
  ASSERT_NO_FATAL_FAILURE(fixture.create_files_until(status));
  for (const ServerId id : {voters[1], voters[2]}) fixture.cluster.get_server(id).process->resume();
  fixture.run_for(30s);
  // It lifts the fence of a command that was refused.
  std::ignore = fixture.recover_quorum();
  fixture.expect_whole_cluster();
}

TEST(SuspendedReplicaTest, ResumesAfterTheCommandIsPausedAndTheCommandThenReplacesNothing) {
  RecoveryFixture fixture(make_one_shard_options(10));
  const std::vector<ServerId> voters = fixture.list_voters(kSourceShardGroup);
  for (const ServerId id : {voters[0], voters[1], voters[2]}) fixture.cluster.get_server(id).process->pause();
  std::optional<Status> status;
  SimulatedClient& client = fixture.start_recovery(status);
  ASSERT_TRUE(fixture.cluster.get_simulator().run_until([&] { return !fixture.output.empty(); }, 2min));
  fixture.run_for(3s);
  ASSERT_FALSE(status);
  client.process->pause();
  fixture.cluster.get_server(voters[0]).process->resume();
  fixture.run_for(20s);
  fixture.write_file("/file", 100);
  client.process->resume();
  ASSERT_TRUE(fixture.cluster.get_simulator().run_until([&] { return status.has_value(); }, 2min));
  EXPECT_FALSE(status->is_ok());
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

// The parameter is the Raft group that the first recovery replaces.
class SupersededQuorumTest : public testing::TestWithParam<RaftGroupId> {};

INSTANTIATE_TEST_SUITE_P(Groups, SupersededQuorumTest, testing::Values(kManagerRaftGroup, kSourceShardGroup));

TEST_P(SupersededQuorumTest, IsReplacedByANewerBackupAlthoughNoServerKnowsOfItsGeneration) {
  RecoveryFixture fixture(make_one_shard_options(12));
  std::vector<ServerId> lost_servers = fixture.list_voters(GetParam());
  lost_servers.resize(3);
  fixture.crash_servers(lost_servers);
  ASSERT_OK(fixture.recover_quorum());
  fixture.run_for(1min);
  fixture.run_fsck();
  fixture.write_directories("/d", 3);
  ASSERT_OK(fixture.back_up());
  const uint64_t backup_epoch = fixture.get_status().map_epoch();

  fixture.erase_stores(fixture.list_running_servers(), "");
  fixture.start_servers(lost_servers);
  fixture.run_for(10s);
  ASSERT_OK(fixture.restore());
  EXPECT_GT(fixture.get_status().map_epoch(), backup_epoch);
  fixture.expect_whole_cluster();
}

// Servers 0 and 1 are rolled back with their drives to before "/lost", which 3 and 4 have missed. Only 2 has it.
void lose_committed_entries(RecoveryFixture& fixture) {
  SimulatedCluster& cluster = fixture.cluster;
  fixture.crash_servers({3, 4});
  fixture.run_for(5s);
  const std::array old_disks{cluster.get_server(0).engine, cluster.get_server(1).engine};
  const std::array old_drives{*cluster.get_server(0).drives[0], *cluster.get_server(1).drives[0]};
  fixture.make_directory("/lost");
  ASSERT_OK(fixture.back_up());
  fixture.run_for(2s);
  cluster.crash_client(fixture.writer.get_client());
  fixture.crash_servers({0, 1, 2});
  for (const ServerId id : {0, 1}) {
    cluster.get_server(id).engine.restore(old_disks.at(id));
    cluster.get_server(id).drives[0]->restore(old_drives.at(id));
  }
  fixture.start_servers({0, 1, 3, 4});
  fixture.run_for(10s);
}

TEST(RolledBackQuorumTest, IsReplacedByANewerBackupOnlyWithTheOption) {
  RecoveryFixture fixture(make_one_shard_options(5));
  ASSERT_NO_FATAL_FAILURE(lose_committed_entries(fixture));
  recovery::RecoveryOptions options = fixture.make_options(true, {0, 1, 2, 3, 4});
  for (const bool is_dry_run : {true, false}) {
    options.is_dry_run = is_dry_run;
    ASSERT_THAT(fixture.run_recovery(options).get_message(), HasSubstr("--trust-backup"));
  }
  options.trusts_backup = true;
  ASSERT_OK(fixture.run_recovery(options));
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST(RolledBackQuorumTest, AHolderThatReturnsAfterItsReplacementIsKeptAndReported) {
  RecoveryFixture fixture(make_one_shard_options(5));
  ASSERT_NO_FATAL_FAILURE(lose_committed_entries(fixture));
  fixture.cluster.add_server();
  fixture.run_for(2min);
  ASSERT_THAT(fixture.list_voters(kSourceShardGroup), testing::Not(testing::Contains(2)));
  // The holder's replicas do not know the new member, so they call no leader.
  SimulatedClient& client = fixture.cluster.get_administrator();
  for (const RaftGroupId raft_group : {kManagerRaftGroup, kSourceShardGroup}) {
    proto::TransferLeadership::Request request;
    request.set_raft_group_id(raft_group);
    for (const auto& member : client.cluster->get_map().get_raft_groups().find(raft_group)->members()) {
      if (member.server_id() == 5) request.set_replica_id(member.replica_id());
    }
    ASSERT_OK(fixture.cluster
                  .run(client,
                       [&] { return client.cluster->call_leader<proto::TransferLeadership>(raft_group, request, 10s); })
                  .get_status());
  }
  fixture.start_servers({2});
  fixture.run_for(1min);
  EXPECT_THAT(*fixture.cluster.get_server(2).engine.list_stores(),
              testing::Contains(testing::StartsWith("diverged-1-")));
  EXPECT_NE(fixture.get_status().health(), proto::GetClusterStatus::HEALTHY);
}

// The parameters are the number of shards, and the Raft group that keeps only a lagging member.
class LaggingMemberTest : public testing::TestWithParam<std::pair<int, RaftGroupId>> {};

INSTANTIATE_TEST_SUITE_P(Groups, LaggingMemberTest,
                         testing::Values(std::pair(1, kSourceShardGroup), std::pair(1, kManagerRaftGroup),
                                         std::pair(14, get_raft_group_of_shard(13))));

TEST_P(LaggingMemberTest, IsNotTheSourceIfTheLatestBackupIsNewer) {
  const auto [shard_count, raft_group] = GetParam();
  SimulatedClusterOptions options = make_one_shard_options(12);
  options.settings["metadata.shards"] = std::to_string(shard_count);
  options.settings["rebuild.grace_period"] = "1h";
  RecoveryFixture fixture(options);
  ASSERT_OK(fixture.back_up());
  const ServerId lagging_id = fixture.list_voters(raft_group).back();
  fixture.crash_servers({lagging_id});
  fixture.run_for(5s);
  fixture.make_directory_on("", shard_count - 1);
  ASSERT_OK(fixture.back_up());
  fixture.erase_stores(fixture.list_running_servers(), fmt::format("{}-", raft_group));
  fixture.start_servers({lagging_id});
  EXPECT_THAT(fixture.recover_quorum().get_message(), HasSubstr("older than the latest backup"));
  ASSERT_OK(fixture.restore());
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST(IsolatedManagerReplicaTest, ItsOldMapDoesNotHideTheLatestBackup) {
  RecoveryFixture fixture(make_one_shard_options(12));
  const ServerId isolated_id = fixture.list_voters(kManagerRaftGroup).back();
  std::vector<ServerId> other_ids = fixture.list_running_servers();
  std::erase(other_ids, isolated_id);
  fixture.set_partition({isolated_id}, other_ids);
  fixture.run_for(5s);
  ASSERT_OK(fixture.back_up());
  fixture.erase_stores(other_ids, "0-");
  fixture.cluster.get_simulator().unblock_all_links();
  EXPECT_THAT(fixture.recover_quorum().get_message(), HasSubstr("older than the latest backup"));
}

// The parameter tells whether the operator gives up the backup.
class LastSurvivorTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(Option, LastSurvivorTest, testing::Bool());

// The survivor's own state of the manager still lists it as a member.
TEST_P(LastSurvivorTest, AFormerMemberOfEveryGroupIsTheSourceOnlyWithTheOption) {
  RecoveryFixture fixture(make_one_shard_options(5));
  fixture.write_file("/old", 100);
  const Tree old_tree = fixture.expected;
  fixture.crash_servers({4});
  fixture.cluster.add_server();
  fixture.run_for(1min);
  fixture.make_directory("/new");
  ASSERT_OK(fixture.back_up());
  fixture.erase_stores(fixture.list_running_servers(), "");
  fixture.start_servers({4});
  recovery::RecoveryOptions options = fixture.make_options(false, fixture.list_running_servers());
  ASSERT_THAT(fixture.run_recovery(options).get_message(), HasSubstr("--accept-former-member"));
  options.accepts_former_member = GetParam();
  if (!GetParam()) options.backup_path = fixture.backup_path;
  ASSERT_OK(fixture.run_recovery(options));
  EXPECT_THAT(list_differences(fixture.read_tree(), GetParam() ? old_tree : fixture.expected), IsEmpty());
}

// A known issue (L18): only voters keep evidence of a committed entry.
TEST(RolledBackQuorumTest, IsDetectedByTheServersThatAreNotVoters) {
  RecoveryFixture fixture(make_one_shard_options(12));
  SimulatedCluster& cluster = fixture.cluster;
  const std::vector<ServerId> voters = fixture.list_voters(kSourceShardGroup);
  std::map<ServerId, std::pair<SimulatedKeyValueEngine, SimulatedDrive>> old_disks;
  for (const ServerId id : voters)
    old_disks.try_emplace(id, cluster.get_server(id).engine, *cluster.get_server(id).drives[0]);
  fixture.make_directory("/lost");
  fixture.run_for(5s);
  fixture.crash_servers(voters);
  for (const auto& [id, disks] : old_disks) {
    cluster.get_server(id).engine.restore(disks.first);
    cluster.get_server(id).drives[0]->restore(disks.second);
  }
  fixture.start_servers(voters);
  fixture.run_for(30s);
  const int error_number = TestClient(cluster).lookup("lost").get_status().to_errno();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(error_number, ENOENT), "error_number");
}

// The parameter tells whether the operator has a backup.
class FormerMemberTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(Backup, FormerMemberTest, testing::Bool());

TEST_P(FormerMemberTest, IsTheSourceOnlyWithTheOption) {
  RecoveryFixture fixture(make_one_shard_options(12));
  fixture.write_file("/old", 100);
  const Tree old_tree = fixture.expected;
  const ServerId former_id = fixture.list_voters(kSourceShardGroup).back();
  fixture.crash_servers({former_id});
  fixture.run_for(1min);
  fixture.write_file("/new", 100);
  ASSERT_OK(fixture.back_up());
  fixture.erase_replicas(kSourceShardGroup);
  fixture.start_servers({former_id});
  recovery::RecoveryOptions options = fixture.make_options(false);
  for (const bool is_dry_run : {true, false}) {
    options.is_dry_run = is_dry_run;
    ASSERT_THAT(fixture.run_recovery(options).get_message(), HasSubstr("no longer a member"));
  }
  options.accepts_former_member = true;
  ASSERT_OK(GetParam() ? fixture.restore() : fixture.run_recovery(options));
  EXPECT_THAT(list_differences(fixture.read_tree(), GetParam() ? fixture.expected : old_tree), IsEmpty());
}

TEST(UncheckedBackupTest, ReplacesNeitherTheFileNorThePinsOfThePreviousOne) {
  RecoveryFixture fixture(make_one_shard_options(12));
  ASSERT_OK(fixture.back_up());
  fixture.erase_replicas(kSourceShardGroup);
  ASSERT_OK(fixture.restore());
  const Result<std::string> previous_contents = read_text_file(fixture.backup_path);
  EXPECT_THAT(fixture.back_up().get_message(), HasSubstr("was not replaced"));
  EXPECT_TRUE(*read_text_file(fixture.backup_path) == *previous_contents);
  recovery::RecoveryOptions options = fixture.make_options(true);
  options.is_dry_run = true;
  ASSERT_OK(fixture.run_recovery(options));
  options.backup_path = fixture.backup_path.string() + ".unchecked";
  ASSERT_OK(fixture.run_recovery(options));

  fixture.run_fsck();
  ASSERT_OK(fixture.back_up());
  EXPECT_TRUE(*read_text_file(fixture.backup_path) != *previous_contents);
}

TEST(ForeignBackupTest, IsNotReplacedByThatOfAnotherInit) {
  const raft::TemporaryDirectory directory;
  const std::filesystem::path saved_path = directory.get_path() / "backup";
  {
    RecoveryFixture fixture(make_one_shard_options(5, /*seed=*/2));
    ASSERT_OK(fixture.back_up());
    std::filesystem::copy_file(fixture.backup_path, saved_path);
  }
  RecoveryFixture fixture(make_one_shard_options(5));
  std::filesystem::copy_file(saved_path, fixture.backup_path);
  EXPECT_THAT(fixture.back_up().get_message(), HasSubstr("was not replaced"));
  EXPECT_TRUE(*read_text_file(fixture.backup_path) == *read_text_file(saved_path));
}

TEST(UncheckedBackupTest, ASupersededQuorumDoesNotReplaceTheFile) {
  RecoveryFixture fixture(make_one_shard_options(7));
  ASSERT_OK(fixture.back_up());
  std::vector<ServerId> lost_servers = fixture.list_voters(kSourceShardGroup);
  std::ranges::sort(lost_servers);
  lost_servers.pop_back();
  fixture.crash_servers(lost_servers);
  const std::vector<ServerId> fenced_servers = fixture.list_running_servers();
  recovery::RecoveryOptions options = fixture.make_options(false, fenced_servers);
  options.is_forced = true;
  ASSERT_OK(fixture.run_recovery(options));
  fixture.crash_servers(fenced_servers);
  fixture.start_servers(lost_servers);
  fixture.run_for(20s);
  EXPECT_THAT(fixture.back_up().get_message(), HasSubstr("superseded the metadata"));
}

// The parameter tells whether the cluster is restored from the newer backup.
class OutdatedBackupTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(NewerSource, OutdatedBackupTest, testing::Bool());

TEST_P(OutdatedBackupTest, TheDryRunApprovesOnlyTheSourceOfTheRestore) {
  RecoveryFixture fixture(make_one_shard_options(12));
  recovery::RecoveryOptions source_options = fixture.make_options(true);
  recovery::RecoveryOptions other_options = source_options;
  const std::filesystem::path older_path = fixture.backup_path.string() + ".older";
  (GetParam() ? other_options : source_options).backup_path = older_path;
  ASSERT_OK(fixture.back_up());
  std::filesystem::rename(fixture.backup_path, older_path);
  ASSERT_OK(fixture.back_up());
  fixture.erase_stores(fixture.list_running_servers(), "");
  ASSERT_OK(fixture.run_recovery(source_options));
  fixture.run_fsck();
  source_options.is_dry_run = other_options.is_dry_run = true;
  ASSERT_OK(fixture.run_recovery(source_options));
  EXPECT_EQ(fixture.run_recovery(other_options).get_code(), ErrorCode::kStaleVersion);
}

}  // namespace
}  // namespace dcfs
