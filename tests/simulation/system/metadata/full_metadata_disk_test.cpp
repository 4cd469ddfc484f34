#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

TEST(FullMetadataDiskTest, TheServerLosesItsReplicasButKeepsItsPieces) {
  ClusterWithFiles cluster(make_small_stripe_options(1));
  cluster.write_files(4, 300 * kKiB);
  const ServerId id = cluster.find_leader(kManagerRaftGroup);
  SimulatedKeyValueEngine& engine = cluster.get_server(id).engine;
  engine.set_full(true);
  cluster.write_files(4, 300 * kKiB);
  cluster.run_for(20s);
  cluster.expect_full_redundancy();
  EXPECT_EQ(cluster.get_status()->rebuilt_bytes(), 0);
  EXPECT_NE(cluster.get_status()->servers(id).metadata_disk_fault(), "");
  EXPECT_EQ(*engine.list_stores(), std::vector<std::string>{"generations"});

  engine.set_full(false);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_status()->servers(id).metadata_disk_fault(), "");
}

TEST(FullMetadataDiskTest, EveryGroupReturnsOnceAllDisksHaveSpaceAgain) {
  ClusterWithFiles cluster(make_small_stripe_options(1));
  cluster.write_files(4, 300 * kKiB);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.get_server(id).engine.set_full(true);
  cluster.run_for(1min);
  for (ServerId id = 0; id < cluster.get_server_count(); id += 2) {
    cluster.crash_server(id);
    cluster.start_server(id);
  }
  EXPECT_FALSE(cluster.get_status().is_ok());
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.get_server(id).engine.set_full(false);
  EXPECT_TRUE(cluster.wait_until_healthy(15s));
  cluster.write_files(1, 300 * kKiB);
  cluster.expect_full_redundancy();
}

TEST(GenerationStoreTest, ANewerVersionKeepsTheServerFromStartingAndIsNotDeleted) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.create_process("server");
  SimulatedKeyValueEngine engine;
  const Status status = simulator.run_task(process, [&]() -> Task<Status> {
    WriteBatch batch;
    batch.put("v", "2");
    (*co_await engine.open_store("generations"))->write(batch);
    const auto transport = process.create_transport(Role::kServer);
    RpcEndpoint endpoint(*transport);
    ControlServices services(endpoint, engine, {}, {"server:1"});
    co_return co_await services.start();
  });
  EXPECT_EQ(status.get_code(), ErrorCode::kUnsupported);
  EXPECT_EQ(engine.list_stores()->size(), 1);
}

}  // namespace
}  // namespace dcfs
