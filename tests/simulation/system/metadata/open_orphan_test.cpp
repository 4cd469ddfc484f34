// When an unlinked file is purged, and what keeps it for a client that may have it open.
#include <deque>

#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

class OpenOrphanTest : public testing::Test, public RecoveryFixture {
 protected:
  bool is_purged(InodeId inode) {
    // A client could answer from its cache.
    proto::GetAttributes::Request request;
    request.set_inode_id(inode);
    request.set_ignores_buffered_writes(true);
    SimulatedClient& caller = cluster.get_administrator();
    const auto call = [&] {
      return caller.cluster->call_leader<proto::GetAttributes>(get_raft_group_of_shard(0), request, 5s);
    };
    return cluster.run(caller, call).get_code() == ErrorCode::kStaleInode;
  }

  void crash_leader() { cluster.crash_server(cluster.find_leader(get_raft_group_of_shard(0))); }

  void restart_all_servers() {
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.begin_server_start(id);
  }

  void expect_readable(FileHandle handle) {
    const auto data = holder_.run([&](FileSystem& files) { return files.read(handle, 0, kMiB); });
    ASSERT_EQ(data.get_status().get_message(), "");
    EXPECT_TRUE(flatten_chain(*data).get_string_view() == contents_);
  }

  TestClient holder_{cluster};
  SimulatedProcess& holder_process_ = *holder_.get_client().process;
  const InodeId inode_ = write_file("/file", 1000);
  const std::string contents_ = expected.at("/file");
};

TEST_F(OpenOrphanTest, AFileThatIsReopenedAfterItsUnlinkOutlastsItsEarlierHolder) {
  std::deque<TestClient> holders{holder_};
  FileHandle handle = holder_.open(inode_, kReadOnly);
  ASSERT_TRUE(holder_.remove("file").is_ok());
  // Each new holder connects at another phase of the previous one's renewals.
  for (int round = 0; round < 10; ++round) {
    cluster.get_simulator().run_for(2s + round * 50ms);
    ASSERT_FALSE(is_purged(inode_));
    const FileHandle new_handle = holders.emplace_back(cluster).open(inode_, {.may_be_unlinked = true});
    ASSERT_TRUE(holders[round].close(std::exchange(handle, new_handle)).is_ok());
  }
  EXPECT_EQ(holders.back().read(handle, 0, kMiB), contents_);
}

TEST_F(OpenOrphanTest, AFileThatIsReplacedAllTheTimeOpensOverASlowNetwork) {
  std::deque<TestClient> publishers;
  bool is_publishing = true;
  for (int index = 0; index < 4; ++index) {
    publishers.emplace_back(cluster).spawn([&is_publishing, index](FileSystem& files) -> Task<> {
      proto::Rename::Request request;
      request.set_source_directory_id(kRootInode);
      request.set_source_name(std::to_string(index));
      request.set_target_directory_id(kRootInode);
      request.set_target_name("file");
      while (is_publishing) {
        const NewInode inode{.mode = S_IFREG | 0644};
        EXPECT_TRUE((co_await files.create_inode(kRootInode, request.source_name(), inode)).is_ok());
        EXPECT_TRUE((co_await files.rename(request)).is_ok());
      }
    });
  }
  cluster.get_simulator().set_network_delay(20ms, 50ms);
  ASSERT_TRUE(holder_.lookup("file").is_ok());
  for (int index = 0; index < 300; ++index) {
    const auto handle = holder_.run([](FileSystem& files) -> Task<Result<FileHandle>> {
      DCFS_CO_ASSIGN_OR_RETURN(const auto found, co_await files.lookup(kRootInode, "file", RemoteWrites::kIgnored));
      co_return co_await files.open(found.inode_id(), kReadOnly);
    });
    EXPECT_EQ(handle.get_status().get_message(), "");
    if (!handle.is_ok()) continue;
    if (index % 10 == 0) run_for(2s);
    EXPECT_TRUE(holder_.run([&](FileSystem& files) { return files.read(*handle, 0, 1); }).is_ok());
    EXPECT_TRUE(holder_.close(*handle).is_ok());
  }
  is_publishing = false;
  run_for(10s);
}

TEST_F(OpenOrphanTest, AFileOutlastsAPauseRightAfterItsOpen) {
  const FileHandle handle = holder_.open(inode_, kReadOnly);
  holder_process_.pause();
  remove_file("/file");
  run_for(1min);
  holder_process_.resume();
  expect_readable(handle);
  ASSERT_TRUE(holder_.close(handle).is_ok());
  run_for(2s);
  EXPECT_TRUE(is_purged(inode_));
}

