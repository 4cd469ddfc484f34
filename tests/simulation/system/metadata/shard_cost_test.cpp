// The processor time of a shard's leader.
#include <ctime>

#include "codec/stripe_layout.h"
#include "metadata/limits.h"
#include "simulation/system/support/metadata_fixture.h"

namespace dcfs::metadata {
namespace {

class ShardCostTest : public MetadataTest {
 protected:
  SimulatedProcess& get_leader() {
    return *cluster.get_server(cluster.find_leader(get_raft_group_of_shard(0))).process;
  }

  // Creates and removes a file with many extents, and returns the time between the second erasure and the last.
  Duration measure_deletion() {
    proto::CreateInode::Request creation = make_create(kRootInode, "checkpoint", S_IFREG);
    creation.set_acquire_write_lease(true);
    proto::Commit::Request commit;
    commit.set_inode_id(first.call<proto::CreateInode>(kRootInode, creation)->inode().attributes().inode_id());
    proto::AllocateStripeIds::Request allocation;
    allocation.set_count(1);
    proto::Stripe stripe;
    stripe.set_id(first.call<proto::AllocateStripeIds>(kRootInode, allocation)->first_id());
    stripe.set_group_id(1);
    *stripe.mutable_layout() = serialize_layout({CodecId::kReedSolomon, 1, 2, 3, kMiB, kMiB});
    for (uint64_t index = 0; index < 20 * kMaxDiscardedExtentCount; ++index) {
      proto::Extent& extent = *commit.add_extents();
      extent.set_file_offset(index * kMiB);
      extent.set_length(kMiB);
      *extent.mutable_stripe() = stripe;
    }
    const uint64_t size = first.call<proto::Commit>(kRootInode, commit)->changes().inodes(0).size();

    EXPECT_TRUE(first.call<proto::Remove>(kRootInode, make_remove(kRootInode, "checkpoint", false)).is_ok());
    const auto wait_for_file_bytes_below = [&](uint64_t limit) {
      const TimePoint deadline = get_simulated_time() + 10s;
      while (second.call<proto::GetShardStatistics>(kRootInode, {})->file_bytes() >= limit) {
        ASSERT_LT(get_simulated_time(), deadline);
        get_simulator().run_for(1ms);
      }
    };
    wait_for_file_bytes_below(size - kMaxDiscardedExtentCount * kMiB);
    const TimePoint start_time = get_simulated_time();
    wait_for_file_bytes_below(1);
    return get_simulated_time() - start_time;
  }
};

TEST_F(ShardCostTest, FrequentRenewalsShareTheirConfirmations) {
  constexpr int kRenewalsPerSecond = 4000;
  int renewal_count = 0;
  SimulatedProcess& leader = get_leader();
  leader.set_cpu_costs({.per_message = 10us});
  for (int index = 0; index < kRenewalsPerSecond; ++index) {
    first.spawn(
        [&]() -> Task<> { renewal_count += (co_await first.send<proto::RenewSession>(kRootInode, {})).is_ok(); });
    get_simulator().run_for(Duration(1s) / kRenewalsPerSecond);
  }
  ASSERT_TRUE(get_simulator().run_until([&] { return renewal_count == kRenewalsPerSecond; }, 1s));
  // The requests and the responses take 80 ms. A quorum round for each would add 320 ms.
  EXPECT_LT(leader.get_cpu_time(), 120ms);
}

TEST_F(ShardCostTest, DeletionsArePacedByTheProcessorTimeOfTheLeader) {
  const Duration idle_duration = measure_deletion();
  SimulatedProcess& leader = get_leader();
  TaskScope load;
  leader.run_function([&] {
    load.spawn([&]() -> Task<> {
      for (;; co_await sleep_for(10us)) leader.consume_cpu(40us);
    });
  });
  // At 80% of a core, the interval between two commands is four times their latency.
  EXPECT_GT(to_seconds(measure_deletion()) / to_seconds(idle_duration), 2.5);
  leader.run_function([&] { load.cancel(); });
}

TEST_F(ShardCostTest, ASweepAfterAFailoverIsNotLimitedByLookups) {
  constexpr uint64_t kStripeCount = 1000;
  proto::CreateInode::Request creation = make_create(kRootInode, "file", S_IFREG);
  creation.set_acquire_write_lease(true);
  proto::Commit::Request commit;
  commit.set_inode_id(first.call<proto::CreateInode>(kRootInode, creation)->inode().attributes().inode_id());
  proto::AllocateStripeIds::Request allocation;
  allocation.set_count(kStripeCount);
  const StripeId first_id = first.call<proto::AllocateStripeIds>(kRootInode, allocation)->first_id();
  proto::ResolveStripes::Request sweep;
  sweep.set_is_background(true);
  for (uint64_t index = 0; index < kStripeCount; ++index) {
    proto::Extent& extent = *commit.add_extents();
    extent.set_file_offset(index * kMiB);
    extent.set_length(kMiB);
    extent.mutable_stripe()->set_id(first_id + index);
    extent.mutable_stripe()->set_group_id(1);
    *extent.mutable_stripe()->mutable_layout() = serialize_layout({CodecId::kReedSolomon, 1, 2, 3, kMiB, kMiB});
    sweep.add_stripe_ids(first_id + index);
  }
  ASSERT_EQ(first.call<proto::Commit>(kRootInode, commit).get_status().get_message(), "");
  cluster.crash_server(cluster.find_leader(get_raft_group_of_shard(0)));
  get_simulator().run_for(5s);

  SimulatedClient& server = cluster.add_rpc_client();
  const auto count_referenced_stripes = [&] {
    const auto response = cluster.run(server, [&] {
      return server.cluster->call_leader<proto::ResolveStripes>(get_raft_group_of_shard(0), sweep, 1min);
    });
    return std::ranges::count(response->stripe_states(), proto::ResolveStripes::REFERENCED);
  };
  ASSERT_EQ(count_referenced_stripes(), kStripeCount);
  const TimePoint start_time = get_simulated_time();
  for (int count = 0; count < 100; ++count) ASSERT_EQ(count_referenced_stripes(), kStripeCount);
  // Lookups in the store would take 5 s.
  EXPECT_LT(to_seconds(get_simulated_time() - start_time), 1);

  ASSERT_TRUE(first.call<proto::Remove>(kRootInode, make_remove(kRootInode, "file", false)).is_ok());
  get_simulator().run_for(20s);
  EXPECT_EQ(count_referenced_stripes(), 0);
}

// The simulator does not charge the leader for this work, so the test compares real processor times.
TEST_F(ShardCostTest, ACommitDoesNotVisitTheRecallsOfOtherFiles) {
  constexpr size_t kFileCount = 20'000;
  constexpr uint32_t kCommitCount = 2000;
  std::vector<PendingResponse<proto::CreateInode>> creations;
  for (size_t index = 0; index < kFileCount; ++index) {
    proto::CreateInode::Request creation = make_create(kRootInode, std::to_string(index), S_IFREG);
    creation.set_acquire_write_lease(true);
    creations.push_back(first.start<proto::CreateInode>(kRootInode, creation));
    if (index % 500 == 0) ASSERT_TRUE(first.wait(creations.back()).is_ok());
  }
  std::vector<InodeId> inode_ids;
  inode_ids.reserve(kFileCount);
  for (const auto& creation : creations) inode_ids.push_back(first.wait(creation)->inode().attributes().inode_id());
  const InodeId inode_id = inode_ids.front();
  const auto measure_commits = [&] {
    proto::AllocateStripeIds::Request allocation;
    allocation.set_count(kCommitCount);
    const StripeId first_id = first.call<proto::AllocateStripeIds>(inode_id, allocation)->first_id();
    proto::Commit::Request commit;
    commit.set_inode_id(inode_id);
    proto::Extent& extent = *commit.add_extents();
    extent.set_length(1);
    extent.mutable_stripe()->set_group_id(1);
    *extent.mutable_stripe()->mutable_layout() = serialize_layout({CodecId::kReedSolomon, 1, 2, 3, kMiB, kMiB});
    const std::clock_t start_time = std::clock();
    std::vector<PendingResponse<proto::Commit>> commits;
    for (StripeId id = first_id; id < first_id + kCommitCount; ++id) {
      extent.set_file_offset(id % kMiB);
      extent.mutable_stripe()->set_id(id);
      commits.push_back(first.start<proto::Commit>(inode_id, commit));
    }
    for (const auto& response : commits) EXPECT_TRUE(first.wait(response).is_ok());
    return std::clock() - start_time;
  };
  const std::clock_t initial_time = measure_commits();
  first.answers_recalls = false;
  for (const InodeId recalled_id : inode_ids) {
    proto::GetAttributes::Request request;
    request.set_inode_id(recalled_id);
    second.start<proto::GetAttributes>(recalled_id, request);
  }
  get_simulator().run_for(2s);
  EXPECT_LT(measure_commits(), 3 * initial_time);
}

}  // namespace
}  // namespace dcfs::metadata
