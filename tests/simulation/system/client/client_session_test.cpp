// What a client does when its session expires, is fenced, or has no leader.
#include <set>

#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

class ClientSessionTest : public testing::Test {
 protected:
  Result<std::optional<proto::FileLock>> lock_file(TestClient& client) {
    proto::SetLock::Request request;
    request.set_inode_id(inode_);
    request.mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
    request.mutable_lock()->mutable_range()->set_end(100);
    request.mutable_lock()->set_owner(7);
    return client.run([&](FileSystem& files) { return files.set_lock(request); });
  }

  proto::Attributes set_mode_and_time(uint32_t permissions, int64_t modification_time_ns) {
    proto::SetAttributes::Request request;
    request.set_inode_id(inode_);
    request.set_permissions(permissions);
    request.set_modification_time_ns(modification_time_ns);
    return *first_.run([&](FileSystem& files) { return files.set_attributes(request); });
  }

  void set_isolated(TestClient& client, bool is_isolated) {
    simulator_.set_host_isolated(client.get_client().host, is_isolated);
  }

  SimulatedCluster cluster_{make_small_stripe_options(1)};
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient first_{cluster_};
  TestClient second_{cluster_};
  const CreatedFile file_ = first_.create("file");
  const InodeId inode_ = file_.attributes.inode_id();
};

