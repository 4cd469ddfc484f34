// Combinations of faults that the random fault simulation draws about once in 10,000 seeds.
#include "proto/rpc.pb.h"
#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

// The bounds of P3, with 500 ms for the healthy time.
constexpr Duration kReadLimit = 2500ms;
constexpr Duration kOperationLimit = 5500ms;

class CombinedFaultTest : public testing::TestWithParam<uint64_t> {
 protected:
  static SimulatedClusterOptions make_options(uint32_t server_count, std::string grace_period) {
    SimulatedClusterOptions options = make_small_stripe_options(GetParam());
    options.server_count = server_count;
    options.settings["metadata.shards"] = "1";
    options.settings["rebuild.grace_period"] = std::move(grace_period);
    return options;
  }
};

// The servers stay in every configuration, and do not answer.
void lose_first_servers(ClusterWithFiles& cluster, uint32_t count) {
  for (ServerId id = 0; id < count; ++id) {
    cluster.set_isolated(id, true);
    cluster.crash_server(id);
    ASSERT_TRUE(cluster.wait_for_server_state(id, proto::OUT));
    ASSERT_TRUE(cluster.wait_until_healthy());
  }
}

// Returns the longest time that one of the small files took which it has written for `duration`.
Duration measure_writes(ClusterWithFiles& cluster, TestClient& client, Duration duration) {
  Duration max_latency{};
  for (const TimePoint end_time = cluster.get_now() + duration; cluster.get_now() < end_time; cluster.run_for(50ms)) {
    const TimePoint start_time = cluster.get_now();
    const std::string name = std::to_string(cluster.get_file_count());
    const Buffer data = cluster.declare_file(kBlockSize);
    EXPECT_TRUE(client.run([&](FileSystem& files) { return write_file(files, kRootInode, name, data); }).is_ok());
    max_latency = std::max(max_latency, cluster.get_now() - start_time);
  }
  return max_latency;
}

TEST_P(CombinedFaultTest, ServersFindTheManagerAfterAPowerCutWithoutItsInitialServers) {
  ClusterWithFiles cluster(make_options(14, "0s"));
  cluster.write_files(1, 100 * kKiB);
  lose_first_servers(cluster, 8);
  TestClient client(cluster);
  for (ServerId id = 8; id < 14; ++id) cluster.crash_server(id);
  cluster.run_for(1s);
  for (ServerId id = 9; id < 14; ++id) cluster.begin_server_start(id);
  const TimePoint start_time = cluster.get_now();
  EXPECT_TRUE(client.run([&](FileSystem& files) { return cluster.verify_file(files, 0); }).is_ok());
  EXPECT_LT(to_seconds(cluster.get_now() - start_time), to_seconds(kOperationLimit));
}

TEST_P(CombinedFaultTest, ANewClientIsNotDelayedByNineLostServersInItsConfiguration) {
  ClusterWithFiles cluster(make_options(14, "0s"));
  cluster.write_files(1, kBlockSize);
  lose_first_servers(cluster, 9);
  SimulatedClient& client = cluster.add_unconnected_client();
  const TimePoint start_time = cluster.get_now();
  EXPECT_TRUE(cluster.run(client, [&] { return cluster.verify_file(*client.file_system, 0); }).is_ok());
  EXPECT_LT(to_seconds(cluster.get_now() - start_time), to_seconds(kReadLimit));
}

// A piece write waits until the storage service has the map of its group's version.
TEST_P(CombinedFaultTest, AStorageServiceDoesNotWaitForTheMapOfServersThatAreCutOff) {
  SimulatedClusterOptions options = make_options(7, "0s");
  options.rack_count = 5;
  ClusterWithFiles cluster(options);
  cluster.write_files(4, 100 * kKiB);
  for (ServerId id = 0; id < 7; ++id) cluster.get_simulator().reset_connections(cluster.get_server(id).host);
  TestClient client(cluster);
  cluster.run_for(2s);
  for (const ServerId rack : {1, 0}) {
    for (const ServerId id : {rack, rack + 5}) cluster.set_isolated(id, true);
    EXPECT_LT(to_seconds(measure_writes(cluster, client, 4s)), to_seconds(kReadLimit));
  }
}

