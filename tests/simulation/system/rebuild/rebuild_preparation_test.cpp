#include "simulation/system/support/operations_fixture.h"

namespace dcfs {
namespace {

// The servers connect to their peers over 15 s, so most pairs have no connection yet when this rebuild starts.
TEST(RebuildPreparationTest, WorkersConnectToTheirSourcesDuringTheGracePeriod) {
  constexpr ServerId kServerCount = 100;
  OperationsFixture fixture(
      {.server_count = kServerCount,
       .drive_size = 256 * kMiB,
       .settings = {{"metadata.shards", "1"}, {"layout.piece_size", "16KiB"}, {"rebuild.grace_period", "6s"}}});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_files(1, 32 * kMiB);
  const auto replica_servers = fixture.get_status().replica_servers();
  ServerId lost_server = 0;
  while (std::ranges::count(replica_servers, lost_server) > 0) ++lost_server;
  cluster.get_server(lost_server).process->pause();
  fixture.run_for(5400ms);
  const auto status = fixture.get_status();
  ASSERT_EQ(status.servers(lost_server).record().state(), proto::DOWN);
  for (const auto& server : status.servers())
    cluster.get_simulator().set_connects_blocked(server.record().data_address(), true);

  ASSERT_TRUE(cluster.wait_for_server_state(lost_server, proto::OUT));
  EXPECT_TRUE(cluster.wait_until_healthy(2s));
  EXPECT_GT(fixture.get_status().rebuilt_bytes(), 0);
}

}  // namespace
}  // namespace dcfs
