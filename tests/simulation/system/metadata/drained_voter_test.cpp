// During a drain, a replica and its successor briefly both vote.
#include <gmock/gmock.h>

#include "admin/service_modes.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

class DrainFixture : public RecoveryFixture {
 public:
  DrainFixture(uint64_t seed, uint32_t rack_count, FeatureLevel level = kMaxFeatureLevel)
      : RecoveryFixture(make_rack_options(seed, rack_count, level)) {
    write_directories("/d", 3);
    EXPECT_TRUE(cluster.wait_until_healthy());
  }

  // Drains the server of a shard's follower. Returns the six voters as soon as its leader has them.
  std::vector<ServerId> drain_until_promotion() {
    const std::vector<ServerId> manager_voters = list_voters(kManagerRaftGroup);
    leader_ = cluster.find_leader(kShard);
    for (const ServerId id : list_voters(kShard)) {
      if (id != leader_ && std::ranges::count(manager_voters, id) == 0) drained_server_ = id;
    }
    for (const ServerId id : list_running_servers()) cluster.get_server(id).engine.set_extra_delay(20ms);
    SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
    proto::GetRaftStatus::Request request;
    request.set_raft_group_id(kShard);
    std::vector<ServerId> voters;
    const Status status = cluster.run(client, [&]() -> Task<Status> {
      DCFS_CO_RETURN_IF_ERROR(
          co_await set_service_mode(*client.cluster, {drained_server_.value(), {}}, proto::DRAINING));
      for (const TimePoint deadline = get_time() + 10s; voters.size() < 6 && get_time() < deadline;) {
        DCFS_CO_ASSIGN_OR_RETURN(const auto raft_status,
                                 co_await client.cluster->call_leader<proto::GetRaftStatus>(kShard, request, 10s));
        voters.clear();
        for (const proto::RaftMember& member : raft_status.members()) {
          if (!member.is_learner()) voters.push_back(member.server_id());
        }
      }
      co_await sleep_for(5ms);  // The followers receive the entry.
      co_return Status();
    });
    EXPECT_EQ(status.get_message(), "");
    EXPECT_EQ(voters.size(), 6);
    return voters;
  }

  // With five racks, crashes that of the drained server and that of the shard's leader.
  void lose_two_racks_at_promotion() {
    drain_until_promotion();
    for (const ServerId id : list_running_servers()) {
      if (id % 5 == drained_server_.value() % 5 || id % 5 == leader_ % 5) cluster.crash_server(id);
    }
    run_for(15s);
  }

  static constexpr RaftGroupId kShard = get_raft_group_of_shard(0);

 private:
  static SimulatedClusterOptions make_rack_options(uint64_t seed, uint32_t rack_count, FeatureLevel level) {
    SimulatedClusterOptions options = make_cluster_options(seed);
    options.server_count = 2 * rack_count;
    options.rack_count = rack_count;
    options.settings["cluster.feature_level"] = std::to_string(level.number);
    return options;
  }

  ServerId leader_ = 0;
  std::optional<ServerId> drained_server_;
};

TEST(DrainedVoterTest, ItsSuccessorIsInAnotherRackIfOneIsFree) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    DrainFixture fixture(seed, /*rack_count=*/6);
    std::set<uint32_t> racks;
    for (const ServerId id : fixture.drain_until_promotion()) racks.insert(id % 6);
    EXPECT_EQ(racks.size(), 6) << "seed " << seed;
  }
}

TEST(DrainedVoterTest, AQuorumThatIsLostBeforeTheMapShowsThePromotionIsReportedAndRecovered) {
  DrainFixture fixture(/*seed=*/1, /*rack_count=*/5, kBaseFeatureLevel);
  fixture.lose_two_racks_at_promotion();
  EXPECT_THAT(fixture.get_status().raft_groups_without_quorum(), testing::Contains(DrainFixture::kShard));
  ASSERT_EQ(fixture.recover_quorum().get_message(), "");
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), testing::IsEmpty());
}

// With five racks, both a sixth voter and a group of four would let two racks end the quorum.
TEST(DrainedVoterTest, AShardSurvivesTheLossOfTwoOfFiveRacksDuringAPromotion) {
  DrainFixture fixture(/*seed=*/1, /*rack_count=*/5);
  fixture.lose_two_racks_at_promotion();
  ASSERT_NE(fixture.get_status().health(), proto::GetClusterStatus::UNAVAILABLE);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), testing::IsEmpty());
}

}  // namespace
}  // namespace dcfs