TEST_P(CombinedFaultTest, AFlappingDriveReturnsAtOnceIfTheClusterCannotSpareIt) {
  ClusterWithFiles cluster(make_options(5, "3s"));
  TestClient client(cluster);
  for (int count = 0; count < 2; ++count) {
    cluster.get_server(1).drives[0]->set_failing(true);
    cluster.run_for(2s);
    cluster.get_server(1).drives[0]->set_failing(false);
    cluster.run_for(15s);
  }
  ASSERT_TRUE(cluster.wait_until_healthy());
  for (const ServerId id : {2, 4}) cluster.crash_server(id);
  EXPECT_LT(to_seconds(measure_writes(cluster, client, 3s)), to_seconds(kOperationLimit));
}

// The writes avoid the slow rack, so the rebalancer wants to move the only group that they can use.
TEST_P(CombinedFaultTest, RebalancingLeavesAGroupThatAvoidsASlowRack) {
  SimulatedClusterOptions options = make_options(6, "0s");
  options.rack_count = 5;
  ClusterWithFiles cluster(options);
  TestClient client(cluster);
  for (const ServerId id : {0, 5})
    cluster.get_simulator().set_host_conditions(cluster.get_server(id).host, {.extra_delay = 65ms});
  cluster.get_server(4).drives[0]->set_failing(true);
  const auto& groups = cluster.get_administrator().cluster->get_map().get_groups();
  const size_t group_count = groups.get_records().size();
  EXPECT_LT(to_seconds(measure_writes(cluster, client, 15s)), to_seconds(kReadLimit));
  EXPECT_LT(groups.get_records().size(), group_count * 5 / 4);
}

// Only the server's side of the connection backs off, and for as long as a session lasts.
TEST_P(CombinedFaultTest, AResponseDoesNotWaitForTheBackoffOfAShortPartition) {
  ClusterWithFiles cluster(make_options(5, "60s"));
  cluster.get_simulator().enable_retransmission_backoff();
  SimulatedClient& client = cluster.add_rpc_client();
  const SimulatedServer& server = cluster.get_server(GetParam() % 5);
  const auto ping_server = [&](Duration timeout) {
    return cluster
        .run(client, [&] { return client.endpoint->call<proto::Ping>(server.record.data_address(), {}, {timeout}); })
        .get_code();
  };
  ASSERT_EQ(ping_server(1s), ErrorCode::kOk);
  cluster.get_simulator().set_link_blocked(server.host, client.host, true);
  ASSERT_EQ(ping_server(1450ms), ErrorCode::kTimeout);
  cluster.get_simulator().unblock_all_links();
  const TimePoint deadline = cluster.get_now() + 1s;
  while (ping_server(100ms) != ErrorCode::kOk) ASSERT_LT(cluster.get_now(), deadline);
}

// The call is larger than the connection's credit, and the next grant is behind a lost response.
TEST_P(CombinedFaultTest, APacedCallDoesNotWaitForTheBackoffOfItsGrant) {
  ClusterWithFiles cluster(make_options(5, "60s"));
  cluster.get_simulator().enable_retransmission_backoff();
  SimulatedClient& client = cluster.add_rpc_client();
  const SimulatedServer& server = cluster.get_server(GetParam() % 5);
  const auto ping_server = [&](size_t size, Duration timeout) {
    const auto reply = cluster.run(client, [&] {
      return client.endpoint->call_with_payload<proto::Ping>(
          server.record.data_address(), {}, {make_test_data(size, 1)}, {timeout, TrafficClass::kClientWrite});
    });
    return reply.get_code();
  };
  ASSERT_EQ(ping_server(1, 1s), ErrorCode::kOk);
  server.process->pause();
  ASSERT_EQ(ping_server(1, 10ms), ErrorCode::kTimeout);
  cluster.run_for(10ms);
  cluster.get_simulator().set_host_isolated(client.host, true);
  server.process->resume();
  cluster.run_for(7s);
  cluster.get_simulator().unblock_all_links();
  EXPECT_NE(ping_server(kMiB, 3s), ErrorCode::kTimeout);
  EXPECT_EQ(ping_server(kMiB, 1s), ErrorCode::kOk);
}

