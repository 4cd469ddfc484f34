#include "admin/bootstrap.h"
#include "proto/monitoring.pb.h"
#include "simulation/system/support/operations_fixture.h"

namespace dcfs {
namespace {

// A process that pays this for one kind of event, and nothing else, counts them in its processor time.
constexpr Duration kUnitCost = 1ns;

class LargeClusterTest : public testing::Test, public OperationsFixture {
 protected:
  static constexpr ServerId kServerCount = 40;
  static constexpr ServerId kManagerReplicaCount = 5;

  LargeClusterTest()
      : OperationsFixture({.server_count = kServerCount,
                           .drive_size = kGiB,
                           .settings = {{"metadata.shards", "1"}, {"layout.piece_size", "16KiB"}}}) {}

  void set_cpu_costs(CpuCosts costs) {
    for (ServerId id = 0; id < kServerCount; ++id) cluster.get_server(id).process->set_cpu_costs(costs);
  }
  int64_t count_events() {
    Duration total{};
    for (ServerId id = 0; id < kServerCount; ++id) total += cluster.get_server(id).process->get_cpu_time();
    return total / kUnitCost;
  }
  void pause_manager() {
    for (ServerId id = 0; id < kManagerReplicaCount; ++id) cluster.get_server(id).process->pause();
  }
};

TEST_F(LargeClusterTest, ServersWithoutAManagerStopOpeningConnections) {
  run_for(10s);
  pause_manager();
  run_for(20s);
  set_cpu_costs({.per_handshake = kUnitCost});
  run_for(20s);
  fmt::print("{} ends of new connections\n", count_events());
  EXPECT_LE(count_events(), 8 * kServerCount);
}

TEST_F(LargeClusterTest, QueriesDoNotAccumulateAtAStalledReplica) {
  SimulatedProcess& follower =
      *cluster.get_server((cluster.find_leader(kManagerRaftGroup) + 1) % kManagerReplicaCount).process;
  pause_manager();
  run_for(20s);
  follower.set_cpu_costs({.per_message = kUnitCost});
  follower.resume();
  run_for(10ms);
  fmt::print("{} messages\n", count_events());
  EXPECT_LE(count_events(), 120 * kServerCount);
}

TEST_F(LargeClusterTest, ARebuildOpensFewConnections) {
  write_files(1, 32 * kMiB);
  run_for(10s);
  const auto replica_servers = get_status().replica_servers();
  ServerId lost_server = 0;
  while (std::ranges::count(replica_servers, lost_server) > 0) ++lost_server;
  set_cpu_costs({.per_handshake = kUnitCost});
  cluster.get_server(lost_server).process->pause();
  ASSERT_TRUE(cluster.wait_for_server_state(lost_server, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_GT(get_status().rebuilt_bytes(), 0);
  // The workers use about 1,000 connections. New ones are only those with the manager and the shard, of two ends each.
  EXPECT_LE(count_events(), 2 * 3 * kServerCount);
}

TEST_F(LargeClusterTest, ClientsShareOneRateOfStatisticsReports) {
  Duration delay{};
  for (int count = 0; count < 2000; ++count) delay = call_manager<proto::ReportClientStatistics>({})->delay_us() * 1us;
  EXPECT_GE(delay, 4s);
  run_for(delay);
  EXPECT_LE(call_manager<proto::ReportClientStatistics>({})->delay_us() * 1us, 10ms);
}

TEST_F(LargeClusterTest, NoRequestForTheMapTimesOutInTheLeadersQueue) {
  SimulatedServer& leader = cluster.get_server(cluster.find_leader(kManagerRaftGroup));
  // The leader would hand over to a follower that is fast.
  for (ServerId id = 0; id < kManagerReplicaCount; ++id) cluster.get_server(id).process->set_turn_interval(20ms);
  SimulatedClient& client = cluster.add_rpc_client();
  int timeout_count = 0;
  cluster.run(client, [&]() -> Task<> {
    TaskScope calls;
    for (int count = 0; count < 200; ++count) {
      calls.spawn([&]() -> Task<> {
        Result<proto::WatchManagerMap::Response> page = proto::WatchManagerMap::Response();
        while (page.is_ok() && page->delta().epoch() == 0) {
          page = co_await client.endpoint->call<proto::WatchManagerMap>(leader.record.address(), {}, {2s});
        }
        timeout_count += page.is_ok() ? 0 : 1;
      });
    }
    co_await calls.join();
  });
  EXPECT_EQ(timeout_count, 0);
}

TEST_F(LargeClusterTest, InitializationSurvivesOneSlowConnection) {
  std::vector<Address> addresses;
  addresses.reserve(kServerCount);
  for (ServerId id = 0; id < kServerCount; ++id) addresses.push_back(cluster.get_server(id).record.address());
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  Simulator& simulator = cluster.get_simulator();
  simulator.set_address_blocked(client.host, addresses.back(), true);
  simulator.schedule_event(simulator.get_time() + 15s,
                           [&] { simulator.set_address_blocked(client.host, addresses.back(), false); });
  const Status status = cluster.run(client, [&] { return initialize_cluster(*client.cluster, addresses, {}, 1min); });
  EXPECT_TRUE(status.is_ok()) << status.to_string();
}

}  // namespace
}  // namespace dcfs
