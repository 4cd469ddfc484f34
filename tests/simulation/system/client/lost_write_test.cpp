// What a client refuses after it has lost writes or locks.
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

constexpr uint64_t kOwner = 7;

class LossTest : public testing::Test, public RecoveryFixture {
 protected:
  proto::SetLock::Request make_lock_request(proto::FileLock::Type type) const {
    proto::SetLock::Request request;
    request.set_inode_id(inode_);
    request.mutable_lock()->set_type(type);
    request.mutable_lock()->mutable_range()->set_end(100);
    request.mutable_lock()->set_owner(kOwner);
    return request;
  }
  Result<std::optional<proto::FileLock>> set_lock(TestClient& client, proto::FileLock::Type type) {
    return client.run([&](FileSystem& files) { return files.set_lock(make_lock_request(type)); });
  }
  bool try_lock(TestClient& client) { return !set_lock(client, proto::FileLock::EXCLUSIVE)->has_value(); }
  Status release_locks() {
    return victim_.run([&](FileSystem& files) { return files.release_locks(inode_, kOwner, /*is_flock=*/false); });
  }

  void lose_write() {
    ASSERT_TRUE(victim_.write(handle_, 0, "lost").is_ok());
    victim_.get_client().process->pause();
    writer.get_attributes(inode_);
    victim_.get_client().process->resume();
  }

  void lose_lock() {
    victim_.get_client().process->pause();
    run_for(3100ms);
    ASSERT_TRUE(try_lock(writer));
    victim_.get_client().process->resume();
  }

  // Returns a directory on another shard than the locked file, with the file "journal".
  InodeId make_journal_directory() {
    for (int index = 0;; ++index) {
      const std::string path = fmt::format("/directory{}", index);
      const InodeId created = make_directory(path);
      if (get_owner_shard(created) == get_owner_shard(inode_)) continue;
      write_file(path + "/journal", 10);
      EXPECT_TRUE(victim_.lookup("journal", created).is_ok());
      return created;
    }
  }

  ErrorCode get_read_code(FileHandle handle) {
    return victim_.run([&](FileSystem& files) { return files.read(handle, 0, 100); }).get_code();
  }
  void set_isolated(bool is_isolated) {
    cluster.get_simulator().set_host_isolated(victim_.get_client().host, is_isolated);
  }

  TestClient victim_{cluster};
  const InodeId inode_ = write_file("/file", 10);
  const FileHandle handle_ = victim_.open(inode_, kWritable);
};

TEST_F(LossTest, LostWritesFailSyncAndReadOnEveryHandleThatWasOpen) {
  const FileHandle read_only_handle = victim_.open(inode_, kReadOnly);
  lose_write();
  for (const FileHandle handle : {read_only_handle, handle_}) {
    EXPECT_EQ(get_read_code(handle), ErrorCode::kIoError);
    EXPECT_EQ(victim_.sync(handle).get_code(), ErrorCode::kIoError);
  }
  EXPECT_TRUE(victim_.sync(victim_.open(inode_, kReadOnly)).is_ok());
}

