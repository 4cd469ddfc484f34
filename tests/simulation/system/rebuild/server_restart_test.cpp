// How the manager tells the successive processes of one server apart.
#include "client/monitoring/client_reporter.h"
#include "simulation/system/support/fault_fixture.h"
#include "simulation/system/support/operations_fixture.h"

namespace dcfs {
namespace {

TEST(ServerRestartTest, ADelayedHeartbeatOfAnEarlierProcessDoesNotDisplaceTheRunningOne) {
  ClusterWithFiles cluster({.server_count = 7, .settings = {{"metadata.shards", "1"}}});
  cluster.write_files(2, 100 * kKiB);
  cluster.run_for(15s);
  const ServerId id = (cluster.find_leader(kManagerRaftGroup) + 1) % cluster.get_server_count();
  const std::string& host = cluster.get_server(id).host;
  cluster.get_simulator().set_host_conditions(host, {.extra_delay = 8s});
  cluster.run_for(600ms);  // Longer than the interval between heartbeats.
  cluster.get_simulator().set_host_conditions(host, {});
  for (int count = 0; count < 2; ++count) {
    cluster.crash_server(id);
    cluster.start_server(id);
    cluster.run_for(2s);
  }
  ASSERT_TRUE(cluster.wait_for_server_state(id, proto::UP, 2s));
  EXPECT_FALSE(cluster.wait_for_server_state(id, proto::DOWN, 15s));

  SimulatedClient& administrator = cluster.get_administrator();
  const auto events = cluster.run(
      administrator, [&] { return administrator.cluster->call_leader<proto::ListEvents>(kManagerRaftGroup, {}, 10s); });
  const auto is_restart = [](const auto& event) { return event.description().find("restarted") != std::string::npos; };
  EXPECT_EQ(std::ranges::count_if(events->events(), is_restart), 2);
}

TEST(ClusterRestartTest, AClientsReportFromTheOutageFlagsNoDriveAsSlow) {
  OperationsFixture fixture({});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_files(1, 16 * kMiB);
  TestClient reader(cluster);
  const FileHandle handle = reader.open(reader.lookup("0")->inode_id(), {.is_direct = true});
  reader.read(handle, 0, 16 * kMiB);
  SimulatedClient& process = reader.get_client();
  reader.spawn([&](FileSystem& files) -> Task<> {
    const client::ClientReporter reporter(*process.cluster, files, /*identity=*/{}, [] {});
    std::ignore = co_await files.read(handle, 0, 16 * kMiB);
    co_await sleep_for(20s);
  });
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
  fixture.run_for(12s);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.start_server(id);
  const auto has_slow_drive = [](const proto::GetClusterStatus::Response& status) {
    return std::ranges::any_of(status.servers(), [](const auto& server) { return server.drives(0).is_slow(); });
  };
  EXPECT_FALSE(cluster.wait_for_status(has_slow_drive, 30s));
  EXPECT_TRUE(reader.is_idle());
}

}  // namespace
}  // namespace dcfs
