#include <map>
#include <random>

#include "simulation/system/support/metadata_fixture.h"

namespace dcfs::metadata {
namespace {

using enum ErrorCode;
using Name = std::pair<InodeId, std::string>;

// The POSIX namespace, without shards. Each operation returns the expected error code.
struct NamespaceModel {
  bool is_directory(InodeId inode_id) const { return directory_ids.contains(inode_id); }
  InodeId find(const Name& name) const { return entries.contains(name) ? entries.at(name) : 0; }

  bool has_entries(InodeId directory_id) const {
    return std::ranges::any_of(entries, [&](const auto& entry) { return entry.first.first == directory_id; });
  }

  bool is_within(InodeId inode_id, InodeId ancestor_id) const {
    return inode_id == ancestor_id || std::ranges::any_of(entries, [&](const auto& entry) {
             return entry.second == inode_id && is_within(entry.first.first, ancestor_id);
           });
  }

  ErrorCode link(const Name& name, InodeId inode_id) {
    if (find(name) != 0) return kAlreadyExists;
    if (is_directory(inode_id)) return kNotPermitted;
    entries[name] = inode_id;
    return kOk;
  }

  ErrorCode remove(const Name& name, bool expects_directory) {
    const InodeId inode_id = find(name);
    if (inode_id == 0) return kNotFound;
    if (is_directory(inode_id) != expects_directory) return expects_directory ? kNotDirectory : kIsDirectory;
    if (has_entries(inode_id)) return kDirectoryNotEmpty;
    entries.erase(name);
    directory_ids.erase(inode_id);
    return kOk;
  }

  ErrorCode rename(const Name& source, const Name& target, bool no_replace, bool exchange) {
    const InodeId source_id = find(source);
    const InodeId target_id = find(target);
    if (source_id == 0 || (exchange && target_id == 0)) return kNotFound;
    if (no_replace && target_id != 0) return kAlreadyExists;
    if (source_id == target_id) return kOk;
    if (is_within(target.first, source_id) || (exchange && is_within(source.first, target_id))) return kInvalidArgument;
    if (exchange) {
      std::swap(entries[source], entries[target]);
      return kOk;
    }
    if (const ErrorCode code = target_id == 0 ? kOk : remove(target, is_directory(source_id)); code != kOk) return code;
    entries.erase(source);
    entries[target] = source_id;
    return kOk;
  }

  std::map<Name, InodeId> entries;
  std::set<InodeId> directory_ids{kRootInode};
};

class MetadataNamespaceTest : public MetadataTest, public testing::WithParamInterface<int> {
 protected:
  MetadataNamespaceTest() : MetadataTest(GetParam()) {}

  const auto& pick_element(const auto& container) { return *std::next(container.begin(), random() % container.size()); }
  Name pick_name() { return {pick_element(model.directory_ids), std::string(1, 'a' + random() % 4)}; }

  Task<> create_randomly(ProtocolClient& client) {
    const Name name = pick_name();
    const uint32_t file_type = random() % 2 == 0 ? S_IFDIR : S_IFREG;
    const auto response =
        co_await client.send<proto::CreateInode>(name.first, make_create(name.first, name.second, file_type));
    if (is_sequential) EXPECT_EQ(response.get_code(), model.find(name) == 0 ? kOk : kAlreadyExists);
    if (!response.is_ok()) co_return;
    model.entries[name] = response->inode().attributes().inode_id();
    if (file_type == S_IFDIR) model.directory_ids.insert(model.entries[name]);
  }

  // With concurrent clients the model only supplies inode ids.
  Task<> run_random_operation(ProtocolClient& client) {
    const uint64_t choice = random() % 8;
    if (choice < 2 || model.entries.empty()) co_return co_await create_randomly(client);
    const Name name = pick_name();
    const auto [existing, inode_id] = std::pair<Name, InodeId>(pick_element(model.entries));
    ErrorCode code = kOk;
    ErrorCode expected_code = kOk;
    if (choice == 2) {
      code = (co_await client.send<proto::Link>(name.first, make_link(name.first, name.second, inode_id))).get_code();
      if (is_sequential) expected_code = model.link(name, inode_id);
    } else if (choice == 3) {
      const bool is_directory = random() % 2 == 0;
      code = (co_await client.send<proto::Remove>(name.first, make_remove(name.first, name.second, is_directory)))
                 .get_code();
      if (is_sequential) expected_code = model.remove(name, is_directory);
    } else {
      const Name source = choice == 4 ? pick_name() : existing;
      proto::Rename::Request request = make_rename(source.first, source.second, name.first, name.second);
      request.set_no_replace(random() % 5 == 0);
      request.set_exchange(!request.no_replace() && random() % 4 == 0);
      code = (co_await client.send<proto::Rename>(source.first, request)).get_code();
      if (is_sequential) expected_code = model.rename(source, name, request.no_replace(), request.exchange());
    }
    EXPECT_NE(code, kTimeout);
    if (is_sequential) EXPECT_EQ(code, expected_code) << "choice " << choice;
  }

