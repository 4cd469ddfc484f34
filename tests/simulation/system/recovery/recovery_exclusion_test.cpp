// A recovery replaces no group that works, whether another recovery has bootstrapped it or it never lost its quorum.
#include <gmock/gmock.h>

#include "admin/recovery/recovery_lock.h"
#include "cluster/recovery/generation.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

#define ASSERT_OK(expression) ASSERT_EQ((expression).to_string(), Status().to_string()) << fixture.output

const std::vector<ServerId> kAscending{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
const std::vector<ServerId> kRotated{6, 7, 8, 9, 10, 11, 0, 1, 2, 3, 4, 5};

struct BackgroundRecovery {
  BackgroundRecovery(RecoveryFixture& fixture, const std::vector<ServerId>& listed_servers)
      : client(fixture.cluster.add_unconnected_client(Role::kAdministrator)),
        options(fixture.make_options(true, listed_servers)) {
    options.report = [this](const std::string& line) { output += line; };
    client.process->run_function([&] {
      client.scope->spawn(
          [this]() -> Task<> { status = co_await recovery::recover_metadata(*client.cluster, options); });
    });
  }

  SimulatedClient& client;
  recovery::RecoveryOptions options;
  std::string output;
  std::optional<Status> status;
};

void add_recovered_replicas(RecoveryFixture& fixture, RaftGroupId raft_group, std::set<ReplicaId>& replica_ids) {
  for (const ServerId id : fixture.list_running_servers()) {
    for (const proto::ReplicaReport& replica : fixture.cluster.get_server(id).control->list_replicas()) {
      if (replica.raft_group_id() == raft_group && get_first_term(replica.term()) != 0)
        replica_ids.insert(replica.replica_id());
    }
  }
}

class ConcurrentRecoveryTest : public testing::TestWithParam<uint64_t> {
 protected:
  ConcurrentRecoveryTest() {
    fixture.write_directories("/d", 3);
    EXPECT_TRUE(fixture.back_up().is_ok());
    fixture.erase_replicas(raft_group);
    simulator.set_network_delay(100us, 5ms);
  }

  RecoveryFixture fixture{RecoveryFixture::make_deployment_options(GetParam())};
  Simulator& simulator = fixture.cluster.get_simulator();
  const RaftGroupId raft_group = GetParam() % 2;
};

TEST_P(ConcurrentRecoveryTest, TwoCommandsFoundAGroupOnce) {
  const BackgroundRecovery first(fixture, kAscending);
  const BackgroundRecovery second(fixture, kRotated);
  std::set<ReplicaId> replica_ids;
  ASSERT_TRUE(simulator.run_until(
      [&] {
        add_recovered_replicas(fixture, raft_group, replica_ids);
        return first.status && second.status;
      },
      3min));
  EXPECT_EQ(replica_ids.size(), 5);
  EXPECT_THAT((std::vector{first.status->get_code(), second.status->get_code()}),
              testing::UnorderedElementsAre(ErrorCode::kOk, ErrorCode::kAlreadyExists));
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST(RecoveryLockTest, AWaitingCommandKeepsNoLockThatTheRunningOneNeeds) {
  SimulatedCluster cluster({.server_count = 5});
  std::vector<Address> addresses(cluster.get_server_count());
  for (ServerId id = 0; id < addresses.size(); ++id) addresses[id] = cluster.get_server(id).record.address();
  std::vector<std::string> errors;
  // Like a recovery, it locks the servers again after a later survey.
  const auto start_command = [&](SimulatedClient& client) {
    client.process->run_function([&] {
      client.scope->spawn([&]() -> Task<> {
        recovery::RecoveryLock lock(client.cluster->get_endpoint());
        recovery::ClusterSurvey survey(client.cluster->get_endpoint(), addresses);
        for (int count = 0; count < 2; ++count) {
          EXPECT_TRUE((co_await survey.refresh()).is_ok());
          const Status status = co_await lock.acquire(survey);
          errors.push_back(status.get_message());
          co_await sleep_for(5s);
        }
      });
    });
  };
  SimulatedClient& first = cluster.add_unconnected_client(Role::kAdministrator);
  cluster.get_simulator().set_address_blocked(first.host, addresses[0], true);
  start_command(first);
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return !errors.empty(); }, 1min));
  cluster.get_simulator().set_address_blocked(first.host, addresses[0], false);
  start_command(cluster.add_unconnected_client(Role::kAdministrator));
  cluster.get_simulator().run_for(90s);
  EXPECT_THAT(errors, testing::ElementsAre("", "", "", ""));
}

