#include "proto/metadata_state.pb.h"
#include "simulation/system/support/metadata_fixture.h"
#include "simulation/system/support/test_client.h"

namespace dcfs::metadata {
namespace {

class PreparedTransactionTest : public MetadataTest {
 protected:
  // It never answers, like one without a quorum.
  static constexpr ShardId kMissingShard = 9;

  // Prepares `step` for a transaction that its coordinator does not run.
  PendingResponse<proto::PrepareTransaction> start_prepare(const proto::NamespaceStep& step, ShardId coordinator_id) {
    proto::PrepareTransaction::Request request;
    request.mutable_header()->set_shard_id(get_owner_shard(step.inode_id()));
    request.mutable_id()->set_coordinator_shard_id(coordinator_id);
    request.mutable_id()->mutable_order()->set_sequence(++last_sequence);
    *request.mutable_change()->add_steps() = step;
    PendingResponse<proto::PrepareTransaction> response;
    SimulatedClient& caller = cluster.get_administrator();
    caller.process->run_function([&] {
      caller.scope->spawn([&caller, request, response]() -> Task<> {
        response.set(co_await caller.cluster->call_leader<proto::PrepareTransaction>(
            get_raft_group_of_shard(request.header().shard_id()), request, 1s));
      });
    });
    return response;
  }

  static proto::NamespaceStep make_entry_step(const std::string& name) {
    proto::NamespaceStep step;
    step.set_inode_id(kRootInode);
    step.mutable_set_entry()->set_name(name);
    step.mutable_set_entry()->mutable_entry()->set_inode_id(make_sharded_id(1, 99));
    step.mutable_set_entry()->mutable_entry()->set_file_type(S_IFREG);
    return step;
  }

  uint64_t last_sequence = 0;
};

TEST_F(PreparedTransactionTest, AnEntryInDoubtBlocksOnlyItsOwnNameAndListings) {
  const InodeId source_id = create_directory_on(2);
  first.create(source_id, "moved", S_IFREG);
  const InodeId file_id = first.create(kRootInode, "other", S_IFREG);
  ASSERT_TRUE(first.wait(start_prepare(make_entry_step("pending"), kMissingShard)).is_ok());
  proto::ReadDirectory::Request listing;
  listing.set_directory_id(kRootInode);
  const auto listed = second.start<proto::ReadDirectory>(kRootInode, listing);
  const auto found = second.start<proto::Lookup>(kRootInode, make_lookup(kRootInode, "pending"));
  const auto created = second.start<proto::CreateInode>(kRootInode, make_create(kRootInode, "pending", S_IFREG));

  const TimePoint start_time = get_simulated_time();
  const auto lookup = first.look_up(kRootInode, "other");
  EXPECT_EQ(lookup->inode_id(), file_id);
  EXPECT_FALSE(lookup->directory().has_read_lease());
  EXPECT_FALSE(first.get_attributes(kRootInode)->inode().has_read_lease());
  first.create(kRootInode, "new", S_IFREG);
  EXPECT_TRUE(first.call<proto::Rename>(source_id, make_rename(source_id, "moved", kRootInode, "moved")).is_ok());
  EXPECT_LT(get_simulated_time() - start_time, 2s);

  restart_leader(0);
  get_simulator().run_for(10s);
  EXPECT_EQ(first.look_up(kRootInode, "other")->inode_id(), file_id);
  EXPECT_FALSE(listed.is_ready() || found.is_ready() || created.is_ready());
}

TEST_F(PreparedTransactionTest, AParentCheckInDoubtBlocksOnlyMovesOfThatDirectory) {
  const InodeId directory_id = first.create(kRootInode, "ancestor", S_IFDIR);
  const InodeId target_id = create_directory_on(2);
  proto::NamespaceStep step;
  step.set_inode_id(directory_id);
  step.set_expected_parent_id(kRootInode);
  ASSERT_TRUE(first.wait(start_prepare(step, kMissingShard)).is_ok());
  proto::ReadDirectory::Request listing;
  listing.set_directory_id(directory_id);
  first.create(directory_id, "file", S_IFREG);
  EXPECT_EQ(first.call<proto::ReadDirectory>(directory_id, listing)->entries_size(), 1);
  const auto moved = second.start<proto::Rename>(kRootInode, make_rename(kRootInode, "ancestor", target_id, "moved"));
  get_simulator().run_for(5s);
  EXPECT_FALSE(moved.is_ready());
}

// A directory on shard 1 with an entry in doubt. Its parent is on shard 0.
class DirectoryInDoubtTest : public PreparedTransactionTest {
 protected:
  DirectoryInDoubtTest() {
    proto::NamespaceStep step = make_entry_step("pending");
    step.set_inode_id(directory_id);
    EXPECT_TRUE(first.wait(start_prepare(step, kMissingShard)).is_ok());
  }

