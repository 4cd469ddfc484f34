// A client that announces a pause, as libdcfs does for a fork.
#include <gtest/gtest-spi.h>

#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

class AnnouncedPauseTest : public testing::Test {
 protected:
  void set_pausing(bool is_pausing) {
    holder_.run([&](FileSystem& files) { return files.set_pausing(is_pausing); });
  }

  void pause_holder(Duration duration) {
    holder_.get_client().process->pause();
    simulator_.schedule_event(simulator_.get_time() + duration, [this] { holder_.get_client().process->resume(); });
  }

  void crash_leader() {
    cluster_.crash_server(cluster_.find_leader(get_raft_group_of_shard(get_owner_shard(file_.attributes.inode_id()))));
  }

  bool try_lock(TestClient& client) {
    proto::SetLock::Request request;
    request.set_inode_id(file_.attributes.inode_id());
    request.mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
    request.mutable_lock()->mutable_range()->set_end(1);
    return !client.run([&](FileSystem& files) { return files.set_lock(request); })->has_value();
  }

  // Returns how long the other client waits for the holder's write.
  Duration measure_attribute_delay() {
    const TimePoint start_time = simulator_.get_time();
    other_.get_attributes(file_.attributes.inode_id());
    return simulator_.get_time() - start_time;
  }

  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient holder_{cluster_};
  TestClient other_{cluster_};
  const CreatedFile file_ = holder_.create("file");
  const Result<uint64_t> write_result_ = holder_.write(file_.handle, 0, "data");
};

TEST_F(AnnouncedPauseTest, ItKeepsItsBufferedWrites) {
  set_pausing(true);
  holder_.get_client().process->pause();
  simulator_.schedule_event(simulator_.get_time() + 15s, [this] { holder_.get_client().process->resume(); });
  EXPECT_EQ(other_.get_attributes(file_.attributes.inode_id()).size(), 4);
  set_pausing(false);
  EXPECT_TRUE(holder_.close(file_.handle).is_ok());
}

TEST_F(AnnouncedPauseTest, ItKeepsItsBufferedWritesFor22Seconds) {
  set_pausing(true);
  pause_holder(22s);
  EXPECT_EQ(other_.get_attributes(file_.attributes.inode_id()).size(), 4);
  simulator_.run_for(22s);
  set_pausing(false);
  EXPECT_TRUE(holder_.write(file_.handle, 4, "more").is_ok());
  EXPECT_TRUE(holder_.close(file_.handle).is_ok());
}

TEST_F(AnnouncedPauseTest, ItKeepsAWriteThatFollowsItsAnnouncement) {
  set_pausing(true);
  ASSERT_TRUE(holder_.write(file_.handle, 4, "more").is_ok());
  pause_holder(22s);
  EXPECT_EQ(other_.get_attributes(file_.attributes.inode_id()).size(), 8);
  simulator_.run_for(22s);
  set_pausing(false);
  EXPECT_TRUE(holder_.close(file_.handle).is_ok());
}

TEST_F(AnnouncedPauseTest, ItKeepsItsBufferedWritesThroughAFailover) {
  set_pausing(true);
  ASSERT_TRUE(holder_.write(file_.handle, 4, "more").is_ok());  // It takes the released write lease again.
  pause_holder(15s);
  crash_leader();
  EXPECT_EQ(other_.get_attributes(file_.attributes.inode_id()).size(), 8);
  simulator_.run_for(15s);
}

// Expected to fail. The shard cannot tell it from a crash in a pause, after which the locks must end.
TEST_F(AnnouncedPauseTest, ItKeepsItsLocksFor22Seconds) {
  ASSERT_TRUE(try_lock(holder_));
  set_pausing(true);
  pause_holder(22s);
  simulator_.run_for(21s);
  const bool is_lock_lost = try_lock(other_);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_lock_lost), "is_lock_lost");
}

TEST_F(AnnouncedPauseTest, ItKeepsItsLocksThroughAFailover) {
  ASSERT_TRUE(try_lock(holder_));
  set_pausing(true);
  pause_holder(15s);
  crash_leader();
  simulator_.run_for(10s);
  EXPECT_FALSE(try_lock(other_));
  simulator_.run_for(5s);
}

TEST_F(AnnouncedPauseTest, ItKeepsItsLocksIfItBeginsDuringAFailover) {
  ASSERT_TRUE(try_lock(holder_));
  crash_leader();
  set_pausing(true);
  pause_holder(15s);
  simulator_.run_for(10s);
  EXPECT_FALSE(try_lock(other_));
  simulator_.run_for(5s);
}

TEST_F(AnnouncedPauseTest, ANewLeaderDoesNotWaitForOneThatHasEnded) {
  ASSERT_TRUE(try_lock(holder_));
  set_pausing(true);
  set_pausing(false);
  cluster_.crash_client(holder_.get_client());
  crash_leader();
  simulator_.run_for(5s);
  EXPECT_TRUE(try_lock(other_));
}

