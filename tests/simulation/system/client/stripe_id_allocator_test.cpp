#include "client/metadata/stripe_id_allocator.h"

#include <gtest/gtest.h>

#include "simulation/system/support/simulated_cluster.h"

namespace dcfs::client {
namespace {

class NullObserver : public SessionObserver {
  void handle_recall(const proto::Recall& /*recall*/) override {}
  void drop_read_leases(ShardId /*shard*/) override {}
  void handle_revocation(const proto::Revocation& /*revocation*/) override {}
  uint64_t get_write_progress_count() const override { return 0; }
  void handle_fencing(ShardId /*shard*/) override {}
  std::vector<InodeId> list_open_inodes(ShardId /*shard*/) const override { return {}; }
  Task<> wait_for_lease_users(ShardId /*shard*/, uint64_t /*term*/) override { co_return; }
};

Task<uint64_t> measure_id_distance(StripeIdAllocator& allocator) {
  const StripeId first = *co_await allocator.allocate_id(kRootInode);
  co_return *co_await allocator.allocate_id(kRootInode) - first;
}

// A stripe skips ids until one starts it in a given slot. With every second id, it might never find one.
TEST(StripeIdAllocatorTest, ConcurrentCallersEachGetConsecutiveIds) {
  SimulatedCluster cluster;
  SimulatedClient& client = cluster.add_rpc_client(Role::kClient);
  cluster.run(client, [&]() -> Task<> {
    NullObserver observer;
    SessionTable sessions(*client.cluster, observer, client.host);
    StripeIdAllocator allocator(sessions);
    std::vector<Task<uint64_t>> callers;
    while (callers.size() < 2) callers.push_back(measure_id_distance(allocator));
    EXPECT_EQ(co_await when_all(std::move(callers)), (std::vector<uint64_t>{1, 1}));
  });
}

}  // namespace
}  // namespace dcfs::client