  void expect_other_names_usable() {
    for (int index = 0; index < 20; ++index) {
      get_simulator().run_for(1s);
      const std::string name = std::to_string(index);
      const TimePoint start_time = get_simulated_time();
      for (const InodeId inode_id : {kRootInode, parent_id, directory_id, other_id}) {
        ASSERT_TRUE(first.get_attributes(inode_id).is_ok());
      }
      first.create(other_id, name, S_IFREG);
      ASSERT_TRUE(first.call<proto::Rename>(other_id, make_rename(other_id, name, directory_id, name)).is_ok());
      ASSERT_TRUE(first.look_up(directory_id, name).is_ok());
      ASSERT_LT(get_simulated_time() - start_time, 2s);
    }
  }

  InodeId move_to_parent(InodeId inode_id) {
    proto::ReadDirectory::Request listing;
    listing.set_directory_id(kRootInode);
    const auto listed = first.call<proto::ReadDirectory>(kRootInode, listing);
    const auto entry = std::ranges::find(listed->entries(), inode_id, &proto::ReadDirectory::Entry::inode_id);
    EXPECT_TRUE(first.call<proto::Rename>(kRootInode, make_rename(kRootInode, entry->name(), parent_id, "in")).is_ok());
    return inode_id;
  }

  const InodeId parent_id = create_directory_on(0);
  const InodeId directory_id = move_to_parent(create_directory_on(1));
  const InodeId other_id = create_directory_on(2);
};

TEST_F(DirectoryInDoubtTest, AWaitingRemovalBlocksNoOtherName) {
  const auto removed = second.start<proto::Remove>(parent_id, make_remove(parent_id, "in", /*is_directory=*/true));
  expect_other_names_usable();
  EXPECT_FALSE(removed.is_ready());
}

// A handler outlives its cancelled call, and keeps its admission.
TEST_F(DirectoryInDoubtTest, TheLeaderEndsALookupOfThatNameAndAListing) {
  SimulatedClient& caller = cluster.get_administrator();
  const auto call_once = [&]<typename Method>(Method::Request request) {
    request.mutable_header()->set_shard_id(get_owner_shard(directory_id));
    return cluster.run(caller, [&] {
      const Route leader = caller.cluster->get_leader_route(get_raft_group_of_shard(request.header().shard_id()));
      return call_on_route<Method>(caller.cluster->get_endpoint(), leader, request, 1min);
    });
  };
  proto::ReadDirectory::Request listing;
  listing.set_directory_id(directory_id);
  EXPECT_EQ(call_once.operator()<proto::ReadDirectory>(listing).get_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(call_once.operator()<proto::Lookup>(make_lookup(directory_id, "pending")).get_code(),
            ErrorCode::kUnavailable);
}

TEST_F(DirectoryInDoubtTest, AWaitingMoveBlocksNoOtherName) {
  const auto moved = second.start<proto::Rename>(parent_id, make_rename(parent_id, "in", kRootInode, "out"));
  expect_other_names_usable();
  EXPECT_FALSE(moved.is_ready());
}

TEST_F(DirectoryInDoubtTest, AWaitingChangeOfTheModeBlocksNoOtherName) {
  proto::SetAttributes::Request request;
  request.set_inode_id(directory_id);
  request.set_permissions(0700);
  const auto changed = second.start<proto::SetAttributes>(directory_id, request);
  expect_other_names_usable();
  EXPECT_FALSE(changed.is_ready());
}

TEST_F(DirectoryInDoubtTest, AFailedCreationOfThatNameStopsNoPurge) {
  TestClient creator(cluster);
  const auto created = creator.run([&](FileSystem& files) {
    return files.create_file(directory_id, "pending", {.mode = S_IFREG | 0644}, kWritable);
  });
  ASSERT_EQ(created.get_code(), ErrorCode::kIoError);
  get_simulator().run_for(2s);
  const uint64_t inode_count = get_statistics().inode_count();
  first.create(directory_id, "file", S_IFREG);
  ASSERT_TRUE(first.call<proto::Remove>(directory_id, make_remove(directory_id, "file", false)).is_ok());
  get_simulator().run_for(5s);
  EXPECT_EQ(get_statistics().inode_count(), inode_count);
  EXPECT_EQ(get_statistics().pending_deletion_count(), 0);
}

TEST_F(PreparedTransactionTest, ARenameOfAFileOnAnUnreachableShardDoesNotBlockItsTargetDirectory) {
  const InodeId target_id = create_directory_on(1);
  proto::NamespaceStep step = make_entry_step("file");
  step.mutable_set_entry()->mutable_entry()->set_inode_id(make_sharded_id(kMissingShard, 99));
  proto::FinishTransaction::Request finish;
  finish.set_prepare_index(first.wait(start_prepare(step, kMissingShard))->prepare_index());
  finish.mutable_id()->set_coordinator_shard_id(kMissingShard);
  finish.mutable_id()->mutable_order()->set_sequence(last_sequence);
  finish.set_is_committed(true);
  SimulatedClient& caller = cluster.get_administrator();
  ASSERT_TRUE(cluster
                  .run(caller,
                       [&] {
                         return caller.cluster->call_leader<proto::FinishTransaction>(get_raft_group_of_shard(0),
                                                                                      finish, 1s);
                       })
                  .is_ok());

  const auto moved = second.start<proto::Rename>(kRootInode, make_rename(kRootInode, "file", target_id, "file"));
  get_simulator().run_for(1s);
  const TimePoint start_time = get_simulated_time();
  EXPECT_TRUE(first.get_attributes(target_id).is_ok());
  EXPECT_LT(get_simulated_time() - start_time, 2s);
  EXPECT_FALSE(moved.is_ready());
}

// As after a failover of shard 1, whose previous leader had sent them.
TEST_F(PreparedTransactionTest, ManyAbandonedRequestsDelayADirectoryOrAFileOnlyOnce) {
  const InodeId file_id = first.create(kRootInode, "file", S_IFREG);
  proto::NamespaceStep link;
  link.set_inode_id(file_id);
  link.mutable_change_links()->set_link_delta(1);
  for (int index = 0; index < 256; ++index) {
    start_prepare(make_entry_step(std::to_string(index)), 1);
    start_prepare(link, 1);
  }
  get_simulator().run_for(50ms);
  const TimePoint start_time = get_simulated_time();
  proto::ReadDirectory::Request listing;
  listing.set_directory_id(kRootInode);
  EXPECT_EQ(first.call<proto::ReadDirectory>(kRootInode, listing)->entries_size(), 1);
  EXPECT_EQ(first.get_attributes(file_id)->inode().attributes().link_count(), 1);
  EXPECT_LT(get_simulated_time() - start_time, 2s);
}

}  // namespace
}  // namespace dcfs::metadata