TEST_F(OpenOrphanTest, AFileThatIsOpenedDuringItsClientsOwnUnlinkOutlastsAPause) {
  run_for(15s);
  ASSERT_TRUE(holder_.lookup("file").is_ok());
  run_for(2s);
  ASSERT_TRUE(holder_.lookup("file").is_ok());
  cluster.get_simulator().set_network_delay(1ms, 1ms);
  holder_.spawn([](FileSystem& files) -> Task<> {
    EXPECT_TRUE((co_await files.remove(kRootInode, "file", /*is_directory=*/false)).is_ok());
  });
  run_for(100us);
  const auto handle = holder_.run([&](FileSystem& files) { return files.open(inode_, kReadOnly); });
  ASSERT_EQ(handle.get_status().get_message(), "");
  ASSERT_FALSE(holder_.is_idle());
  holder_process_.pause();
  run_for(1min);
  holder_process_.resume();
  expect_readable(*handle);
}

TEST_F(OpenOrphanTest, AFileThatGrantsNoReadLeaseOutlastsAPauseRightAfterItsOpen) {
  const FileHandle writing_handle = writer.open(inode_, kWritable);
  ASSERT_TRUE(writer.write(writing_handle, 0, contents_).is_ok());
  const FileHandle handle = holder_.open(inode_, kReadOnly);
  holder_process_.pause();
  ASSERT_TRUE(writer.close(writing_handle).is_ok());
  remove_file("/file");
  run_for(1min);
  holder_process_.resume();
  expect_readable(handle);
}

TEST_F(OpenOrphanTest, AFileOutlastsAnUnlinkAfterAFailoverDuringAPause) {
  const FileHandle handle = holder_.open(inode_, kReadOnly);
  run_for(2s);
  holder_process_.pause();
  crash_leader();
  run_for(10s);
  remove_file("/file");
  run_for(1min);
  holder_process_.resume();
  expect_readable(handle);
}

TEST_F(OpenOrphanTest, AFileOutlastsTheRevocationOfItsWriteLease) {
  const FileHandle handle = holder_.open(inode_, kWritable);
  ASSERT_TRUE(holder_.write(handle, 0, contents_).is_ok());
  ASSERT_TRUE(holder_.sync(handle).is_ok());
  run_for(2s);
  holder_process_.pause();
  writer.get_attributes(inode_);
  remove_file("/file");
  run_for(1min);
  holder_process_.resume();
  expect_readable(handle);
}

TEST_F(OpenOrphanTest, AFileOutlastsTheRecoveryOfItsShard) {
  const FileHandle handle = holder_.open(inode_, kReadOnly);
  remove_file("/file");
  run_for(2s);
  holder_process_.pause();
  std::vector<ServerId> voters = list_voters(get_raft_group_of_shard(0));
  voters.resize(3);
  erase_stores(voters, fmt::format("{}-", get_raft_group_of_shard(0)));
  ASSERT_EQ(recover_quorum().get_message(), "");
  run_fsck();
  run_for(1min);
  holder_process_.resume();
  expect_readable(handle);
  ASSERT_TRUE(holder_.close(handle).is_ok());
  run_for(6min);
  EXPECT_TRUE(is_purged(inode_));
}

TEST_F(OpenOrphanTest, ACrashedClientKeepsOnlyTheFilesThatItKnewAndOnlyForFiveMinutes) {
  run_for(15s);  // Until the manager has spread the leaders.
  const InodeId unknown_inode = write_file("/unknown", 1000);
  holder_.open(inode_, kReadOnly);
  cluster.crash_client(holder_.get_client());
  remove_file("/file");
  remove_file("/unknown");
  run_for(4s);
  EXPECT_TRUE(is_purged(unknown_inode));
  run_for(290s);
  EXPECT_FALSE(is_purged(inode_));
  run_for(10s);
  EXPECT_TRUE(is_purged(inode_));
}

TEST_F(OpenOrphanTest, FailoversAndStallsDoNotRestartTheFiveMinutes) {
  run_for(15s);
  holder_.open(inode_, kReadOnly);
  cluster.crash_client(holder_.get_client());
  remove_file("/file");
  for (int count = 0; count < 2; ++count) {
    run_for(100s);
    crash_leader();
  }
  run_for(40s);
  SimulatedProcess& leader = *cluster.get_server(cluster.find_leader(get_raft_group_of_shard(0))).process;
  leader.pause();
  run_for(2s);
  leader.resume();
  run_for(50s);
  EXPECT_FALSE(is_purged(inode_));
  run_for(35s);
  EXPECT_TRUE(is_purged(inode_));
}

