#include "admin/recovery/lineage/move_confirmation.h"
#include "admin/recovery/recovery.h"
#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

std::set<ReplicaId> list_replica_ids(ClusterWithFiles& cluster) {
  std::set<ReplicaId> replica_ids;
  for (const auto& [id, record] : cluster.get_administrator().cluster->get_map().get_raft_groups().get_records()) {
    for (const proto::RaftMember& member : record.members()) {
      EXPECT_EQ(member.address(), cluster.get_server(member.server_id()).record.address());
      replica_ids.insert(member.replica_id());
    }
  }
  return replica_ids;
}

std::vector<Address> list_addresses(ClusterWithFiles& cluster) {
  std::vector<Address> addresses(cluster.get_server_count());
  for (ServerId id = 0; id < addresses.size(); ++id) addresses[id] = cluster.get_server(id).record.address();
  return addresses;
}

Status confirm_moves(ClusterWithFiles& cluster) {
  SimulatedClient& client = cluster.get_administrator();
  return cluster.run(client, [&] { return recovery::confirm_moves(*client.endpoint, list_addresses(cluster)); })
      .get_status();
}

void move_servers(ClusterWithFiles& cluster, ServerId first_id, uint32_t count) {
  std::vector<ServerId> ids(count);
  std::ranges::generate(ids, [&] { return first_id++ % cluster.get_server_count(); });
  for (const ServerId id : ids) cluster.crash_server(id);
  for (const ServerId id : ids) cluster.change_address(id);
  for (const ServerId id : ids) cluster.begin_server_start(id);
  if (count < 3) return;
  const auto has_started = [&](ServerId id) { return cluster.get_server(id).startup.get_task_count() == 0; };
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return std::ranges::all_of(ids, has_started); }, 1min));
  ASSERT_EQ(confirm_moves(cluster).get_message(), "");
}

TEST(MoveConfirmationTest, IsRefusedWhileAServerIsStarting) {
  ClusterWithFiles cluster(make_small_stripe_options(1));
  // A starting server waits for its silent seeds before it serves a survey.
  cluster.crash_server(0);
  for (ServerId id = 1; id < cluster.get_server_count(); ++id)
    cluster.get_simulator().set_address_blocked(cluster.get_server(0).host, cluster.get_server(id).record.address(),
                                                true);
  cluster.begin_server_start(0);
  cluster.get_simulator().run_for(100ms);
  EXPECT_EQ(confirm_moves(cluster).get_code(), ErrorCode::kUnavailable);
  cluster.get_simulator().run_for(5s);
  EXPECT_EQ(confirm_moves(cluster).get_message(), "");
}

// The parameters are the seed, and how many servers move, starting with the manager's leader.
class AddressChangeTest : public testing::TestWithParam<std::tuple<uint64_t, uint32_t>> {};

INSTANTIATE_TEST_SUITE_P(Seeds, AddressChangeTest,
                         testing::Combine(testing::Range<uint64_t>(1, 5), testing::Values(1, 3, 11)));

TEST_P(AddressChangeTest, ReplicasKeepTheirStateAndConnectedClientsFollow) {
  ClusterWithFiles cluster(make_small_stripe_options(std::get<0>(GetParam())));
  cluster.write_files(2, 300 * kKiB);
  TestClient client(cluster);
  const std::set<ReplicaId> replica_ids = list_replica_ids(cluster);
  move_servers(cluster, cluster.find_leader(kManagerRaftGroup), std::get<1>(GetParam()));
  EXPECT_TRUE(client.run([&](FileSystem& files) { return cluster.verify_file(files, 0); }).is_ok());
  cluster.run_for(15s);
  EXPECT_EQ(list_replica_ids(cluster), replica_ids);
  cluster.write_files(1, 300 * kKiB);
  cluster.expect_full_redundancy();
  // A server counts as down before its new address is accepted, and two that are down start a rebuild.
  if (std::get<1>(GetParam()) == 1) EXPECT_EQ(cluster.get_status()->rebuilt_bytes(), 0);
}

TEST(MovedServersTest, AReadThatWaitsForTheOldAddressesFollows) {
  ClusterWithFiles cluster(make_small_stripe_options(1));
  cluster.write_files(1, 300 * kKiB);
  TestClient client(cluster);
  ASSERT_TRUE(client.lookup("0").is_ok());
  cluster.set_drives_reachable(client.get_client(), false);
  client.spawn([&](FileSystem& files) -> Task<> { EXPECT_TRUE((co_await cluster.verify_file(files, 0)).is_ok()); });
  cluster.run_for(100ms);
  move_servers(cluster, 1, 6);
  cluster.run_for(5s);
  cluster.set_drives_reachable(client.get_client(), true);
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return client.is_idle(); }, 10s));
}

