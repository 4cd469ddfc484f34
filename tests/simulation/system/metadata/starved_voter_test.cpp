// Elections after a power cut, with a voter whose processor is very slow.
#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

class StarvedVoterTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, StarvedVoterTest, testing::Range<uint64_t>(10, 15));

TEST_P(StarvedVoterTest, TheFirstWriteAfterAPowerCutMeetsTheLatencyBound) {
  const uint32_t server_count = GetParam() % 2 == 0 ? 7 : 13;
  ClusterWithFiles cluster({.seed = GetParam(), .server_count = server_count, .settings = {{"metadata.shards", "2"}}});
  cluster.write_files(1, kKiB);
  cluster.run_for(2s);
  const auto& groups = cluster.get_administrator().cluster->get_map().get_raft_groups();
  const ServerId voter = groups.find(get_raft_group_of_shard(0))->members(GetParam() % 5).server_id();
  const Duration per_message = 3ms;
  cluster.set_limits(cluster.get_server(voter), {.cpu_costs = {per_message, 100 * per_message, 200 * per_message}});
  for (ServerId id = 0; id < server_count; ++id) cluster.crash_server(id);
  cluster.run_for(1s);
  for (ServerId id = 0; id < server_count; ++id) cluster.begin_server_start(id);
  const TimePoint start_time = cluster.get_now();
  cluster.write_files(1, kKiB);
  // As in the fault simulation, a call may take 5.5 s, counted from 5 s after the end of the outage.
  EXPECT_LT(to_seconds(cluster.get_now() - start_time), 5 + 5.5);
}

}  // namespace
}  // namespace dcfs
