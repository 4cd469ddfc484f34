// Which stalls cost a client its buffered writes, and which cost only time.
#include "common/inode_number.h"
#include "proto/manager.pb.h"
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

class RevocationTest : public testing::Test {
 protected:
  std::vector<std::string> list_fencing_events() {
    simulator_.run_for(2s);
    SimulatedClient& administrator = cluster_.get_administrator();
    const auto response = cluster_.run(administrator, [&] {
      return administrator.cluster->call_leader<proto::ListEvents>(kManagerRaftGroup, {}, 10s);
    });
    std::vector<std::string> descriptions;
    for (const auto& event : response->events()) {
      if (event.description().find("fenced") != std::string::npos) descriptions.push_back(event.description());
    }
    return descriptions;
  }

  std::string read_remotely(const CreatedFile& file) {
    return reader_.read(reader_.open(file.attributes.inode_id(), kReadOnly), 0, 16 * kMiB);
  }

  static proto::SetLock::Request make_lock_request(const CreatedFile& file) {
    proto::SetLock::Request request;
    request.set_inode_id(file.attributes.inode_id());
    request.mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
    request.mutable_lock()->set_is_flock(true);
    return request;
  }

  static bool try_lock(TestClient& client, const CreatedFile& file) {
    return !client.run([&](FileSystem& files) { return files.set_lock(make_lock_request(file)); })->has_value();
  }

  void pause_all_servers(Duration duration) {
    for (ServerId id = 0; id < cluster_.get_server_count(); ++id) cluster_.get_server(id).process->pause();
    simulator_.run_for(duration);
    for (ServerId id = 0; id < cluster_.get_server_count(); ++id) cluster_.get_server(id).process->resume();
  }

  SimulatedCluster cluster_{make_small_stripe_options(1)};
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient writer_{cluster_, {.host_name = "trainer-7"}};
  TestClient reader_{cluster_};
  SimulatedProcess& writer_process_ = *writer_.get_client().process;
  const InodeId directory_ = writer_.make_directory("run");
  const CreatedFile log_ = writer_.create("train.log", kWritable, directory_);
  const CreatedFile model_ = writer_.create("model.pt", kWritable, directory_);
};

