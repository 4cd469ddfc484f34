#include "admin/clients/client_calls.h"
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

constexpr ClientId kEvictedId = 7;

class EvictionTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Calls `step` repeatedly while the command runs.
  Status run_eviction(ClientId id, const std::function<void()>& step = [] {}) {
    std::optional<Status> status;
    SimulatedClient& administrator = cluster_.get_administrator();
    administrator.process->run_function([&] {
      administrator.scope->spawn([&]() -> Task<> { status = co_await evict_client(*administrator.cluster, id); });
    });
    for (; !status; simulator_.run_for(50ms)) step();
    return *status;
  }

  bool try_lock(TestClient& client) {
    proto::SetLock::Request request;
    request.set_inode_id(inode_);
    request.mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
    request.mutable_lock()->mutable_range()->set_end(1);
    return !client.run([&](FileSystem& files) { return files.set_lock(request); })->has_value();
  }

  void crash_leader() { cluster_.crash_server(cluster_.find_leader(get_raft_group_of_shard(get_owner_shard(inode_)))); }

  SimulatedCluster cluster_{make_small_stripe_options(GetParam())};
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient evicted_{cluster_, {.memory_limit = 64 * kMiB, .client_id = kEvictedId}};
  TestClient other_{cluster_, {.memory_limit = 64 * kMiB, .client_id = kEvictedId + 1}};
  const CreatedFile file_ = evicted_.create("file");
  const InodeId inode_ = file_.attributes.inode_id();
};

TEST_P(EvictionTest, NoWriteCommitsAfterAnEvictionThatSpansAFailover) {
  ASSERT_TRUE(try_lock(evicted_));
  uint64_t synced_size = 0;
  const auto write_until_error = [&](FileSystem& files) -> Task<> {
    while ((co_await files.write(file_.handle, synced_size, Buffer::copy_from(std::string_view("x")))).is_ok() &&
           (co_await files.sync(file_.handle)).is_ok()) {
      ++synced_size;
      co_await sleep_for(20ms);
    }
  };
  evicted_.spawn([&](FileSystem& files) { return write_until_error(files); });
  simulator_.run_for(1s);
  uint64_t step_count = 0;
  ASSERT_TRUE(run_eviction(kEvictedId, [&] {
                if (step_count++ == GetParam() * 10) crash_leader();
              }).is_ok());
  EXPECT_TRUE(try_lock(other_));
  const uint64_t size = other_.get_attributes(inode_).size();
  simulator_.run_for(30s);
  EXPECT_TRUE(evicted_.is_idle());
  EXPECT_GT(synced_size, 0);
  EXPECT_GE(size, synced_size);
  EXPECT_EQ(other_.get_attributes(inode_).size(), size);
}

TEST_P(EvictionTest, TheClientReturnsNoStaleAnswerDuringItsEviction) {
  int name_count = 0;
  int error_count = 0;
  const auto check_coherence = [&] {
    const std::string name = std::to_string(++name_count);
    std::ignore = evicted_.lookup(name);  // Caches its absence.
    other_.make_directory(name);
    const auto found = evicted_.lookup(name);
    if (found.is_ok()) return;
    EXPECT_EQ(found.get_status().to_errno(), EIO);
    ++error_count;
  };
  ASSERT_TRUE(run_eviction(kEvictedId, check_coherence).is_ok());
  check_coherence();
  EXPECT_GT(error_count, 0);
}

TEST_P(EvictionTest, APausedClientStaysEvictedAfterAFailover) {
  ASSERT_TRUE(evicted_.write(file_.handle, 0, "data").is_ok());
  evicted_.get_client().process->pause();
  EXPECT_EQ(run_eviction(kEvictedId + 2).get_code(), ErrorCode::kNotFound);
  ASSERT_TRUE(run_eviction(kEvictedId).is_ok());
  crash_leader();
  simulator_.run_for(10s);
  evicted_.get_client().process->resume();
  EXPECT_EQ(evicted_.sync(file_.handle).to_errno(), EIO);
  EXPECT_EQ(evicted_.lookup("file").get_status().to_errno(), EIO);
  EXPECT_EQ(other_.get_attributes(inode_).size(), 0);
  EXPECT_TRUE(run_eviction(kEvictedId).is_ok());
}

INSTANTIATE_TEST_SUITE_P(Seeds, EvictionTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace dcfs