// The caller has used up its credit, and the grant for the rest is lost.
TEST_P(CombinedFaultTest, ACallerWithoutCreditDetectsTheBackoffOfItsGrant) {
  ClusterWithFiles cluster(make_options(5, "60s"));
  cluster.get_simulator().enable_retransmission_backoff();
  TestClient client(cluster);
  const SimulatedServer& server = cluster.get_server(GetParam() % 5);
  const auto ping_server = [&](size_t size) {
    client.spawn([&, size](FileSystem&) -> Task<> {
      std::ignore = co_await client.get_client().endpoint->call_with_payload<proto::Ping>(
          server.record.data_address(), {}, {make_test_data(size, 1)}, {1min, TrafficClass::kClientWrite});
    });
    cluster.run_for(20ms);
  };
  ping_server(1);
  server.process->pause();
  ping_server(kMiB);
  cluster.get_simulator().set_host_isolated(client.get_client().host, true);
  server.process->resume();
  cluster.run_for(7s);
  cluster.get_simulator().unblock_all_links();
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return client.is_idle(); }, 2s));
}

TEST_P(CombinedFaultTest, AFileThatWasUnlinkedJustBeforeItsReaderIsCutOffStaysReadable) {
  ClusterWithFiles cluster(make_options(5, "60s"));
  cluster.write_files(1, kBlockSize);
  TestClient reader(cluster);
  TestClient remover(cluster);
  const FileHandle handle = reader.open(reader.lookup("0")->inode_id(), kReadOnly);
  ASSERT_TRUE(remover.remove("0").is_ok());
  cluster.run_for(10ms);
  cluster.get_simulator().set_host_isolated(reader.get_client().host, true);
  cluster.run_for(6s);
  cluster.get_simulator().unblock_all_links();
  EXPECT_EQ(reader.run([&](FileSystem& files) { return files.read(handle, 0, kBlockSize); }).get_code(),
            ErrorCode::kOk);
}

// As on saturated links, the manager misses their heartbeats, and their replies take seconds.
TEST_P(CombinedFaultTest, ReadsWaitForServersThatAreWronglyMarkedDown) {
  ClusterWithFiles cluster(make_options(13, "10min"));
  cluster.write_files(1, kMiB);
  const auto replica_servers = cluster.get_status()->replica_servers();
  for (ServerId id = 0, count = 0; count < 3; ++id) {
    if (std::ranges::count(replica_servers, id) > 0) continue;
    ++count;
    for (ServerId other = 0; other < cluster.get_server_count(); ++other) {
      if (other != id)
        cluster.get_simulator().set_link_blocked(cluster.get_server(id).host, cluster.get_server(other).host, true);
    }
    cluster.get_server(id).drives[0]->set_extra_delay(1500ms);
  }
  cluster.run_for(5s);
  cluster.expect_readable_files();
}

// The shard's new leader does not remember the deletion, which the returning server has missed.
TEST_P(CombinedFaultTest, GarbageThatARebuildCopiesFromAReturningServerIsCollected) {
  ClusterWithFiles cluster(make_options(5, "10min"));
  cluster.write_files(40, kBlockSize);
  const ServerId old_leader = cluster.find_leader(get_raft_group_of_shard(0));
  const ServerId absent = (old_leader + 1) % 5;
  cluster.crash_server(absent);
  cluster.run_for(3s);
  TestClient client(cluster);
  for (size_t index = 0; index < cluster.get_file_count(); ++index)
    ASSERT_TRUE(client.remove(std::to_string(index)).is_ok());
  cluster.run_for(30s);
  cluster.get_server(old_leader).process->pause();
  cluster.run_for(1200ms);
  cluster.get_server(old_leader).process->resume();
  cluster.run_for(1min);
  ServerId failing = 0;
  while (failing == absent || failing == cluster.find_leader(get_raft_group_of_shard(0))) ++failing;
  cluster.start_server(absent);
  cluster.get_server(failing).drives[0]->set_failing(true);
  cluster.run_for(2min);
  EXPECT_EQ(cluster.get_status()->stripe_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CombinedFaultTest, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace dcfs