TEST_F(LossTest, ALossThatNobodyHasSeenFailsTheNextSyncOfANewHandle) {
  ASSERT_TRUE(victim_.write(handle_, 0, "lost").is_ok());
  set_isolated(true);
  victim_.run([&](FileSystem& files) { return run_with_deadline(files.close(handle_), get_time() + 1s); });
  writer.get_attributes(inode_);
  set_isolated(false);
  run_for(10s);
  const FileHandle handle = victim_.open(inode_, kReadOnly);
  EXPECT_EQ(get_read_code(handle), ErrorCode::kOk);
  EXPECT_EQ(victim_.sync(handle).get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(victim_.sync(handle).is_ok());
}

TEST_F(LossTest, AnAppendThatFailsWithItsDataBufferedCannotBeRepeated) {
  const FileHandle handle = victim_.open(inode_, {.is_writable = true, .is_append = true, .is_synchronous = true});
  cluster.set_drives_reachable(victim_.get_client(), false);
  ASSERT_EQ(victim_.write(handle, 0, "once").get_code(), ErrorCode::kIoError);
  cluster.set_drives_reachable(victim_.get_client(), true);
  run_for(10s);
  EXPECT_EQ(victim_.write(handle, 0, "once").get_code(), ErrorCode::kIoError);
  EXPECT_EQ(writer.get_attributes(inode_).size(), 14);
}

TEST_F(LossTest, ATruncationFailsThroughAHandleThatHasLostWrites) {
  lose_write();
  proto::SetAttributes::Request request;
  request.set_inode_id(inode_);
  request.set_size(4);
  for (int attempt = 0; attempt < 2; ++attempt) {
    const auto truncate = [&](FileSystem& files) { return files.set_attributes(request, {.handle = handle_}); };
    EXPECT_EQ(victim_.run(truncate).get_code(), ErrorCode::kIoError);
  }
  EXPECT_EQ(writer.get_attributes(inode_).size(), 10);
}

TEST_F(LossTest, ARestoreFailsTheHandlesOfExactlyTheFilesWhoseCommitsItUndoes) {
  const CreatedFile intact = victim_.create("intact");
  ASSERT_TRUE(victim_.write(intact.handle, 0, "kept").is_ok());
  run_for(3s);
  ASSERT_TRUE(back_up().is_ok());
  const CreatedFile created = victim_.create("created");
  for (const FileHandle handle : {handle_, created.handle}) ASSERT_TRUE(victim_.write(handle, 0, "lost").is_ok());
  run_for(3s);
  victim_.get_client().process->pause();
  erase_replicas(get_raft_group_of_shard(0));
  ASSERT_EQ(restore().get_message(), "");
  victim_.get_client().process->resume();

  for (const FileHandle handle : {handle_, created.handle}) {
    EXPECT_EQ(victim_.sync(handle).get_code(), ErrorCode::kIoError);
    EXPECT_EQ(get_read_code(handle), ErrorCode::kIoError);
  }
  EXPECT_EQ(victim_.read(intact.handle, 0, 100), "kept");
  EXPECT_TRUE(victim_.write(intact.handle, 4, "!").is_ok());
  EXPECT_TRUE(victim_.close(intact.handle).is_ok());
}

TEST_F(LossTest, ALostLockFailsEveryChangeAndTheUnlockUntilItIsReleased) {
  const InodeId journal_directory = make_journal_directory();
  const CreatedFile other = victim_.create("other", kWritable, journal_directory);
  ASSERT_TRUE(try_lock(victim_));
  lose_lock();

  EXPECT_EQ(victim_.remove("journal", journal_directory).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(victim_.write(other.handle, 0, "x").get_code(), ErrorCode::kIoError);
  EXPECT_EQ(victim_.run([&](FileSystem& files) { return files.open(inode_, {.truncate = true}); }).get_code(),
            ErrorCode::kIoError);
  EXPECT_EQ(set_lock(victim_, proto::FileLock::UNLOCKED).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(writer.get_attributes(inode_).size(), 10);

  EXPECT_TRUE(release_locks().is_ok());
  EXPECT_TRUE(victim_.remove("journal", journal_directory).is_ok());
  EXPECT_TRUE(victim_.write(other.handle, 0, "x").is_ok());
}

TEST_F(LossTest, AnUnlockFailsIfTheLockWasLostDuringAPause) {
  ASSERT_TRUE(try_lock(victim_));
  lose_lock();
  EXPECT_EQ(set_lock(victim_, proto::FileLock::UNLOCKED).get_code(), ErrorCode::kIoError);
}

TEST_F(LossTest, AChangeInFlightToAnotherShardEndsWithTheLock) {
  const InodeId journal_directory = make_journal_directory();
  ASSERT_TRUE(try_lock(victim_));
  set_isolated(true);
  Status status;
  victim_.spawn([&](FileSystem& files) -> Task<> {
    status = co_await files.remove(journal_directory, "journal", /*is_directory=*/false);
  });
  run_for(3100ms);
  ASSERT_TRUE(try_lock(writer));
  set_isolated(false);
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return victim_.is_idle(); }, 30s));
  EXPECT_EQ(status.get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(writer.lookup("journal", journal_directory).is_ok());
}

TEST_F(LossTest, APauseThatCostsNoLockFailsNoChange) {
  const InodeId journal_directory = make_journal_directory();
  ASSERT_TRUE(try_lock(victim_));
  victim_.get_client().process->pause();
  run_for(10s);
  victim_.get_client().process->resume();
  EXPECT_TRUE(victim_.remove("journal", journal_directory).is_ok());
  EXPECT_TRUE(set_lock(victim_, proto::FileLock::UNLOCKED).is_ok());
}

TEST_F(LossTest, AReleaseThatFailsInAnOutageIsCompletedAfterIt) {
  ASSERT_TRUE(try_lock(victim_));
  set_isolated(true);
  run_for(4s);
  ASSERT_EQ(release_locks().get_code(), ErrorCode::kIoError);
  set_isolated(false);
  run_for(10s);
  EXPECT_TRUE(try_lock(writer));
}

TEST_F(LossTest, ALateReleaseDoesNotEndTheNextLockOfItsOwner) {
  ASSERT_TRUE(try_lock(victim_));
  set_isolated(true);
  ASSERT_EQ(release_locks().get_code(), ErrorCode::kIoError);
  run_for(2s);
  set_isolated(false);
  ASSERT_TRUE(try_lock(victim_));
  run_for(30s);
  EXPECT_FALSE(try_lock(writer));
}

TEST_F(LossTest, ACancelledWaiterGetsNoLockAfterItsRelease) {
  ASSERT_TRUE(try_lock(writer));
  victim_.run([&](FileSystem& files) {
    proto::SetLock::Request request = make_lock_request(proto::FileLock::EXCLUSIVE);
    request.set_wait_ms(250);
    return run_with_deadline(files.set_lock(request), get_time() + 10ms);
  });
  victim_.spawn([&](FileSystem& files) -> Task<> {
    EXPECT_TRUE((co_await files.release_locks(inode_, kOwner, /*is_flock=*/false)).is_ok());
  });
  run_for(10ms);
  ASSERT_TRUE(set_lock(writer, proto::FileLock::UNLOCKED).is_ok());
  run_for(1s);
  EXPECT_TRUE(try_lock(writer));
}

TEST_F(LossTest, AChangeOfAttributesIsDurableWhenItReturns) {
  ASSERT_TRUE(victim_.write(handle_, 0, "data").is_ok());
  proto::SetAttributes::Request request;
  request.set_inode_id(inode_);
  request.set_permissions(0600);
  request.set_user_id(5);
  request.set_modification_time_ns(1);
  ASSERT_TRUE(victim_.run([&](FileSystem& files) { return files.set_attributes(request); }).is_ok());
  cluster.crash_client(victim_.get_client());
  const proto::Attributes attributes = writer.get_attributes(inode_);
  EXPECT_EQ(attributes.mode(), S_IFREG | 0600);
  EXPECT_EQ(attributes.user_id(), 5);
  EXPECT_EQ(attributes.modification_time_ns(), 1);
}

}  // namespace
}  // namespace dcfs