TEST_F(OpenOrphanTest, RestartsOfAllServersDoNotRestartTheFiveMinutes) {
  holder_.open(inode_, kReadOnly);
  cluster.crash_client(holder_.get_client());
  remove_file("/file");
  for (int count = 0; count < 6; ++count) {
    EXPECT_FALSE(is_purged(inode_));
    restart_all_servers();
    run_for(59s);
  }
  EXPECT_TRUE(is_purged(inode_));
}

TEST_F(OpenOrphanTest, APausedClientHasTimeToReturnAfterALongPauseOfAllServers) {
  const FileHandle handle = holder_.open(inode_, kReadOnly);
  remove_file("/file");
  holder_process_.pause();
  run_for(10s);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.get_server(id).process->pause();
  run_for(6min);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.get_server(id).process->resume();
  run_for(4min);
  holder_process_.resume();
  expect_readable(handle);
}

TEST_F(OpenOrphanTest, TheSpaceOfACrashedWritersFileReturnsFiveMinutesAfterTheCrash) {
  run_for(15s);
  const FileHandle handle = holder_.open(inode_, kWritable);
  ASSERT_TRUE(holder_.write(handle, 0, make_test_string(kMiB, 1)).is_ok());
  run_for(2ms);
  cluster.crash_client(holder_.get_client());
  remove_file("/file");
  run_for(305s);
  EXPECT_EQ(get_status().used_raw_bytes(), 0);
}

TEST_F(OpenOrphanTest, AfterAFailoverACrashedClientKeepsNoLaterFile) {
  cluster.crash_client(holder_.get_client());
  crash_leader();
  run_for(10s);
  const InodeId later_inode = write_file("/later", 1000);
  remove_file("/later");
  run_for(2s);
  EXPECT_TRUE(is_purged(later_inode));
}

TEST_F(OpenOrphanTest, AfterFailoversAClientThatWasSilentBeforeKeepsOnlyItsOwnFiles) {
  const InodeId other_inode = write_file("/other", 1000);
  run_for(2s);
  const FileHandle handle = holder_.open(inode_, kReadOnly);
  holder_process_.pause();
  for (int count = 0; count < 2; ++count) {
    run_for(10s);
    crash_leader();
  }
  run_for(10s);
  remove_file("/file");
  remove_file("/other");
  run_for(2s);
  EXPECT_TRUE(is_purged(other_inode));
  holder_process_.resume();
  expect_readable(handle);
  ASSERT_TRUE(holder_.close(handle).is_ok());
  run_for(3s);
  EXPECT_TRUE(is_purged(inode_));
}

TEST_F(OpenOrphanTest, ClientsThatCrashWithAllServersDoNotKeepTheOrphansOfEarlierCrashes) {
  cluster.crash_client(holder_.get_client());
  restart_all_servers();
  remove_file("/file");
  for (int count = 0; count < 6; ++count) {
    EXPECT_FALSE(is_purged(inode_));
    TestClient client(cluster);
    EXPECT_FALSE(client.lookup("absent").is_ok());
    run_for(50s);
    cluster.crash_client(client.get_client());
    restart_all_servers();
    run_for(9s);
  }
  run_for(10s);
  EXPECT_TRUE(is_purged(inode_));
}

TEST_F(OpenOrphanTest, AClientThatPausesAtAFailoverKeepsItsFilesBeyondTheTimeOfACrashedClient) {
  const InodeId closed_inode = write_file("/closed", 1000);
  const InodeId late_inode = write_file("/late", 1000);
  const FileHandle handle = holder_.open(inode_, kReadOnly);
  TestClient crashed(cluster);
  for (const InodeId inode : {inode_, closed_inode, late_inode}) crashed.open(inode, kReadOnly);
  cluster.crash_client(crashed.get_client());
  remove_file("/file");
  remove_file("/closed");
  run_for(4min);
  const FileHandle late_handle = holder_.open(late_inode, kReadOnly);
  holder_process_.pause();
  restart_all_servers();
  remove_file("/late");
  for (int count = 0; count < 2; ++count) {
    run_for(1min);
    restart_all_servers();
  }
  run_for(1min);
  EXPECT_TRUE(is_purged(closed_inode));
  EXPECT_FALSE(is_purged(late_inode));
  holder_process_.resume();
  expect_readable(handle);
  EXPECT_EQ(holder_.read(late_handle, 0, kMiB).size(), 1000);
}