TEST(MovedLeaderTest, IsReachedBeforeTheMapHasItsAddress) {
  size_t moved_leader_count = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    ClusterWithFiles cluster({.seed = seed, .server_count = 5});
    cluster.run_for(2s);
    const ServerId leader = cluster.find_leader(kManagerRaftGroup);
    const ServerId follower = (leader + 1) % 5;
    cluster.set_isolated(leader, true);
    move_servers(cluster, follower, 1);
    const TimePoint start_time = cluster.get_now();
    moved_leader_count += cluster.find_leader(kManagerRaftGroup) == follower;
    EXPECT_LT(cluster.get_now() - start_time, 3s) << "seed " << seed;
  }
  EXPECT_GT(moved_leader_count, 0);
}

// The parameters are the seed, and how long the duplicate runs before the partition, in seconds.
class DuplicateServerTest : public testing::TestWithParam<std::tuple<uint64_t, int>> {};

INSTANTIATE_TEST_SUITE_P(Seeds, DuplicateServerTest,
                         testing::Combine(testing::Range<uint64_t>(1, 5), testing::Values(0, 3)));

TEST_P(DuplicateServerTest, ADuplicateOfALiveServerGivesAMinorityNoQuorum) {
  ClusterWithFiles cluster({.seed = std::get<0>(GetParam()), .server_count = 5});
  ASSERT_TRUE(cluster.wait_until_healthy());
  const ServerId leader = cluster.find_leader(kManagerRaftGroup);
  const ServerId original = (leader + 2) % 5;
  const ServerId duplicate = cluster.add_server();
  cluster.wipe_server(duplicate);
  cluster.get_server(duplicate).record.set_id(original);
  cluster.get_server(duplicate).engine.restore(cluster.get_server(original).engine);
  cluster.begin_server_start(duplicate);
  cluster.run_for(std::get<1>(GetParam()) * 1s);
  const std::set<ServerId> minority{leader, (leader + 1) % 5, duplicate};
  for (const ServerId inner : minority) {
    for (ServerId outer = 0; outer < 5; ++outer) {
      if (minority.contains(outer)) continue;
      cluster.get_simulator().set_link_blocked(cluster.get_server(inner).host, cluster.get_server(outer).host, true);
      cluster.get_simulator().set_link_blocked(cluster.get_server(outer).host, cluster.get_server(inner).host, true);
    }
  }
  cluster.run_for(2s);
  for (int count = 0; count < 100; ++count) {
    for (const ServerId id : minority) {
      ASSERT_EQ(
          std::ranges::count(cluster.get_server(id).control->list_replicas(), true, &proto::ReplicaReport::is_leader),
          0);
    }
    cluster.run_for(100ms);
  }
}

TEST(CopiedServersTest, CopiesOfThreeVotersElectNoLeaderAndAreNotConfirmed) {
  ClusterWithFiles cluster({.server_count = 5});
  ASSERT_TRUE(cluster.wait_until_healthy());
  std::vector<ServerId> copies;
  for (ServerId original = 0; original < 3; ++original) {
    SimulatedServer& copy = cluster.get_server(copies.emplace_back(cluster.add_server()));
    cluster.wipe_server(copies.back());
    copy.record.set_id(original);
    copy.engine.restore(cluster.get_server(original).engine);
    for (ServerId id = 0; id < 5; ++id) {
      cluster.get_simulator().set_link_blocked(copy.host, cluster.get_server(id).host, true);
      cluster.get_simulator().set_link_blocked(cluster.get_server(id).host, copy.host, true);
    }
  }
  for (const ServerId id : copies) cluster.start_server(id);
  const auto is_leader = [&](ServerId id) {
    return std::ranges::any_of(cluster.get_server(id).control->list_replicas(), &proto::ReplicaReport::is_leader);
  };
  EXPECT_FALSE(cluster.get_simulator().run_until([&] { return std::ranges::any_of(copies, is_leader); }, 1min));
  EXPECT_NE(confirm_moves(cluster).get_message().find("both have id"), std::string::npos);
}

TEST(AllAddressesTest, ARecoveryNamesTheConfirmationInsteadOfReplacingMovedReplicas) {
  ClusterWithFiles cluster({.server_count = 5});
  for (ServerId id = 0; id < 5; ++id) move_servers(cluster, id, 1);
  cluster.run_for(5s);
  SimulatedClient& client = cluster.add_unconnected_client(Role::kAdministrator);
  const recovery::RecoveryOptions options{.servers = list_addresses(cluster), .report = [](const auto&) {}};
  const Status status = cluster.run(client, [&] { return recovery::recover_metadata(*client.cluster, options); });
  EXPECT_NE(status.get_message().find("confirm-addresses"), std::string::npos) << status.get_message();
}

TEST(AllAddressesTest, EveryServerCanMoveAgainBeforeTheFirstMoveIsRecorded) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    ClusterWithFiles cluster(make_small_stripe_options(seed));
    cluster.write_files(2, 300 * kKiB);
    move_servers(cluster, 0, cluster.get_server_count());
    cluster.run_for(seed * 700ms);
    move_servers(cluster, 0, cluster.get_server_count());
    cluster.run_for(15s);
    cluster.write_files(1, 300 * kKiB);
    cluster.expect_readable_files();
    EXPECT_TRUE(cluster.check_pieces().is_clean());
  }
}

}  // namespace
}  // namespace dcfs
