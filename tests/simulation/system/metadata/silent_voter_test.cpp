#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

// Three of five servers are impaired. The parameter is the number of silent ones, and the others restart.
class SilentVoterTest : public testing::TestWithParam<ServerId> {};

INSTANTIATE_TEST_SUITE_P(Counts, SilentVoterTest, testing::Values(1, 2));

TEST_P(SilentVoterTest, CallsOutlastTheElection) {
  ClusterWithFiles cluster({.server_count = 5, .settings = {{"metadata.shards", "1"}}});
  cluster.write_files(1, 100 * kKiB);
  TestClient client(cluster);
  for (ServerId id = 5 - GetParam(); id < 5; ++id) {
    cluster.crash_server(id);
    for (ServerId other_id = 0; other_id < id; ++other_id) {
      cluster.get_simulator().set_link_blocked(cluster.get_server(other_id).host, cluster.get_server(id).host, true);
    }
  }
  cluster.run_for(15s);
  for (ServerId id = 0; id < 3 - GetParam(); ++id) {
    cluster.crash_server(id);
    cluster.begin_server_start(id);
  }
  const Status status = client.run([](FileSystem& files) -> Task<Status> {
    co_return (co_await write_file(files, kRootInode, "file", make_test_data(100 * kKiB, 0))).get_status();
  });
  EXPECT_TRUE(status.is_ok()) << status.to_string();
}

}  // namespace
}  // namespace dcfs