  // Runs the clients while shard leaders crash or are cut off, and returns once they have stopped.
  void run_with_faults(int client_count) {
    is_sequential = client_count == 1;
    get_simulator().set_network_delay(1ms, 5ms);
    bool should_stop = false;
    int running_count = client_count;
    for (int index = 0; index < client_count; ++index) {
      ProtocolClient& client = add_client();
      client.spawn([&]() -> Task<> {
        while (!should_stop && !HasFailure()) co_await run_random_operation(client);
        --running_count;
      });
    }
    for (int round = 0; round < 6; ++round) {
      get_simulator().run_for(3s + random() % 1000 * 1ms);
      const ShardId shard_id = random() % kShardCount;
      if (round % 2 == 0) {
        restart_leader(shard_id);
        continue;
      }
      get_simulator().set_host_isolated(cluster.get_server(cluster.find_leader(get_raft_group_of_shard(shard_id))).host,
                                        true);
      get_simulator().run_for(3s);
      get_simulator().unblock_all_links();
    }
    should_stop = true;
    DCFS_CHECK(get_simulator().run_until([&] { return running_count == 0; }, 10min));
    get_simulator().run_for(5s);
  }

  // Adds the subtree's entries to `entries`, and checks each directory's parent and link count.
  void walk_directory(InodeId directory_id, InodeId parent_id, std::map<Name, InodeId>& entries) {
    proto::ReadDirectory::Request request;
    request.set_directory_id(directory_id);
    request.set_max_entry_count(2);
    uint32_t expected_link_count = 2;
    for (bool is_last = false; !is_last;) {
      const auto page = first.call<proto::ReadDirectory>(directory_id, request);
      for (const auto& entry : page->entries()) {
        ASSERT_TRUE(entries.emplace(Name{directory_id, entry.name()}, entry.inode_id()).second);
        request.set_after_name(entry.name());
        if (!S_ISDIR(entry.file_type())) continue;
        ++expected_link_count;
        walk_directory(entry.inode_id(), directory_id, entries);
      }
      is_last = page->is_last();
    }
    const proto::Attributes attributes = first.get_attributes(directory_id)->inode().attributes();
    EXPECT_EQ(attributes.link_count(), expected_link_count);
    EXPECT_EQ(attributes.parent_id(), parent_id);
  }

