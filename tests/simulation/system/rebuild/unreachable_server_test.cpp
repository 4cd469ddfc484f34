#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

constexpr RaftGroupId kRootShardGroup = get_raft_group_of_shard(0);

SimulatedClusterOptions make_unreachable_server_options(uint64_t seed) {
  SimulatedClusterOptions options = make_small_stripe_options(seed);
  options.settings["rebuild.grace_period"] = "10s";
  return options;
}

// A firewall drops the connections to a server's port, but not those that the server opens. The parameter is the seed.
class UnreachableServerTest : public testing::TestWithParam<uint64_t> {
 protected:
  UnreachableServerTest() {
    cluster.write_files(4, 300 * kKiB);
    EXPECT_TRUE(cluster.wait_until_healthy());
  }

  void set_blocked(const Address& address, bool is_blocked) {
    Simulator& simulator = cluster.get_simulator();
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
      simulator.set_address_blocked(cluster.get_server(id).host, address, is_blocked);
    }
    for (int index = 0; index < 10; ++index) {
      simulator.set_address_blocked(fmt::format("client-{}", index), address, is_blocked);
    }
  }

  size_t count_up_servers() {
    return std::ranges::count(cluster.get_status()->servers(), proto::UP,
                              [](const auto& server) { return server.record().state(); });
  }

  ClusterWithFiles cluster{make_unreachable_server_options(GetParam())};
  TestClient writer{cluster};
  TestClient reader{cluster};
};

INSTANTIATE_TEST_SUITE_P(Seeds, UnreachableServerTest, testing::Range<uint64_t>(1, 4));

TEST_P(UnreachableServerTest, ALeaderHandsOverAndCallsKeepTheirBounds) {
  for (const RaftGroupId raft_group : {kRootShardGroup, kManagerRaftGroup}) {
    const ServerId leader = cluster.find_leader(raft_group);
    set_blocked(cluster.get_server(leader).record.address(), true);
    for (int index = 0; index < 10; ++index) {
      const TimePoint start_time = cluster.get_now();
      const std::string name = fmt::format("{}-{}", raft_group, index);
      ASSERT_TRUE(
          writer.run([&](FileSystem& files) { return write_file(files, kRootInode, name, make_test_data(kMiB, 1)); })
              .is_ok());
      EXPECT_LT(cluster.get_now() - start_time, 5s);
      cluster.run_for(500ms);
    }
    EXPECT_NE(cluster.find_leader(raft_group), leader);
    ASSERT_TRUE(cluster.wait_for_server_state(leader, proto::OUT, 30s));
    ASSERT_TRUE(cluster.wait_until_healthy());
  }
  EXPECT_EQ(count_up_servers(), cluster.get_server_count() - 2);
}

// With two followers unable to campaign, none can take over.
TEST_P(UnreachableServerTest, ALeaderThatCannotHandOverRevokesNoLease) {
  const CreatedFile file = writer.create("log");
  const InodeId inode_id = file.attributes.inode_id();
  const ServerId leader = cluster.find_leader(kRootShardGroup);
  std::vector<Address> addresses;
  for (const auto& member :
       cluster.get_administrator().cluster->get_map().get_raft_groups().find(kRootShardGroup)->members()) {
    addresses.push_back(member.address());
  }
  const auto set_cut = [&](bool is_cut) {
    for (const Address& address : addresses) {
      for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
        if (id != leader) cluster.get_simulator().set_address_blocked(cluster.get_server(id).host, address, is_cut);
      }
      cluster.get_simulator().set_address_blocked(writer.get_client().host, address, is_cut);
    }
  };
  ASSERT_TRUE(writer.write(file.handle, 0, "acknowledged").is_ok());
  set_cut(true);
  reader.spawn(
      [inode_id](FileSystem& files) -> Task<> { EXPECT_TRUE((co_await files.get_attributes(inode_id)).is_ok()); });
  cluster.run_for(6s);
  set_cut(false);
  cluster.run_for(5s);
  EXPECT_TRUE(writer.close(file.handle).is_ok());
  EXPECT_EQ(reader.read(reader.open(inode_id, kReadOnly), 0, 100), "acknowledged");
}