TEST_P(ConcurrentRecoveryTest, ACommandThatWasSuspendedReplacesNothingThatAnotherHasBootstrapped) {
  const BackgroundRecovery suspended(fixture, kAscending);
  ASSERT_TRUE(simulator.run_until([&] { return !suspended.output.empty(); }, 1min));
  fixture.run_for(GetParam() * 8ms);
  suspended.client.process->pause();
  const Status status = fixture.run_recovery(fixture.make_options(true, kRotated));
  ASSERT_TRUE(status.is_ok() || status.get_code() == ErrorCode::kAlreadyExists) << status.to_string();
  fixture.run_for(5s);
  fixture.write_directories("/later", 3);

  suspended.client.process->resume();
  ASSERT_TRUE(simulator.run_until([&] { return suspended.status.has_value(); }, 3min));
  fixture.run_for(5s);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(MetadataRecovery, ConcurrentRecoveryTest, testing::Range<uint64_t>(1, 9));

TEST(RecoveryExclusionTest, ServersThatRunAnotherReleaseAreNotTakenForLost) {
  RecoveryFixture fixture;
  ASSERT_OK(fixture.back_up());
  for (const ServerId id : fixture.list_voters(get_raft_group_of_shard(1))) {
    fixture.cluster.crash_server(id);
    SimulatedServer& server = fixture.cluster.get_server(id);
    server.process->run_function([&] {
      server.transport = server.process->create_transport(Role::kServer);
      server.control_endpoint = std::make_unique<RpcEndpoint>(*server.transport);
      EXPECT_TRUE(server.control_endpoint->listen(server.record.address()).is_ok());
      server.startup.spawn([&server]() -> Task<> {
        RpcService service(*server.control_endpoint);
        service.add_method<proto::SurveyServer>(
            Role::kAdministrator, [](auto, CallContext&) -> Task<Result<proto::SurveyServer::Response>> {
              co_return Status(ErrorCode::kUnsupported, "the peer uses wire version 1");
            });
        co_await sleep_until(TimePoint::max());
      });
    });
  }
  EXPECT_THAT(fixture.restore().get_message(), HasSubstr("wire version 1"));
}

TEST(RecoveryExclusionTest, ReplicasThatAFullDiskHasStoppedAreNotTakenForLost) {
  RecoveryFixture fixture;
  ASSERT_OK(fixture.back_up());
  fixture.write_directories("/d", 3);
  const std::vector<ServerId> voters = fixture.list_voters(get_raft_group_of_shard(1));
  for (const ServerId id : voters) fixture.cluster.get_server(id).engine.set_full(true);
  fixture.crash_servers(voters);
  fixture.start_servers(voters);
  EXPECT_THAT(fixture.restore().get_message(), HasSubstr("Free space"));

  for (const ServerId id : voters) fixture.cluster.get_server(id).engine.set_full(false);
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST(RecoveryExclusionTest, AGroupThatReturnsWhileTheCommandIsSuspendedIsNotReplaced) {
  RecoveryFixture fixture;
  ASSERT_OK(fixture.back_up());
  const RaftGroupId first_shard = get_raft_group_of_shard(0);
  const RaftGroupId last_shard = get_raft_group_of_shard(2);
  fixture.erase_replicas(last_shard);
  const std::vector<ServerId> voters = fixture.list_voters(first_shard);
  fixture.crash_servers(voters);
  const BackgroundRecovery suspended(fixture, kAscending);
  Simulator& simulator = fixture.cluster.get_simulator();
  ASSERT_TRUE(simulator.run_until([&] { return suspended.status || !suspended.output.empty(); }, 1min));
  ASSERT_FALSE(suspended.status) << suspended.status->to_string();
  // The command is suspended while it waits for its first activation.
  for (const ServerId id : kAscending) fixture.cluster.get_server(id).engine.set_syncs_per_second(2);
  std::set<ReplicaId> replica_ids;
  ASSERT_TRUE(simulator.run_until(
      [&] {
        add_recovered_replicas(fixture, last_shard, replica_ids);
        return !replica_ids.empty() || suspended.status;
      },
      2min));
  ASSERT_FALSE(suspended.status) << suspended.status->to_string();
  suspended.client.process->pause();
  for (const ServerId id : kAscending) fixture.cluster.get_server(id).engine.set_syncs_per_second(0);
  fixture.start_servers(voters);
  fixture.run_for(20s);
  fixture.write_file("/file", 100);

  suspended.client.process->resume();
  ASSERT_TRUE(simulator.run_until([&] { return suspended.status.has_value(); }, 3min));
  EXPECT_THAT(suspended.status->get_message(), HasSubstr("have returned"));
  ASSERT_OK(fixture.restore());
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

class CutOffAdministratorTest : public testing::TestWithParam<bool> {};

TEST_P(CutOffAdministratorTest, AWorkingShardIsNotReplacedWhileTheManagerIsLost) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(1, 18));
  ASSERT_OK(fixture.back_up());
  fixture.write_directories("/d", 3);
  const std::vector<ServerId> voters = fixture.list_voters(get_raft_group_of_shard(1));
  // After a restart of all servers, none has a map.
  fixture.erase_stores(GetParam() ? fixture.list_running_servers() : fixture.list_voters(kManagerRaftGroup), "0-");
  fixture.run_for(5s);
  SimulatedClient& client = fixture.cluster.add_unconnected_client(Role::kAdministrator);
  for (const ServerId id : voters)
    fixture.cluster.get_simulator().set_link_blocked(client.host, fixture.cluster.get_server(id).host, true);
  const Status status = fixture.cluster.run(
      client, [&] { return recovery::recover_metadata(*client.cluster, fixture.make_options(true)); });
  EXPECT_THAT(status.get_message(), HasSubstr("cannot be reached from here"));

  ASSERT_OK(fixture.restore());
  fixture.run_for(5s);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(MetadataRecovery, CutOffAdministratorTest, testing::Bool());

}  // namespace
}  // namespace dcfs