TEST_F(AnnouncedPauseTest, ConsecutiveOnesLeaveTimeToAnswerARecall) {
  set_pausing(true);
  ASSERT_TRUE(holder_.write(file_.handle, 4, "more").is_ok());  // It takes the released write lease again.
  other_.spawn([inode = file_.attributes.inode_id()](FileSystem& files) -> Task<> {
    EXPECT_EQ((co_await files.get_attributes(inode))->size(), 8);
  });
  // The drives are slower than the shard, so the commit does not fit between two renewals.
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
    cluster_.set_limits(cluster_.get_server(id), {.drive_speed = {.bandwidth = 64 * kKiB}});
  }
  for (int count = 0; count < 3; ++count) {
    holder_.get_client().process->pause();
    simulator_.run_for(11s);
    holder_.get_client().process->resume();
    set_pausing(false);
    set_pausing(true);
  }
  EXPECT_TRUE(other_.is_idle());
  EXPECT_TRUE(holder_.close(file_.handle).is_ok());
}

TEST_F(AnnouncedPauseTest, AFileWithoutBufferedWritesDelaysNobody) {
  ASSERT_TRUE(holder_.sync(file_.handle).is_ok());
  set_pausing(true);
  holder_.get_client().process->pause();
  EXPECT_LT(measure_attribute_delay(), 100ms);
  holder_.get_client().process->resume();
  set_pausing(false);
  EXPECT_TRUE(holder_.write(file_.handle, 4, "more").is_ok());
  EXPECT_EQ(other_.get_attributes(file_.attributes.inode_id()).size(), 8);
}

TEST_F(AnnouncedPauseTest, ACrashInItDelaysOthersForALimitedTime) {
  set_pausing(true);
  ASSERT_TRUE(holder_.write(file_.handle, 4, "more").is_ok());  // It takes the released write lease again.
  cluster_.crash_client(holder_.get_client());
  EXPECT_LT(measure_attribute_delay(), 21s);
}

TEST_F(AnnouncedPauseTest, ACrashRightAfterItDelaysOthersForOneTerm) {
  set_pausing(true);
  set_pausing(false);
  ASSERT_TRUE(holder_.write(file_.handle, 4, "more").is_ok());
  cluster_.crash_client(holder_.get_client());
  EXPECT_LT(measure_attribute_delay(), 3100ms);
}

TEST_F(AnnouncedPauseTest, AnOutageDelaysItOnlyBriefly) {
  simulator_.set_host_isolated(holder_.get_client().host, true);
  const TimePoint start_time = simulator_.get_time();
  set_pausing(true);
  set_pausing(false);
  EXPECT_LT(simulator_.get_time() - start_time, 1s);
}

TEST_F(AnnouncedPauseTest, ItKeepsALockThatFollowsItsAnnouncement) {
  ASSERT_TRUE(holder_.close(file_.handle).is_ok());
  holder_.open(file_.attributes.inode_id(), kReadOnly);
  set_pausing(true);
  ASSERT_TRUE(try_lock(holder_));
  pause_holder(10s);
  simulator_.run_for(8s);
  EXPECT_FALSE(try_lock(other_));
}

TEST_F(AnnouncedPauseTest, ItKeepsAWriteOfAFileThatItOpensAfterItsAnnouncement) {
  ASSERT_TRUE(holder_.close(file_.handle).is_ok());
  set_pausing(true);
  const FileHandle handle = holder_.open(file_.attributes.inode_id(), kWritable);
  cluster_.set_drives_reachable(holder_.get_client(), false);
  std::optional<Status> status;
  holder_.spawn([&](FileSystem& files) -> Task<> {
    status = (co_await files.write(handle, 0, make_test_data(kMiB, 1))).get_status();
  });
  simulator_.run_for(200ms);
  pause_holder(10s);
  cluster_.set_drives_reachable(holder_.get_client(), true);
  EXPECT_EQ(other_.get_attributes(file_.attributes.inode_id()).size(), kMiB);
  ASSERT_TRUE(simulator_.run_until([&] { return status.has_value(); }, 1min));
  EXPECT_TRUE(status->is_ok());
}

TEST_F(AnnouncedPauseTest, TheLeasesOfManyOpenFilesDelayNoOtherClient) {
  const InodeId directory = other_.make_directory("directory");
  for (int count = 0; count < 6000; ++count) holder_.create(std::to_string(count));
  other_.create("first", kWritable, directory);
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id)
    cluster_.set_limits(cluster_.get_server(id), {.cpu_costs = {.per_message = 100us}});
  holder_.spawn([](FileSystem& files) { return files.set_pausing(true); });
  for (int count = 0; count < 20; ++count) {
    const TimePoint start_time = simulator_.get_time();
    other_.create(fmt::format("other-{}", count));
    EXPECT_LT(simulator_.get_time() - start_time, 300ms);
    simulator_.run_for(20ms);
  }
}

}  // namespace
}  // namespace dcfs