TEST_P(UnreachableServerTest, AServerWithAnUnreachableDataPortIsRebuiltAndStaysOutUntilItAnswers) {
  const ServerId id = (cluster.find_leader(kManagerRaftGroup) + 1) % cluster.get_server_count();
  set_blocked(cluster.get_server(id).record.data_address(), true);
  ASSERT_TRUE(cluster.wait_for_server_state(id, proto::DOWN, 20s));
  EXPECT_TRUE(cluster.get_status()->servers(id).is_unreachable());
  EXPECT_NE(cluster.get_status()->health(), proto::GetClusterStatus::HEALTHY);
  ASSERT_TRUE(cluster.wait_for_server_state(id, proto::OUT, 15s));
  cluster.expect_full_redundancy();

  const ServerId leader = cluster.find_leader(kManagerRaftGroup);
  cluster.crash_server(leader);
  cluster.start_server(leader);
  EXPECT_FALSE(cluster.wait_for_server_state(id, proto::UP, 20s));
  set_blocked(cluster.get_server(id).record.data_address(), false);
  EXPECT_TRUE(cluster.wait_for_server_state(id, proto::UP, 10s));
  EXPECT_FALSE(cluster.get_status()->servers(id).is_unreachable());
}

TEST_P(UnreachableServerTest, AServerThatAcceptsNoNewConnectionsIsOutUntilItDoes) {
  cluster.run_for(5s);
  for (const bool is_leader : {false, true}) {
    const ServerId id = (cluster.find_leader(kManagerRaftGroup) + (is_leader ? 0 : 1)) % cluster.get_server_count();
    const proto::ServerRecord& server = cluster.get_server(id).record;
    const Address& address = is_leader ? server.address() : server.data_address();
    cluster.get_simulator().set_connects_blocked(address, true);
    ASSERT_TRUE(cluster.wait_for_server_state(id, proto::DOWN, 30s));
    ASSERT_TRUE(cluster.wait_for_server_state(id, proto::OUT, 15s));
    cluster.expect_full_redundancy();
    cluster.get_simulator().set_connects_blocked(address, false);
    ASSERT_TRUE(cluster.wait_for_server_state(id, proto::UP, 10s));
    ASSERT_TRUE(cluster.wait_until_healthy());
  }
}

TEST_P(UnreachableServerTest, AMajorityWhoseProcessesHaveEndedIsDownWithinTheDownTimeout) {
  const auto& members =
      cluster.get_administrator().cluster->get_map().get_raft_groups().find(kManagerRaftGroup)->members();
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
    if (std::ranges::count(members, id, &proto::RaftMember::server_id) == 0) cluster.crash_server(id);
  }
  cluster.run_for(2500ms);
  EXPECT_EQ(count_up_servers(), members.size());
}

TEST_P(UnreachableServerTest, TwoServersThatReachNoDataPortMarkNoOtherDown) {
  for (const ServerId prober : {3, 4}) {
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
      cluster.get_simulator().set_address_blocked(cluster.get_server(prober).host,
                                                  cluster.get_server(id).record.data_address(), true);
    }
  }
  cluster.run_for(30s);
  EXPECT_EQ(count_up_servers(), cluster.get_server_count());
}

// The handshake with a listener that is no server of this cluster fails with kPermissionDenied.
TEST_P(UnreachableServerTest, RejectsForeignClusterListenerAtLeaderAddress) {
  for (const RaftGroupId raft_group : {kManagerRaftGroup, kRootShardGroup}) {
    SimulatedServer& server = cluster.get_server(cluster.find_leader(raft_group));
    cluster.crash_server(server.record.id());
    server.process->run_function([&] {
      server.transport = server.process->create_transport(Role::kClient);
      server.control_endpoint = std::make_unique<RpcEndpoint>(*server.transport);
      EXPECT_TRUE(server.control_endpoint->listen(server.record.address()).is_ok());
    });
    const auto write = [&](FileSystem& files) {
      return write_file(files, kRootInode, server.host, make_test_data(kMiB, 1));
    };
    EXPECT_TRUE(writer.run(write).is_ok());
    ASSERT_TRUE(cluster.wait_for_server_state(server.record.id(), proto::DOWN, 10s));
  }
  cluster.run_for(5s);
  EXPECT_EQ(count_up_servers(), cluster.get_server_count() - 2);
}

// The servers work, but their heartbeats cannot arrive.
TEST_P(UnreachableServerTest, ReadsSucceedAsSoonAsThreeServersThatWereMarkedOutReportAgain) {
  cluster.write_files(60, 40 * kKiB);
  const auto set_cut = [&](bool is_cut) {
    for (const ServerId id : {9, 10, 11}) {
      for (ServerId other = 0; other < cluster.get_server_count(); ++other) {
        cluster.get_simulator().set_address_blocked(cluster.get_server(id).host,
                                                    cluster.get_server(other).record.address(), is_cut);
      }
    }
  };
  set_cut(true);
  for (const ServerId id : {9, 10, 11}) ASSERT_TRUE(cluster.wait_for_server_state(id, proto::OUT, 30s));
  cluster.run_for(20s);
  set_cut(false);
  const TimePoint start_time = cluster.get_now();
  cluster.expect_readable_files();
  EXPECT_LT(cluster.get_now() - start_time, 5s);
  cluster.expect_full_redundancy();
}

}  // namespace
}  // namespace dcfs