TEST_F(OpenOrphanTest, AClientThatReturnsAndPausesAgainAtAFailoverKeepsItsFile) {
  const InodeId other_inode = write_file("/other", 1000);
  const FileHandle handle = holder_.open(inode_, kReadOnly);
  TestClient crashed(cluster);
  crashed.open(other_inode, kReadOnly);
  holder_process_.pause();
  run_for(2s);
  cluster.crash_client(crashed.get_client());
  remove_file("/file");
  remove_file("/other");
  run_for(1min);
  holder_process_.resume();
  expect_readable(handle);
  holder_process_.pause();
  restart_all_servers();
  run_for(1min);
  holder_process_.resume();
  EXPECT_FALSE(is_purged(inode_));
  expect_readable(handle);
}

TEST_F(OpenOrphanTest, AFileThatASuspendedSessionLooksUpOutlastsAFailover) {
  SimulatedClient& caller = cluster.get_administrator();
  const RaftGroupId raft_group = get_raft_group_of_shard(0);
  proto::OpenSession::Request opening;
  opening.set_opening_id(1);
  const auto session =
      cluster.run(caller, [&] { return caller.cluster->call_leader<proto::OpenSession>(raft_group, opening, 5s); });
  run_for(10s);
  proto::GetAttributes::Request request;
  request.mutable_header()->set_session_id(session->session_id());
  request.set_inode_id(inode_);
  ASSERT_TRUE(
      cluster.run(caller, [&] { return caller.cluster->call_leader<proto::GetAttributes>(raft_group, request, 5s); })
          .is_ok());
  crash_leader();
  run_for(10s);
  remove_file("/file");
  run_for(10s);
  EXPECT_FALSE(is_purged(inode_));
}

TEST_F(OpenOrphanTest, ACrashedClientWithManyReadLeasesKeepsNoOtherFile) {
  constexpr int kTaskCount = 100;
  constexpr int kFileCountPerTask = 170;
  run_for(15s);
  const InodeId unknown_inode = write_file("/unknown", 1000);
  for (int task_index = 0; task_index < kTaskCount; ++task_index) {
    holder_.spawn([task_index](FileSystem& files) -> Task<> {
      for (int index = 0; index < kFileCountPerTask; ++index) {
        const std::string name = fmt::format("{}-{}", task_index, index);
        const auto attributes = co_await files.create_inode(kRootInode, name, {.mode = S_IFREG | 0644});
        EXPECT_TRUE((co_await files.get_attributes(attributes->inode_id())).is_ok());
      }
    });
  }
  while (!holder_.is_idle()) run_for(100ms);
  holder_.open(inode_, kReadOnly);
  cluster.crash_client(holder_.get_client());
  remove_file("/file");
  remove_file("/unknown");
  const InodeId later_inode = write_file("/later", 1000);
  remove_file("/later");
  run_for(4s);
  EXPECT_TRUE(is_purged(unknown_inode));
  EXPECT_TRUE(is_purged(later_inode));
  EXPECT_FALSE(is_purged(inode_));
}

TEST_F(OpenOrphanTest, AfterARecoveryAndAFailoverOnlyEarlierOrphansAreKept) {
  const InodeId other_inode = write_file("/other", 1000);
  const FileHandle handle = holder_.open(inode_, kReadOnly);
  remove_file("/file");
  run_for(2s);
  holder_process_.pause();
  std::vector<ServerId> voters = list_voters(get_raft_group_of_shard(0));
  voters.resize(3);
  erase_stores(voters, fmt::format("{}-", get_raft_group_of_shard(0)));
  ASSERT_EQ(recover_quorum().get_message(), "");
  run_fsck();
  run_for(30s);
  crash_leader();
  run_for(10s);
  remove_file("/other");
  run_for(10s);
  EXPECT_TRUE(is_purged(other_inode));
  holder_process_.resume();
  expect_readable(handle);
}

