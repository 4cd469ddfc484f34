// Other clients' calls during one append that takes minutes.
#include "simulation/system/test_client.h"

namespace dcfs {
namespace {

class LongAppendTest : public testing::Test {
 protected:
  static constexpr uint64_t kPartCount = 128;

  LongAppendTest() {
    simulator_.set_link_capacity(writer_.get_client().host, {.bandwidth = kMiB, .queue_bytes = 64 * kKiB});
    writer_.spawn([this](FileSystem& files) -> Task<> {
      for (uint64_t index = 0; index < kPartCount; ++index) {
        const bool will_continue = index + 1 < kPartCount;
        const CallContinuation call{.thread_id = 1, .may_continue = will_continue, .will_continue = will_continue};
        EXPECT_TRUE((co_await writer_.get_cut_calls().write(file_.handle, index * kMiB, part_, call)).is_ok());
      }
      EXPECT_TRUE((co_await files.close(file_.handle)).is_ok());
    });
    simulator_.run_for(5s);
  }

  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient writer_{cluster_};
  TestClient other_{cluster_};
  const CreatedFile file_ = writer_.create("log", kAppending);
  const InodeId inode_ = file_.attributes.inode_id();
  const Buffer part_ = make_test_data(kMiB, 1);
};

TEST_F(LongAppendTest, AttributesWaitOnlyForTheBufferedPart) {
  EXPECT_LT(other_.get_attributes(inode_).size(), kPartCount * 3 / 4 * kMiB);
  ASSERT_TRUE(simulator_.run_until([&] { return writer_.is_idle(); }, 10min));
  EXPECT_EQ(other_.get_attributes(inode_).size(), kPartCount * kMiB);
}

TEST_F(LongAppendTest, AnotherAppendWaitsForAllOfItAndFencesNobody) {
  EXPECT_EQ(*other_.write(other_.open(inode_, kAppending), 0, "tail"), kPartCount * kMiB);
  EXPECT_TRUE(simulator_.run_until([&] { return writer_.is_idle(); }, 10s));
}

// libdcfs passes an append as one request.
class WholeAppendTest : public testing::Test {
 protected:
  static constexpr uint64_t kLength = 128 * kMiB + 5;

  WholeAppendTest() {
    simulator_.set_link_capacity(writer_.get_client().host, {.bandwidth = 4 * kMiB, .queue_bytes = 64 * kKiB});
    EXPECT_TRUE(writer_.write(file_.handle, 0, "head").is_ok());
  }

  void start_append(Duration timeout) {
    writer_.spawn([this, timeout](FileSystem& files) -> Task<> {
      std::ignore = co_await run_with_deadline(files.write(file_.handle, 0, data_), get_time() + timeout);
      EXPECT_TRUE((co_await files.close(file_.handle)).is_ok());
    });
    simulator_.run_for(1s);
  }

  void expect_whole_append() {
    const FileHandle handle = other_.open(inode_, kAppending);
    EXPECT_EQ(*other_.write(handle, 0, "tail"), 4 + kLength);
    EXPECT_TRUE(other_.read(handle, 4, kLength) == data_.get_string_view());
  }

  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient writer_{cluster_};
  TestClient other_{cluster_};
  const CreatedFile file_ = writer_.create("log", kAppending);
  const InodeId inode_ = file_.attributes.inode_id();
  const Buffer data_ = make_test_data(kLength, 1);
};

TEST_F(WholeAppendTest, AttributesWaitOnlyForAPart) {
  start_append(10min);
  const TimePoint start_time = simulator_.get_time();
  EXPECT_LT(other_.get_attributes(inode_).size(), kLength / 2);
  EXPECT_LT(simulator_.get_time() - start_time, 20s);
  expect_whole_append();
}

TEST_F(WholeAppendTest, ACancelledCallLeavesNoPart) {
  start_append(500ms);
  expect_whole_append();
}

}  // namespace
}  // namespace dcfs
