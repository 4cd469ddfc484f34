#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

// Servers 3 and 4 are lost and replaced, and later the other initial members. After a power cut they return
// first, beside server 2 with its store from the time of their loss, and the three are a quorum of that membership.
TEST(ObsoleteMembershipTest, ThreeOldStoresElectNoSecondLeader) {
  ClusterWithFiles cluster(
      {.server_count = 5, .settings = {{"metadata.shards", "1"}, {"rebuild.grace_period", "10s"}}});
  for (const ServerId id : {3, 4}) cluster.crash_server(id);
  cluster.run_for(15s);
  const SimulatedKeyValueEngine old_disk = cluster.get_server(2).engine;
  for (int count = 0; count < 5; ++count) cluster.add_server();
  cluster.run_for(30s);
  for (const ServerId id : {0, 1, 2}) {
    cluster.crash_server(id);
    ASSERT_TRUE(cluster.wait_for_server_state(id, proto::OUT));
    ASSERT_TRUE(cluster.wait_until_healthy());
  }
  cluster.write_files(1, 100 * kKiB);

  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
  cluster.get_server(2).engine.restore(old_disk);
  for (const ServerId id : {2, 3, 4}) cluster.begin_server_start(id);
  cluster.run_for(5s);
  for (const ServerId id : {0, 1, 5, 6, 7, 8, 9}) cluster.begin_server_start(id);
  cluster.run_for(10s);
  TestClient client(cluster);
  const Status status = client.run([&](FileSystem& files) { return cluster.verify_file(files, 0); });
  EXPECT_TRUE(status.is_ok()) << status.to_string();
}

}  // namespace
}  // namespace dcfs