TEST_F(OpenOrphanTest, AClientThatPausesAtAPowerCutKeepsOnlyItsOwnOfTheLargeFilesThatWereJustUnlinked) {
  const InodeId unknown_inode = write_file("/unknown", kMiB);
  const FileHandle listed_handle = holder_.open(write_file("/listed", kMiB), kReadOnly);
  const InodeId unlisted_inode = write_file("/unlisted", kMiB);
  run_for(15s);
  const FileHandle unlisted_handle = holder_.open(unlisted_inode, kReadOnly);
  for (const char* path : {"/unknown", "/listed", "/unlisted"}) remove_file(path);
  run_for(20ms);
  ASSERT_FALSE(is_purged(unknown_inode));
  holder_process_.pause();
  restart_all_servers();
  run_for(10s);
  EXPECT_TRUE(is_purged(unknown_inode));
  restart_all_servers();
  run_for(10s);
  holder_process_.resume();
  for (const FileHandle handle : {listed_handle, unlisted_handle})
    EXPECT_EQ(holder_.read(handle, 0, kMiB).size(), kMiB);
}

TEST_F(OpenOrphanTest, ALargeFileThatIsOpenedAfterItsUnlinkOutlastsAPauseAtAPowerCut) {
  const InodeId inode = write_file("/large", kMiB);
  const FileHandle first_handle = writer.open(inode, kReadOnly);
  ASSERT_TRUE(holder_.lookup("file").is_ok());
  run_for(15s);
  remove_file("/large");
  run_for(2s);
  const FileHandle handle = holder_.open(inode, {.may_be_unlinked = true});
  holder_process_.pause();
  restart_all_servers();
  ASSERT_TRUE(writer.close(first_handle).is_ok());
  run_for(20s);
  holder_process_.resume();
  ASSERT_FALSE(is_purged(inode));
  EXPECT_EQ(holder_.read(handle, 0, kMiB).size(), kMiB);
}

TEST_F(OpenOrphanTest, ClientsThatKeepConnectingDoNotDelayAPurge) {
  cluster.add_client();
  remove_file("/file");
  for (int index = 0; index < 10; ++index) {
    cluster.add_client();
    run_for(200ms);
  }
  EXPECT_TRUE(is_purged(inode_));
}

TEST_F(OpenOrphanTest, AFileThatIsReopenedAfterItsUnlinkOutlastsItsCrashedHolderDuringAPauseAtAFailover) {
  TestClient parent(cluster);
  parent.open(inode_, kReadOnly);
  remove_file("/file");
  run_for(2s);
  cluster.crash_client(parent.get_client());
  run_for(10s);
  restart_all_servers();
  holder_.open(write_file("/other", 1000), kReadOnly);
  run_for(4min);
  const FileHandle handle = holder_.open(inode_, {.may_be_unlinked = true});
  holder_process_.pause();
  restart_all_servers();
  run_for(2min);
  holder_process_.resume();
  ASSERT_FALSE(is_purged(inode_));
  expect_readable(handle);
}

TEST_F(OpenOrphanTest, AClientThatPausesShortlyBeforeAFailoverKeepsOnlyItsOwnFiles) {
  run_for(15s);
  for (const bool restarts_all_servers : {false, true}) {
    const InodeId other_inode = write_file("/other", 1000);
    const InodeId own_inode = write_file("/own", 1000);
    run_for(2s);
    const FileHandle handle = holder_.open(own_inode, kReadOnly);
    holder_process_.pause();
    run_for(1500ms);
    restarts_all_servers ? restart_all_servers() : crash_leader();
    run_for(10s);
    remove_file("/own");
    remove_file("/other");
    run_for(2s);
    EXPECT_TRUE(is_purged(other_inode));
    holder_process_.resume();
    EXPECT_EQ(holder_.read(handle, 0, kMiB).size(), 1000);
    run_for(1min);
  }
}

TEST_F(OpenOrphanTest, AFileThatALateSessionLooksUpOutlastsAFailover) {
  run_for(15s);
  SimulatedClient& caller = cluster.get_administrator();
  const RaftGroupId raft_group = get_raft_group_of_shard(0);
  proto::OpenSession::Request opening;
  opening.set_opening_id(1);
  const auto session =
      cluster.run(caller, [&] { return caller.cluster->call_leader<proto::OpenSession>(raft_group, opening, 5s); });
  run_for(1500ms);
  proto::GetAttributes::Request request;
  request.mutable_header()->set_session_id(session->session_id());
  request.set_inode_id(inode_);
  ASSERT_TRUE(
      cluster.run(caller, [&] { return caller.cluster->call_leader<proto::GetAttributes>(raft_group, request, 5s); })
          .is_ok());
  crash_leader();
  run_for(10s);
  remove_file("/file");
  run_for(10s);
  EXPECT_FALSE(is_purged(inode_));
}

}  // namespace
}  // namespace dcfs
