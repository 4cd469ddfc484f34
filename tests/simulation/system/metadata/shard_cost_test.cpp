// The processor time of a shard's leader.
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

}  // namespace
}  // namespace dcfs::metadata
