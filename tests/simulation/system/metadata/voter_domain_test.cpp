#include <set>

#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

constexpr uint32_t kRackCount = 5;

class VoterDomainTest : public testing::TestWithParam<uint64_t> {
 protected:
  ClusterWithFiles cluster{{.seed = GetParam(),
                            .server_count = 2 * kRackCount,
                            .rack_count = kRackCount,
                            .settings = {{"rebuild.grace_period", "3s"}}}};
  const ClusterMap& map = cluster.get_administrator().cluster->get_map();
};

// The wiped server's replica leaves its group first, and the replacement can join the rack of the absent voter.
TEST_P(VoterDomainTest, OverlappingLossesLeaveOneVoterInEachRack) {
  ASSERT_TRUE(cluster.wait_until_healthy());
  const proto::RaftGroupRecord initial = *map.get_raft_groups().find(kManagerRaftGroup);
  const ServerId absent = initial.members(1).server_id();
  const ServerId wiped = initial.members(2).server_id();
  cluster.crash_server(absent);
  cluster.wipe_server(wiped);
  cluster.start_server(wiped);
  cluster.run_for(2s + GetParam() * 500ms);
  cluster.start_server(absent);
  cluster.run_for(30s);
  ASSERT_TRUE(cluster.wait_until_healthy());
  for (const auto& [id, group] : map.get_raft_groups().get_records()) {
    std::set<uint32_t> racks;
    for (const proto::RaftMember& member : group.members()) racks.insert(member.server_id() % kRackCount);
    EXPECT_EQ(racks.size(), kRackCount) << "Raft group " << id;
  }
}

// Two voters in one rack would let the loss of that rack and one more take the quorum.
TEST_P(VoterDomainTest, AReplacementFromTheSameRackNeverVotesBesideItsPredecessor) {
  ASSERT_TRUE(cluster.wait_until_healthy());
  const RaftGroupId shard_group = get_raft_group_of_shard(0);
  const proto::RaftGroupRecord initial = *map.get_raft_groups().find(shard_group);
  for (uint64_t index = 0; index <= GetParam() % 2; ++index) cluster.crash_server(initial.members(index).server_id());
  const auto has_two_voters_in_one_rack = [&] {
    std::set<uint32_t> racks;
    return std::ranges::any_of(map.get_raft_groups().find(shard_group)->members(), [&](const auto& member) {
      return !member.is_learner() && !racks.insert(member.server_id() % kRackCount).second;
    });
  };
  EXPECT_FALSE(cluster.get_simulator().run_until(has_two_voters_in_one_rack, 10s));
  EXPECT_TRUE(cluster.wait_until_healthy(1s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, VoterDomainTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace dcfs