  // Checks that the namespace is a tree that reaches every inode, with the right link counts. Returns its entries.
  std::map<Name, InodeId> check_tree() {
    std::map<Name, InodeId> entries;
    walk_directory(kRootInode, kRootInode, entries);
    std::map<InodeId, uint32_t> entry_counts;
    for (const auto& [name, inode_id] : entries) ++entry_counts[inode_id];
    for (const auto& [inode_id, count] : entry_counts) {
      const proto::Attributes attributes = first.get_attributes(inode_id)->inode().attributes();
      EXPECT_EQ(count, S_ISDIR(attributes.mode()) ? 1 : attributes.link_count());
    }
    EXPECT_EQ(get_statistics().inode_count(), entry_counts.size() + 1);
    EXPECT_GT(entries.size(), 10);
    return entries;
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  NamespaceModel model;
  bool is_sequential = true;
};

TEST_P(MetadataNamespaceTest, RandomOperationsMatchTheModelThroughFailovers) {
  run_with_faults(1);
  EXPECT_EQ(check_tree(), model.entries);
}

TEST_P(MetadataNamespaceTest, ConcurrentOperationsLeaveAConsistentTreeThroughFailovers) {
  run_with_faults(8);
  check_tree();
}

INSTANTIATE_TEST_SUITE_P(Seeds, MetadataNamespaceTest, testing::Range(1, 5));

class MetadataTransactionTest : public MetadataTest {
 protected:
  InodeId source_id = create_directory_on(1);
  InodeId target_id = create_directory_on(2);
};

TEST_F(MetadataTransactionTest, ATransactionThatWaitsForALeaseDoesNotDelayReadsOfTheFilesData) {
  const InodeId file_id = first.create(source_id, "file", S_IFREG);
  ASSERT_TRUE(second.get_attributes(target_id)->inode().has_read_lease());
  second.answers_recalls = false;
  const auto link = first.start<proto::Link>(target_id, make_link(target_id, "link", file_id));
  get_simulator().run_for(100ms);
  proto::GetExtents::Request request;
  request.set_inode_id(file_id);
  request.mutable_range()->set_end(kMiB);
  const auto read = second.start<proto::GetExtents>(file_id, request);
  get_simulator().run_for(100ms);
  ASSERT_TRUE(read.is_ready());
  EXPECT_FALSE(second.wait(read)->inode().has_read_lease());
  EXPECT_FALSE(link.is_ready());
  second.release_recalled_leases();
  EXPECT_EQ(first.wait(link).get_code(), kOk);
}

TEST_F(MetadataTransactionTest, ARenameIsAtomicForReadersWheneverEitherLeaderCrashes) {
  get_simulator().set_network_delay(1ms, 1ms);
  for (int round = 0; round < 40; ++round) {
    const std::string name = std::to_string(round);
    const InodeId file_id = first.create(source_id, name, S_IFREG);
    const ServerId leader_id = cluster.find_leader(get_raft_group_of_shard(1 + round % 2));
    bool should_stop = false;
    const Future<bool> reader_stopped;
    second.spawn([&]() -> Task<> {
      bool has_moved = false;
      while (!should_stop) {
        for (const InodeId directory_id : {source_id, target_id}) {
          const auto lookup = co_await second.send<proto::Lookup>(directory_id, make_lookup(directory_id, name));
          const bool shows_move = (lookup->inode_id() == file_id) == (directory_id == target_id);
          EXPECT_TRUE(shows_move || !has_moved) << "round " << round;
          has_moved |= shows_move;
        }
      }
      reader_stopped.set(true);
    });
    const auto rename = first.start<proto::Rename>(source_id, make_rename(source_id, name, target_id, name));
    get_simulator().run_for(round * 750us);
    cluster.crash_server(leader_id);
    EXPECT_EQ(first.wait(rename).get_code(), kOk);
    EXPECT_EQ(first.look_up(target_id, name)->inode_id(), file_id);
    EXPECT_EQ(first.look_up(source_id, name)->inode_id(), 0);
    should_stop = true;
    second.wait(reader_stopped);
    cluster.start_server(leader_id);
    get_simulator().run_for(3s);
  }
}

TEST_F(MetadataTransactionTest, OfTwoMovesThatWouldCloseACycleExactlyOneSucceeds) {
  for (int round = 0; round < 30; ++round) {
    const std::string name = std::to_string(round);
    const InodeId left_id = first.create(source_id, name, S_IFDIR);
    const InodeId right_id = first.create(target_id, name, S_IFDIR);
    const InodeId below_left_id = first.create(left_id, "child", S_IFDIR);
    const InodeId below_right_id = first.create(right_id, "child", S_IFDIR);
    const auto left = first.start<proto::Rename>(source_id, make_rename(source_id, name, below_right_id, "moved"));
    const auto right = second.start<proto::Rename>(target_id, make_rename(target_id, name, below_left_id, "moved"));
    EXPECT_EQ(std::set({first.wait(left).get_code(), second.wait(right).get_code()}),
              std::set({kOk, kInvalidArgument}));
  }
}

TEST_F(MetadataTransactionTest, OfARemovalAndACreationInTheDirectoryExactlyOneSucceeds) {
  for (int round = 0; round < 30; ++round) {
    const std::string name = std::to_string(round);
    const InodeId directory_id = first.create(source_id, name, S_IFDIR);
    const auto removal = first.start<proto::Remove>(source_id, make_remove(source_id, name, true));
    get_simulator().run_for(round * 30us);
    const auto creation = second.call<proto::CreateInode>(directory_id, make_create(directory_id, "file", S_IFREG));
    EXPECT_EQ(first.wait(removal).get_code(), creation.is_ok() ? kDirectoryNotEmpty : kOk);
  }
}

TEST_F(MetadataTransactionTest, ConcurrentRenamesOntoOneNameAllSucceed) {
  for (int index = 0; index < 64; ++index)
    first.create(index % 2 ? source_id : target_id, std::to_string(index), S_IFREG);
  std::vector<PendingResponse<proto::Rename>> renames;
  for (int index = 0; index < 64; ++index) {
    const InodeId directory_id = index % 2 ? source_id : target_id;
    renames.push_back(first.start<proto::Rename>(
        directory_id, make_rename(directory_id, std::to_string(index), target_id, "latest")));
  }
  for (const auto& rename : renames) EXPECT_EQ(first.wait(rename).get_code(), kOk);
}

TEST_F(MetadataTransactionTest, ARetryOfAFailedRequestFailsEvenIfItCouldNowSucceed) {
  proto::Remove::Request request = make_remove(source_id, "file", false);
  request.mutable_header()->set_request_id(1'000'000);
  EXPECT_EQ(first.call<proto::Remove>(source_id, request).get_code(), kNotFound);
  second.create(source_id, "file", S_IFREG);
  restart_leader(1);
  EXPECT_EQ(first.call<proto::Remove>(source_id, request).get_code(), kNotFound);
}

TEST_F(MetadataTransactionTest, InvalidNamesAndTypesAreRefused) {
  const auto create = [&](const std::string& name, uint32_t file_type) {
    return first.call<proto::CreateInode>(source_id, make_create(source_id, name, file_type)).get_code();
  };
  for (const char* name : {"", ".", "..", "a/b"}) EXPECT_EQ(create(name, S_IFREG), kInvalidArgument);
  EXPECT_EQ(create(std::string(256, 'n'), S_IFREG), kNameTooLong);
  EXPECT_EQ(create(std::string(255, '\xff'), S_IFREG), kOk);
  EXPECT_EQ(create("untyped", 0), kInvalidArgument);
  EXPECT_EQ(create("empty_symlink", S_IFLNK), kNotFound);
}

}  // namespace
}  // namespace dcfs::metadata