TEST_F(ClientSessionTest, FencingFailsTheHandlesThatWereOpenAndNoLaterOne) {
  const FileHandle synced_handle = first_.open(inode_, kWritable);
  ASSERT_TRUE(first_.write(synced_handle, 0, "synced").is_ok());
  ASSERT_TRUE(first_.sync(synced_handle).is_ok());
  ASSERT_TRUE(first_.write(file_.handle, 0, "lost, and longer").is_ok());
  first_.get_client().process->pause();
  const FileHandle other_handle = second_.open(inode_, kWritable);
  ASSERT_TRUE(second_.write(other_handle, 0, "S").is_ok());
  first_.get_client().process->resume();

  EXPECT_EQ(first_.run([&](FileSystem& files) { return files.read(file_.handle, 0, 100); }).get_code(),
            ErrorCode::kIoError);
  EXPECT_EQ(first_.write(file_.handle, 0, "x").get_code(), ErrorCode::kIoError);
  EXPECT_EQ(first_.sync(file_.handle).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(first_.sync(file_.handle).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(first_.close(file_.handle).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(first_.sync(synced_handle).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(first_.close(synced_handle).get_code(), ErrorCode::kIoError);

  const FileHandle reopened = first_.open(inode_, kAppending);
  EXPECT_EQ(first_.read(reopened, 0, 100), "Synced");
  ASSERT_TRUE(first_.write(reopened, 0, "!").is_ok());
  EXPECT_TRUE(first_.sync(reopened).is_ok());
  EXPECT_TRUE(first_.close(reopened).is_ok());
  EXPECT_EQ(second_.read(other_handle, 0, 100), "Synced!");
}

TEST_F(ClientSessionTest, FencingFailsAHandleWhoseWriteWasReplacedByOneThatIsLost) {
  const FileHandle later_handle = first_.open(inode_, kWritable);
  ASSERT_TRUE(first_.write(file_.handle, 130 * kKiB, "replaced").is_ok());
  ASSERT_TRUE(first_.write(later_handle, 0, std::string(140 * kKiB, 'a')).is_ok());
  simulator_.run_for(200ms);  // The first stripe is committed, and the rest stays buffered.
  first_.get_client().process->pause();
  ASSERT_EQ(second_.get_attributes(inode_).size(), 128 * kKiB);
  first_.get_client().process->resume();
  EXPECT_EQ(first_.sync(later_handle).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(first_.sync(file_.handle).get_code(), ErrorCode::kIoError);
}

TEST_F(ClientSessionTest, AttributeChangesAreCoherentAndKeepTheirOrderAmongWrites) {
  ASSERT_TRUE(first_.write(file_.handle, 0, "data").is_ok());
  EXPECT_EQ(set_mode_and_time(0600, 1).mode(), S_IFREG | 0600);
  EXPECT_EQ(first_.get_attributes(inode_).modification_time_ns(), 1);
  set_mode_and_time(0640, 2);
  ASSERT_TRUE(first_.write(file_.handle, 4, "more").is_ok());
  const int64_t write_time = first_.get_attributes(inode_).modification_time_ns();
  EXPECT_GT(write_time, 2);
  EXPECT_EQ(second_.get_attributes(inode_).mode(), S_IFREG | 0640);
  EXPECT_EQ(second_.get_attributes(inode_).modification_time_ns(), write_time);

  ASSERT_TRUE(first_.write(file_.handle, 0, "D").is_ok());
  set_mode_and_time(0400, 3);
  const proto::Attributes attributes = *second_.lookup("file");
  EXPECT_EQ(attributes.mode(), S_IFREG | 0400);
  EXPECT_EQ(attributes.modification_time_ns(), 3);
  EXPECT_EQ(attributes.size(), 8);
}

TEST_F(ClientSessionTest, APauseAtAnyMomentLosesOnlyWritesWhoseCloseFails) {
  const std::string data = make_test_string(300 * kKiB, 1);
  std::set<bool> outcomes;
  for (Duration delay = 0us; delay < 100ms; delay = delay * 3 / 2 + 50us) {
    const CreatedFile file = first_.create(fmt::format("paused-{}", delay.count()));
    ASSERT_TRUE(first_.write(file.handle, 0, data).is_ok());
    Status status;
    first_.spawn([&](FileSystem& files) -> Task<> { status = co_await files.close(file.handle); });
    simulator_.run_for(delay);
    first_.get_client().process->pause();
    const FileHandle handle = second_.open(file.attributes.inode_id(), kReadOnly);
    const std::string seen = second_.read(handle, 0, data.size());
    first_.get_client().process->resume();
    ASSERT_TRUE(simulator_.run_until([&] { return first_.is_idle(); }, 30s));
    EXPECT_TRUE(status.is_ok() ? seen == data : data.starts_with(seen));
    EXPECT_TRUE(second_.read(handle, 0, data.size()) == seen);
    outcomes.insert(status.is_ok());
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(ClientSessionTest, AnUncontendedPauseLosesNothing) {
  const std::string data = make_test_string(300 * kKiB, 1);
  ASSERT_TRUE(first_.write(file_.handle, 0, data).is_ok());

  simulator_.run_for(1ms);
  first_.get_client().process->pause();
  simulator_.run_for(28s);
  first_.get_client().process->resume();
  EXPECT_TRUE(first_.close(file_.handle).is_ok());
  EXPECT_TRUE(second_.read(second_.open(inode_, kReadOnly), 0, data.size()) == data);
}

TEST_F(ClientSessionTest, AnExpiredClientServesNothingFromItsCache) {
  ASSERT_TRUE(first_.write(file_.handle, 0, "old").is_ok());
  const FileHandle handle = second_.open(inode_, kReadOnly);
  ASSERT_EQ(second_.read(handle, 0, 3), "old");
  ASSERT_EQ(second_.lookup("new").get_code(), ErrorCode::kNotFound);
  second_.get_client().process->pause();
  ASSERT_TRUE(first_.write(file_.handle, 0, "new").is_ok());
  first_.create("new");
  second_.get_client().process->resume();
  EXPECT_EQ(second_.read(handle, 0, 3), "new");
  EXPECT_TRUE(second_.lookup("new").is_ok());
}

TEST_F(ClientSessionTest, OperationsFailAfterTheTimeoutAndBufferedWritesSurvive) {
  ASSERT_TRUE(first_.write(file_.handle, 0, "buffered").is_ok());
  set_isolated(first_, true);
  simulator_.run_for(3s);
  const TimePoint start = simulator_.get_time();
  EXPECT_EQ(first_.lookup("file").get_code(), ErrorCode::kIoError);
  EXPECT_NEAR(to_seconds(simulator_.get_time() - start), 25, 1);
  set_isolated(first_, false);
  EXPECT_TRUE(first_.close(file_.handle).is_ok());
  EXPECT_EQ(second_.read(second_.open(inode_, kReadOnly), 0, 100), "buffered");
}

TEST_F(ClientSessionTest, ACancelledMutationLeavesNoStaleCache) {
  simulator_.set_network_delay(1ms, 1ms);
  std::set<ErrorCode> codes;
  for (Duration delay = 100us; delay < 8ms; delay += 500us) {
    const std::string name = fmt::format("cancelled-{}", delay.count());
    first_.create(name);
    ASSERT_TRUE(second_.lookup(name).is_ok());
    ASSERT_TRUE(first_.lookup(name).is_ok());
    const auto result = first_.run([&](FileSystem& files) {
      return run_with_deadline(files.remove(kRootInode, name, /*is_directory=*/false), get_time() + delay);
    });
    simulator_.run_for(1s);
    const ErrorCode code = first_.lookup(name).get_code();
    EXPECT_EQ(second_.lookup(name).get_code(), code);
    if (!result) codes.insert(code);
    EXPECT_TRUE(!result || code == ErrorCode::kNotFound);
  }
  EXPECT_EQ(codes, std::set({ErrorCode::kOk, ErrorCode::kNotFound}));
}

TEST_F(ClientSessionTest, ALostLockFailsTheHandlesOfItsFile) {
  ASSERT_FALSE(lock_file(first_)->has_value());
  ASSERT_TRUE(lock_file(second_)->has_value());
  set_isolated(first_, true);
  simulator_.run_for(4s);
  ASSERT_FALSE(lock_file(second_)->has_value());
  set_isolated(first_, false);
  EXPECT_EQ(first_.write(file_.handle, 0, "x").get_code(), ErrorCode::kIoError);
  EXPECT_EQ(first_.run([&](FileSystem& files) { return files.read(file_.handle, 0, 1); }).get_code(),
            ErrorCode::kIoError);
  EXPECT_EQ(first_.close(file_.handle).get_code(), ErrorCode::kIoError);

  ASSERT_TRUE(second_.run([&](FileSystem& files) { return files.release_locks(inode_, 7, false); }).is_ok());
  EXPECT_FALSE(lock_file(first_)->has_value());
}

TEST_F(ClientSessionTest, AnUnlinkedFileLivesUntilItsLastClose) {
  ASSERT_TRUE(first_.write(file_.handle, 0, "before").is_ok());
  ASSERT_TRUE(first_.sync(file_.handle).is_ok());
  ASSERT_TRUE(second_.remove("file").is_ok());
  const auto open_on_second = [&] { return second_.run([&](FileSystem& files) { return files.open(inode_, {}); }); };
  EXPECT_EQ(open_on_second().get_code(), ErrorCode::kStaleInode);
  simulator_.run_for(1min);
  ASSERT_TRUE(first_.write(file_.handle, 6, " and after").is_ok());
  ASSERT_TRUE(first_.sync(file_.handle).is_ok());
  EXPECT_EQ(first_.read(file_.handle, 0, 100), "before and after");
  ASSERT_TRUE(first_.close(file_.handle).is_ok());
  simulator_.run_for(30s);
  EXPECT_EQ(second_.run([&](FileSystem& files) { return files.get_attributes(inode_); }).get_code(),
            ErrorCode::kStaleInode);
}

TEST_F(ClientSessionTest, EvictedLeasesAreReleased) {
  const InodeId directory = first_.make_directory("many");
  const auto create_fifo = [&](int index) {
    return first_
        .run([&](FileSystem& files) {
          return files.create_inode(directory, std::to_string(index), {.mode = S_IFIFO | 0600});
        })
        ->inode_id();
  };
  const InodeId oldest = create_fifo(0);
  for (int index = 1; index < 8000; ++index) create_fifo(index);
  simulator_.run_for(100ms);

  first_.get_client().process->pause();
  const TimePoint start = simulator_.get_time();
  proto::SetAttributes::Request request;
  request.set_inode_id(oldest);
  request.set_permissions(0644);
  ASSERT_TRUE(second_.run([&](FileSystem& files) { return files.set_attributes(request); }).is_ok());
  EXPECT_LT(simulator_.get_time() - start, 500ms);
  first_.get_client().process->resume();
  EXPECT_EQ(first_.get_attributes(oldest).mode(), S_IFIFO | 0644);
}

TEST_F(ClientSessionTest, StripesWhoseIdRangeWasClosedAreRewritten) {
  const auto list_extents = [&] { return *first_.run([&](FileSystem& files) { return files.list_extents(inode_); }); };
  ASSERT_TRUE(first_.write(file_.handle, 0, "first").is_ok());
  ASSERT_TRUE(first_.sync(file_.handle).is_ok());
  const StripeId next_id = list_extents().back().stripe().id() + 1;
  proto::ResolveStripes::Request request;
  request.mutable_header()->set_shard_id(get_owner_shard(inode_));
  request.add_stripe_ids(next_id);
  request.set_close_ranges(true);
  SimulatedClient& administrator = cluster_.get_administrator();
  const RaftGroupId raft_group = get_raft_group_of_shard(get_owner_shard(inode_));
  ASSERT_TRUE(
      cluster_
          .run(administrator,
               [&] { return administrator.cluster->call_leader<proto::ResolveStripes>(raft_group, request, 5s); })
          .is_ok());

  const std::string data = make_test_string(kMiB, 1);
  ASSERT_TRUE(first_.write(file_.handle, 0, data).is_ok());
  ASSERT_TRUE(first_.write(file_.handle, 0, "last").is_ok());
  ASSERT_TRUE(first_.close(file_.handle).is_ok());
  EXPECT_GT(list_extents().back().stripe().id(), next_id + 1000);
  EXPECT_TRUE(second_.read(second_.open(inode_, kReadOnly), 0, kMiB) == "last" + data.substr(4));
}

TEST_F(ClientSessionTest, AReadWhoseStripeIsDeletedUnderItStartsOver) {
  ASSERT_TRUE(first_.write(file_.handle, 0, std::string(kMiB, 'a')).is_ok());
  const FileHandle handle = second_.open(inode_, {.is_direct = true});
  ASSERT_EQ(second_.read(handle, 0, 1), "a");
  std::string seen;
  second_.spawn([&](FileSystem& files) -> Task<> {
    seen = flatten_chain(*co_await files.read(handle, 0, kMiB)).get_string_view();
  });
  // The read takes its snapshot from the cache, and its requests arrive only after the pieces are gone.
  set_isolated(second_, true);
  ASSERT_TRUE(first_.write(file_.handle, 0, std::string(kMiB, 'b')).is_ok());
  ASSERT_TRUE(first_.sync(file_.handle).is_ok());
  simulator_.run_for(15s);
  set_isolated(second_, false);
  ASSERT_TRUE(simulator_.run_until([&] { return second_.is_idle(); }, 30s));
  EXPECT_TRUE(seen == std::string(kMiB, 'b'));
}

TEST_F(ClientSessionTest, DisconnectCommitsAndReleasesEverything) {
  ASSERT_TRUE(first_.write(file_.handle, 0, "data").is_ok());
  ASSERT_TRUE(first_.run([](FileSystem& files) { return files.disconnect(); }).is_ok());
  const TimePoint start = simulator_.get_time();
  EXPECT_EQ(second_.read(second_.open(inode_, kReadOnly), 0, 100), "data");
  EXPECT_LT(simulator_.get_time() - start, 500ms);
}

TEST_F(ClientSessionTest, UnreadableDataIsAnErrorAndNeverZeros) {
  ASSERT_TRUE(first_.write(file_.handle, 0, make_test_string(kMiB, 1)).is_ok());
  ASSERT_TRUE(first_.close(file_.handle).is_ok());
  const FileHandle handle = second_.open(inode_, kReadOnly);
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
    cluster_.get_server(id).process->run_function([&] { cluster_.get_server(id).data.reset(); });
  }
  EXPECT_EQ(second_.run([&](FileSystem& files) { return files.read(handle, 0, kMiB); }).get_code(),
            ErrorCode::kIoError);

  const FileHandle writer = first_.open(inode_, kWritable);
  const bool was_buffered = first_.write(writer, 0, "unwritable").is_ok();
  EXPECT_NE(first_.close(writer).is_ok(), was_buffered);
}

// The linking client is paused between the shard's reply and any later request, while the file is purged.
TEST(ClientLinkTest, ACrossShardLinkSucceedsAlthoughTheFileIsPurgedBeforeTheCallReturns) {
  SimulatedCluster cluster(make_small_stripe_options(1));
  TestClient linker(cluster);
  TestClient remover(cluster);
  const InodeId directory = remover.make_directory("directory");
  const CreatedFile file = remover.create("file");
  const InodeId inode = file.attributes.inode_id();
  ASSERT_TRUE(remover.close(file.handle).is_ok());
  ASSERT_NE(get_owner_shard(directory), get_owner_shard(inode));
  linker.get_attributes(directory);

  cluster.get_simulator().set_network_delay(1ms, 1ms);
  Result<proto::Attributes> linked = Status(ErrorCode::kTimeout, "link has not returned");
  linker.spawn([&](FileSystem& files) -> Task<> { linked = co_await files.link(inode, directory, "link"); });
  cluster.get_simulator().run_for(2ms);
  linker.get_client().process->pause();
  cluster.get_simulator().run_for(4s);
  ASSERT_TRUE(remover.remove("link", directory).is_ok());
  ASSERT_TRUE(remover.remove("file").is_ok());
  cluster.get_simulator().run_for(2s);
  linker.get_client().process->resume();
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return linker.is_idle(); }, 10s));
  ASSERT_EQ(linked.get_status().get_message(), "");
  EXPECT_EQ(linked->inode_id(), inode);
}

}  // namespace
}  // namespace dcfs
