// Other clients' calls during one append that takes minutes.
#include "simulation/system/support/test_client.h"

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
        EXPECT_TRUE((co_await writer_.get_split_io_tracker().write(file_.handle, index * kMiB, part_, call)).is_ok());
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

  // Appends "tail" through the other client, and compares the whole file.
  void expect_contents(std::string_view expected) {
    const FileHandle handle = other_.open(inode_, kAppending);
    EXPECT_EQ(*other_.write(handle, 0, "tail"), expected.size());
    EXPECT_TRUE(other_.read(handle, 0, 2 * kLength) == std::string(expected) + "tail");
  }

  bool wait_for_writer() {
    return simulator_.run_until([&] { return writer_.is_idle(); }, 10min);
  }

  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient writer_{cluster_};
  TestClient other_{cluster_};
  const CreatedFile file_ = writer_.create("log", kAppending);
  const InodeId inode_ = file_.attributes.inode_id();
  const Buffer data_ = make_test_data(kLength, 1);
  const std::string data_string_{data_.get_string_view()};
};

TEST_F(WholeAppendTest, NoClientSeesAPartOrWaitsForIt) {
  const FileHandle handle = other_.open(inode_, kReadOnly);
  start_append(10min);
  int poll_count = 0;
  for (; !writer_.is_idle(); ++poll_count) {
    const TimePoint start_time = simulator_.get_time();
    for (TestClient* client : {&other_, &writer_}) {
      const uint64_t size = client->get_attributes(inode_).size();
      ASSERT_TRUE(size == 4 || size == 4 + kLength) << size;
    }
    if (!other_.read(handle, 4, 1).empty()) ASSERT_EQ(other_.get_attributes(inode_).size(), 4 + kLength);
    ASSERT_LT(simulator_.get_time() - start_time, 5s);
    simulator_.run_for(500ms);
  }
  EXPECT_GT(poll_count, 30);
  expect_contents("head" + data_string_);
}

TEST_F(WholeAppendTest, AfterAPauseItIsStoredAgainWithoutDelayingOthers) {
  start_append(10min);
  simulator_.run_for(5s);
  writer_.get_client().process->pause();
  simulator_.run_for(23s);
  writer_.get_client().process->resume();
  for (; !writer_.is_idle(); simulator_.run_for(500ms)) {
    const TimePoint start_time = simulator_.get_time();
    other_.get_attributes(inode_);
    ASSERT_LT(simulator_.get_time() - start_time, 5s);
  }
  expect_contents("head" + data_string_);
}

TEST_F(WholeAppendTest, AConcurrentAppendGoesFirst) {
  start_append(10min);
  expect_contents("head");
  ASSERT_TRUE(wait_for_writer());
  expect_contents("headtail" + data_string_);
}

TEST_F(WholeAppendTest, ACancelledCallLeavesNoPart) {
  start_append(20s);
  ASSERT_TRUE(wait_for_writer());
  expect_contents("head");
}

TEST_F(WholeAppendTest, ACrashLeavesNoPart) {
  start_append(10min);
  simulator_.run_for(20s);
  cluster_.crash_client(writer_.get_client());
  expect_contents("head");
}

TEST_F(WholeAppendTest, AFailedCallLeavesNoPartAndAUsableHandle) {
  ASSERT_TRUE(writer_.sync(file_.handle).is_ok());
  const TimePoint cut_time = simulator_.get_time() + 15s;
  simulator_.schedule_event(cut_time, [this] { cluster_.set_drives_reachable(writer_.get_client(), false); });
  EXPECT_EQ(writer_.write(file_.handle, 0, data_string_).get_code(), ErrorCode::kIoError);
  EXPECT_LT(simulator_.get_time(), cut_time + 30s);
  cluster_.set_drives_reachable(writer_.get_client(), true);
  EXPECT_TRUE(writer_.write(file_.handle, 0, "next").is_ok());
  expect_contents("headnext");
}

// The shard closes the ranges of the first stripes, and the servers delete their pieces.
TEST_F(WholeAppendTest, StripesFromBeforeALongPauseAreStoredAgain) {
  start_append(10min);
  simulator_.run_for(15s);
  writer_.get_client().process->pause();
  simulator_.run_for(90s);
  writer_.get_client().process->resume();
  ASSERT_TRUE(wait_for_writer());
  expect_contents("head" + data_string_);
}

}  // namespace
}  // namespace dcfs
