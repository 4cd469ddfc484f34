// Open bugs of the servers. Each test asserts the right behaviour, and expects that assertion to fail.
#include <gtest/gtest-spi.h>

#include "proto/rpc.pb.h"
#include "simulation/system/support/operations_fixture.h"
#include "simulation/system/support/space_budget_fixture.h"

namespace dcfs {
namespace {

// Returns the first server without a Raft replica.
ServerId find_storage_server(SimulatedCluster& cluster) {
  const auto status = *cluster.get_status();
  ServerId id = 0;
  while (std::ranges::count(status.replica_servers(), id) > 0) ++id;
  return id;
}

TEST(ServerKnownIssueTest, AServerWithAHungDriveStartsWithinFiveSeconds) {
  SimulatedCluster cluster({.drives_per_server = 4, .settings = {{"metadata.shards", "1"}}});
  const ServerId id = find_storage_server(cluster);
  cluster.crash_server(id);
  ASSERT_TRUE(cluster.wait_for_server_state(id, proto::DOWN));
  cluster.get_server(id).drives[0]->set_extra_delay(1h);
  cluster.begin_server_start(id);
  const bool is_up = cluster.wait_for_server_state(id, proto::UP, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_up), "is_up");
  EXPECT_TRUE(cluster.wait_for_server_state(id, proto::UP, 30s));
}

TEST(ServerKnownIssueTest, OutagesThatAreFarApartMakeTheSurvivorsWriteTheDataAtMostOnce) {
  OperationsFixture fixture({.server_count = 14, .settings = {{"metadata.shards", "1"}}});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_files(24, 8 * kMiB);
  for (ServerId id = 0; id < 14; ++id) cluster.get_server(id).drives[0]->set_speed({.bandwidth = 4 * kMiB});
  const ServerId victim = find_storage_server(cluster);
  const uint64_t lost_bytes = fixture.get_status().servers(victim).drives(0).used_bytes();
  cluster.get_server(victim).process->pause();
  fixture.run_for(12s);
  cluster.get_server(victim).process->resume();
  fixture.run_for(20s);
  cluster.get_server(victim).process->pause();
  ASSERT_TRUE(cluster.wait_for_server_state(victim, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  fixture.run_for(2s);
  const auto status = fixture.get_status();
  uint64_t written_bytes = 0;
  for (const auto& server : status.servers()) {
    if (server.record().id() != victim)
      written_bytes += server.drives(0).written_bytes(static_cast<int>(TrafficClass::kGentleRebuild));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(written_bytes, lost_bytes), "written_bytes");
}

TEST(ServerKnownIssueTest, NoServerGoesDownIfRoundTripsTakeSixSeconds) {
  SimulatedCluster cluster({.settings = {{"metadata.shards", "1"}}});
  const ServerId id = find_storage_server(cluster);
  cluster.get_simulator().set_host_conditions(cluster.get_server(id).host, {.extra_delay = 3s});
  const bool is_down = cluster.wait_for_server_state(id, proto::DOWN, 20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_down), "is_down");
}

TEST(ServerKnownIssueTest, AFloodOfHandshakesDelaysANewConnectionByAtMostTwoSeconds) {
  constexpr int kConnectionCount = 2000;
  SimulatedCluster cluster({.settings = {{"metadata.shards", "1"}}});
  SimulatedServer& server = cluster.get_server(find_storage_server(cluster));
  SimulatedClient& client = cluster.add_rpc_client(Role::kClient);
  SimulatedClient& flooder = cluster.add_rpc_client(Role::kClient);
  server.process->set_cpu_costs({.per_handshake = 2ms});
  const auto ping_on_new_connection = [&](SimulatedClient& caller) -> Task<> {
    RpcEndpoint endpoint(*caller.transport);
    std::ignore = co_await endpoint.call<proto::Ping>(server.record.address(), {}, {1min});
  };
  flooder.process->run_function([&] {
    for (int count = 0; count < kConnectionCount; ++count) flooder.scope->spawn(ping_on_new_connection(flooder));
  });
  cluster.get_simulator().run_for(100ms);
  const TimePoint start_time = cluster.get_simulator().get_time();
  cluster.run(client, [&] { return ping_on_new_connection(client); });
  const double seconds = to_seconds(cluster.get_simulator().get_time() - start_time);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(seconds, 2), "seconds");
  cluster.crash_client(flooder);
}

TEST(ServerKnownIssueTest, AWriteToAFullClusterEndsWithinFiveSecondsDuringARebuild) {
  SpaceBudgetFixture fixture({.server_count = 9, .drive_size = 32 * kMiB, .settings = {{"metadata.shards", "1"}}});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.fill_until_refused();
  for (ServerId id = 0; id < 9; ++id) cluster.get_server(id).drives[0]->set_speed({.bandwidth = 512 * kKiB});
  cluster.wipe_server(8);
  ASSERT_TRUE(cluster.wait_for_server_state(8, proto::OUT));
  fixture.run_for(5s);
  const TimePoint start_time = cluster.get_simulator().get_time();
  std::ignore = fixture.add_file();
  const double seconds = to_seconds(cluster.get_simulator().get_time() - start_time);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(seconds, 5.5), "seconds");
}

}  // namespace
}  // namespace dcfs
