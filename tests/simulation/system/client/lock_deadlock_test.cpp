// Cycles of calls that wait for record locks.
#include <deque>

#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

class LockDeadlockTest : public testing::Test {
 protected:
  static constexpr size_t kFileCount = 4;

  LockDeadlockTest() {
    for (size_t index = 0; index < kFileCount; ++index) {
      TestClient& client = clients_.emplace_back(cluster_);
      const InodeId directory = client.make_directory(std::to_string(index));
      inodes_.push_back(client.create("file", kWritable, directory).attributes.inode_id());
    }
    EXPECT_NE(get_owner_shard(inodes_[0]), get_owner_shard(inodes_[1]));
  }

  proto::SetLock::Request make_request(uint64_t owner, size_t file_index, proto::FileLock::Type type) const {
    proto::SetLock::Request request;
    request.set_inode_id(inodes_[file_index]);
    request.set_wait_ms(250);
    request.mutable_lock()->set_type(type);
    request.mutable_lock()->set_owner(owner);
    request.mutable_lock()->mutable_range()->set_end(1);
    return request;
  }

  Task<Status> lock_file(FileSystem& files, uint64_t owner, size_t file_index) const {
    return files.wait_for_process_lock(make_request(owner, file_index, proto::FileLock::EXCLUSIVE),
                                       [] { return false; });
  }

  Task<> unlock_file(FileSystem& files, uint64_t owner, size_t file_index) const {
    EXPECT_TRUE((co_await files.set_lock(make_request(owner, file_index, proto::FileLock::UNLOCKED))).is_ok());
  }

  // Each owner holds its own file, and then waits for the next. Returns their results.
  std::vector<ErrorCode> run_cycle(size_t owner_count, size_t client_count) {
    for (size_t owner = 0; owner < owner_count; ++owner) {
      EXPECT_TRUE(clients_[owner % client_count]
                      .run([&](FileSystem& files) { return lock_file(files, owner, owner); })
                      .is_ok());
    }
    std::vector<ErrorCode> codes(owner_count, ErrorCode::kTimeout);
    for (size_t owner = 0; owner < owner_count; ++owner) {
      clients_[owner % client_count].spawn([&, owner](FileSystem& files) -> Task<> {
        const size_t next_index = (owner + 1) % owner_count;
        codes[owner] = (co_await lock_file(files, owner, next_index)).get_code();
        for (const size_t index : {owner, next_index}) co_await unlock_file(files, owner, index);
      });
      simulator_.run_for(100ms);
    }
    EXPECT_TRUE(simulator_.run_until([&] { return std::ranges::all_of(clients_, &TestClient::is_idle); }, 5s));
    return codes;
  }

  SimulatedCluster cluster_{make_small_stripe_options(1)};
  Simulator& simulator_ = cluster_.get_simulator();
  std::deque<TestClient> clients_;
  std::vector<InodeId> inodes_;
};

TEST_F(LockDeadlockTest, OnlyTheLastCallOfACycleFails) {
  using enum ErrorCode;
  EXPECT_EQ(run_cycle(2, 1), std::vector({kOk, kDeadlock}));
  EXPECT_EQ(run_cycle(2, 2), std::vector({kOk, kDeadlock}));
  EXPECT_EQ(run_cycle(4, 4), std::vector({kOk, kOk, kOk, kDeadlock}));
}

// Each owner waits for the others, and they for it, but never at the same time.
TEST_F(LockDeadlockTest, LocksThatAreTakenHandOverHandNeverFail) {
  for (size_t owner = 0; owner < kFileCount - 1; ++owner) {
    clients_[owner].spawn([this, owner](FileSystem& files) -> Task<> {
      EXPECT_TRUE((co_await lock_file(files, owner, owner)).is_ok());
      for (size_t index = owner; index < owner + 100; ++index) {
        co_await sleep_for(get_random()() % 1200 * 1ms);
        EXPECT_TRUE((co_await lock_file(files, owner, (index + 1) % kFileCount)).is_ok());
        co_await unlock_file(files, owner, index % kFileCount);
      }
      co_await unlock_file(files, owner, (owner + 100) % kFileCount);
    });
  }
  EXPECT_TRUE(simulator_.run_until([&] { return std::ranges::all_of(clients_, &TestClient::is_idle); }, 10min));
}

}  // namespace
}  // namespace dcfs