TEST_F(RevocationTest, AStalledClientLosesOnlyTheFileThatWasNeeded) {
  ASSERT_TRUE(try_lock(writer_, log_));
  ASSERT_TRUE(writer_.write(log_.handle, 0, "step").is_ok());
  ASSERT_TRUE(writer_.write(model_.handle, 0, "weights").is_ok());
  writer_process_.pause();
  EXPECT_EQ(read_remotely(log_), "");
  writer_process_.resume();

  EXPECT_EQ(writer_.run([&](FileSystem& files) { return files.read(log_.handle, 0, 100); }).get_code(),
            ErrorCode::kIoError);
  EXPECT_EQ(writer_.read(writer_.open(log_.attributes.inode_id(), kReadOnly), 0, 100), "");
  EXPECT_FALSE(try_lock(reader_, log_));
  EXPECT_EQ(writer_.close(log_.handle).get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(writer_.close(model_.handle).is_ok());
  EXPECT_EQ(read_remotely(model_), "weights");
  EXPECT_EQ(
      list_fencing_events(),
      std::vector{fmt::format(R"(a client on host "trainer-7" was fenced because it stalled while another client )"
                              R"(waited: it lost its write lease on "/run/train.log" (inode {}))",
                              to_inode_number(log_.attributes.inode_id()))});
}

TEST_F(RevocationTest, ARevokedLockCostsNoWritesAndNoOtherLock) {
  ASSERT_TRUE(try_lock(writer_, log_));
  ASSERT_TRUE(try_lock(writer_, model_));
  ASSERT_TRUE(writer_.write(log_.handle, 0, "step").is_ok());
  writer_process_.pause();
  simulator_.run_for(4s);
  ASSERT_TRUE(try_lock(reader_, log_));
  writer_process_.resume();

  EXPECT_EQ(writer_.write(log_.handle, 0, "late").get_code(), ErrorCode::kIoError);
  EXPECT_EQ(read_remotely(log_), "step");
  EXPECT_FALSE(try_lock(reader_, model_));
  EXPECT_EQ(writer_.write(model_.handle, 0, "weights").get_code(), ErrorCode::kIoError);
  EXPECT_EQ(writer_.close(log_.handle).get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(writer_.write(model_.handle, 0, "weights").is_ok());
}

TEST_F(RevocationTest, ALockThatIsRevokedWhileItIsBeingSetAgainFailsTheHandle) {
  ASSERT_TRUE(try_lock(writer_, log_));
  simulator_.set_network_delay(1ms, 1ms);
  writer_.spawn([&](FileSystem& files) -> Task<> { std::ignore = co_await files.set_lock(make_lock_request(log_)); });
  simulator_.run_for(1500us);
  writer_process_.pause();
  simulator_.run_for(4s);
  ASSERT_TRUE(try_lock(reader_, log_));
  ASSERT_TRUE(
      reader_.run([&](FileSystem& files) { return files.release_locks(log_.attributes.inode_id(), 0, true); }).is_ok());
  writer_process_.resume();
  simulator_.run_for(1s);
  EXPECT_EQ(writer_.write(log_.handle, 0, "late").get_code(), ErrorCode::kIoError);
}

TEST_F(RevocationTest, APauseOfAllServersFencesNobody) {
  std::string expected;
  for (const Duration duration : {2800ms, 4000ms, 20'000ms, 400'000ms}) {
    ASSERT_TRUE(writer_.write(log_.handle, expected.size(), "step").is_ok());
    expected += "step";
    // The pause begins while a recall is pending, and the leader resumes before the holder can renew.
    writer_process_.pause();
    reader_.spawn(
        [&](FileSystem& files) -> Task<> { std::ignore = co_await files.get_attributes(log_.attributes.inode_id()); });
    simulator_.run_for(300ms);
    pause_all_servers(duration);
    simulator_.run_for(300ms);
    writer_process_.resume();
    ASSERT_TRUE(writer_.sync(log_.handle).is_ok()) << format_duration(duration);
    ASSERT_EQ(read_remotely(log_), expected);
  }
  EXPECT_TRUE(list_fencing_events().empty());
}

TEST_F(RevocationTest, APauseOfTheClientWithinACallIsNoTimeout) {
  ASSERT_TRUE(writer_.write(log_.handle, 0, "step").is_ok());
  simulator_.set_network_delay(1ms, 1ms);
  Status status(ErrorCode::kTimeout, "remove has not returned");
  simulator_.set_host_isolated(writer_.get_client().host, true);
  writer_.spawn([&](FileSystem& files) -> Task<> { status = co_await files.remove(directory_, "model.pt", false); });
  simulator_.run_for(1ms);
  writer_process_.pause();
  simulator_.run_for(6min);
  simulator_.set_host_isolated(writer_.get_client().host, false);
  writer_process_.resume();
  ASSERT_TRUE(simulator_.run_until([&] { return writer_.is_idle(); }, 30s));
  EXPECT_EQ(status.get_message(), "");
  EXPECT_TRUE(writer_.close(log_.handle).is_ok());
  EXPECT_EQ(read_remotely(log_), "step");
}

TEST_F(RevocationTest, APauseOfTheClientWithinACallToTheManagerIsNoTimeout) {
  simulator_.run_for(5s);  // The spare credit is returned.
  simulator_.set_host_isolated(writer_.get_client().host, true);
  writer_.spawn([&](FileSystem& files) -> Task<> {
    EXPECT_EQ((co_await files.write(log_.handle, 0, Buffer::copy_from("step"))).get_status().get_message(), "");
  });
  writer_.spawn(
      [](FileSystem& files) -> Task<> { EXPECT_EQ((co_await files.get_capacity()).get_status().get_message(), ""); });
  simulator_.run_for(1ms);
  writer_process_.pause();
  simulator_.run_for(1min);
  simulator_.set_host_isolated(writer_.get_client().host, false);
  writer_process_.resume();
  ASSERT_TRUE(simulator_.run_until([&] { return writer_.is_idle(); }, 30s));
  EXPECT_TRUE(writer_.close(log_.handle).is_ok());
  EXPECT_EQ(read_remotely(log_), "step");
}

TEST_F(RevocationTest, RenewalsThatAreAllLateCostOnlyTime) {
  ASSERT_TRUE(writer_.write(model_.handle, 0, "weights").is_ok());
  simulator_.set_host_conditions(writer_.get_client().host, {.extra_delay = 1500ms});
  simulator_.run_for(10s);
  bool has_written = false;
  writer_.spawn([&](FileSystem& files) -> Task<> {
    has_written = (co_await files.write(model_.handle, 7, Buffer::copy_from("!"))).is_ok();
  });
  EXPECT_EQ(writer_.remove("train.log", directory_).get_message(), "");
  simulator_.run_for(1min);
  simulator_.set_host_conditions(writer_.get_client().host, {});
  ASSERT_TRUE(simulator_.run_until([&] { return has_written; }, 10s));
  EXPECT_TRUE(writer_.close(model_.handle).is_ok());
  EXPECT_EQ(read_remotely(model_), "weights!");
}

TEST_F(RevocationTest, AClientThatCannotReachTheDrivesLosesOnlyTheRecalledLease) {
  cluster_.set_drives_reachable(writer_.get_client(), false);
  ASSERT_TRUE(writer_.write(log_.handle, 0, "step").is_ok());
  ASSERT_TRUE(writer_.write(model_.handle, 0, "weights").is_ok());
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(read_remotely(log_), "");
  EXPECT_LT(simulator_.get_time() - start_time, 25s);
  cluster_.set_drives_reachable(writer_.get_client(), true);

  EXPECT_EQ(writer_.close(log_.handle).get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(writer_.close(model_.handle).is_ok());
  EXPECT_EQ(read_remotely(log_), "");
  EXPECT_EQ(read_remotely(model_), "weights");
}

TEST_F(RevocationTest, AHolderOnASaturatedLinkKeepsItsLeaseAndTheReaderWaits) {
  simulator_.set_link_capacity(writer_.get_client().host, {.bandwidth = 256 * kKiB, .queue_bytes = 64 * kKiB});
  const std::string data = make_test_string(16 * kMiB, 1);
  ASSERT_TRUE(writer_.write(model_.handle, 0, data).is_ok());
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(reader_.get_attributes(model_.attributes.inode_id()).size(), data.size());
  EXPECT_GT(simulator_.get_time() - start_time, 40s);
  EXPECT_TRUE(writer_.close(model_.handle).is_ok());
}

TEST_F(RevocationTest, ATemporaryFileOutlastsAPauseRightAfterItsUnlink) {
  const CreatedFile input = reader_.create("input");
  ASSERT_TRUE(reader_.write(input.handle, 0, "input").is_ok());
  ASSERT_TRUE(reader_.close(input.handle).is_ok());
  const FileHandle handle = writer_.open(input.attributes.inode_id(), kReadOnly);
  ASSERT_TRUE(writer_.remove("input").is_ok());
  writer_process_.pause();
  simulator_.run_for(5s);
  cluster_.crash_server(cluster_.find_leader(get_raft_group_of_shard(0)));
  simulator_.run_for(10s);
  writer_process_.resume();
  EXPECT_EQ(writer_.read(handle, 0, 100), "input");
}

TEST_F(RevocationTest, AnUnlinkedFileWithAWriteLeaseOutlastsAFailoverDuringAPause) {
  ASSERT_TRUE(writer_.remove("model.pt", directory_).is_ok());
  ASSERT_TRUE(writer_.write(model_.handle, 0, "scratch").is_ok());
  writer_process_.pause();
  cluster_.crash_server(cluster_.find_leader(get_raft_group_of_shard(get_owner_shard(directory_))));
  simulator_.run_for(10s);
  writer_process_.resume();
  EXPECT_TRUE(writer_.sync(model_.handle).is_ok());
  EXPECT_EQ(writer_.read(model_.handle, 0, 100), "scratch");
}

}  // namespace
}  // namespace dcfs
