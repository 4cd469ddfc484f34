// Backup, restore and recover-quorum on a simulated cluster. See docs/design/recovery.md.
#include <gmock/gmock.h>

#include "admin/bootstrap.h"
#include "admin/recovery/import/remote_export.h"
#include "cluster/recovery/generation.h"
#include "proto/storage.pb.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

#define ASSERT_OK(expression) ASSERT_EQ((expression).to_string(), Status().to_string()) << fixture.output
#define EXPECT_TREE(expected_tree) \
  EXPECT_THAT(list_differences(fixture.read_tree(), expected_tree), IsEmpty()) << fixture.output

constexpr RaftGroupId kSecondShard = get_raft_group_of_shard(1);

// Returns a new directory in `parent` whose inode is on `shard`.
std::string make_directory_on(RecoveryFixture& fixture, const std::string& parent, ShardId shard) {
  while (true) {
    std::string path = fmt::format("{}/d{}", parent, fixture.expected.size());
    if (get_owner_shard(fixture.make_directory(path)) == shard) return path;
  }
}

StripeId get_first_stripe(RecoveryFixture& fixture, InodeId inode) {
  return fixture.writer.run([&](FileSystem& files) { return files.list_extents(inode); })->front().stripe().id();
}

void expect_clean_cluster(RecoveryFixture& fixture) {
  EXPECT_TRUE(fixture.get_status().is_garbage_collection_off());
  ASSERT_TRUE(fixture.cluster.wait_until_healthy(15min)) << fixture.get_status().ShortDebugString();
  EXPECT_TRUE(fixture.run_fsck().is_clean());
  EXPECT_FALSE(fixture.get_status().is_garbage_collection_off());
  fixture.write_directories("/afterwards", 3);
  fixture.run_for(40s);
  EXPECT_TREE(fixture.expected);
}

bool has_old_replica(RecoveryFixture& fixture, RaftGroupId raft_group) {
  for (const ServerId id : fixture.list_running_servers()) {
    for (const proto::ReplicaReport& replica : fixture.cluster.get_server(id).control->list_replicas()) {
      if (replica.raft_group_id() == raft_group && replica.term() != 0 && get_first_term(replica.term()) == 0)
        return true;
    }
  }
  return false;
}

class LostGroupTest : public testing::TestWithParam<RaftGroupId> {};

TEST_P(LostGroupTest, RecoverQuorumKeepsEverythingThatTheMostAdvancedSurvivorHas) {
  RecoveryFixture fixture;
  std::vector<ServerId> voters = fixture.list_voters(GetParam());
  std::ranges::sort(voters);
  const ServerId stale_survivor = voters[0];
  const std::string prefix = fmt::format("{}-", GetParam());
  fixture.cluster.crash_server(stale_survivor);
  ASSERT_TRUE(fixture.cluster.wait_for_server_state(stale_survivor, proto::DOWN));
  fixture.write_directories("/d", 6);
  // The survivor has this in its log, but not in its stored state.
  fixture.write_file(make_directory_on(fixture, "", 1) + "/last", 100);
  fixture.run_for(10ms);
  fixture.cluster.crash_server(voters[1]);
  fixture.erase_stores({voters[2], voters[3], voters[4]}, prefix);
  // Otherwise the stale survivor would copy the other's entries.
  Simulator& simulator = fixture.cluster.get_simulator();
  simulator.set_link_blocked(fixture.cluster.get_server(stale_survivor).host,
                             fixture.cluster.get_server(voters[1]).record.address(), true);
  fixture.start_servers({voters[1]});
  fixture.start_servers({stale_survivor});

  ASSERT_OK(fixture.recover_quorum());
  simulator.unblock_all_links();
  EXPECT_THAT(fixture.output,
              HasSubstr(fmt::format("{} from the replica on server {} ", describe_raft_group(GetParam()), voters[1])));
  EXPECT_THAT(fixture.output,
              HasSubstr(fmt::format("only servers {}, {}, {} stored", voters[2], voters[3], voters[4])));
  EXPECT_TREE(fixture.expected);
  expect_clean_cluster(fixture);
}

TEST_P(LostGroupTest, ReplicasThatRestartAfterARecoveryNeverRun) {
  RecoveryFixture fixture;
  fixture.write_directories("/d", 3);
  ASSERT_OK(fixture.back_up());
  const std::vector<ServerId> voters = fixture.list_voters(GetParam());
  for (const ServerId id : voters) fixture.cluster.crash_server(id);
  ASSERT_OK(fixture.restore());

  // The new replicas have restarted too, so only the stored generations tell the old ones.
  const std::vector<ServerId> others = fixture.list_running_servers();
  for (const ServerId id : others) fixture.cluster.crash_server(id);
  fixture.start_servers(others);
  for (const ServerId id : voters) fixture.cluster.begin_server_start(id);
  EXPECT_FALSE(fixture.cluster.get_simulator().run_until([&] { return has_old_replica(fixture, GetParam()); }, 3s));
  expect_clean_cluster(fixture);
}

TEST_P(LostGroupTest, AQuorumThatKeptRunningBehindAPartitionIsDeleted) {
  RecoveryFixture fixture;
  fixture.write_directories("/d", 3);
  ASSERT_OK(fixture.back_up());
  const std::vector<ServerId> voters = fixture.list_voters(GetParam());
  SimulatedClient& client = fixture.cluster.add_unconnected_client(Role::kAdministrator);
  std::vector<std::string> other_hosts{client.host};
  for (const ServerId id : fixture.list_running_servers()) {
    if (std::ranges::count(voters, id) == 0) other_hosts.push_back(fixture.cluster.get_server(id).host);
  }
  Simulator& simulator = fixture.cluster.get_simulator();
  for (const ServerId id : voters) {
    for (const std::string& host : other_hosts) {
      simulator.set_link_blocked(host, fixture.cluster.get_server(id).host, true);
      simulator.set_link_blocked(fixture.cluster.get_server(id).host, host, true);
    }
  }
  ASSERT_OK(fixture.cluster.run(
      client, [&] { return recovery::recover_metadata(*client.cluster, fixture.make_options(true)); }));
  ASSERT_TRUE(has_old_replica(fixture, GetParam()));

  simulator.unblock_all_links();
  fixture.run_for(10s);
  EXPECT_FALSE(has_old_replica(fixture, GetParam()));
  expect_clean_cluster(fixture);
}

// Kills each attempt a little later after its plan than the one before, until one ends.
void restore_with_interruptions(RecoveryFixture& fixture) {
  std::optional<Status> outcome;
  for (Duration lifetime = 0s; !outcome; lifetime = lifetime * 9 / 8 + 200us) {
    SimulatedClient& client = fixture.cluster.add_unconnected_client(Role::kAdministrator);
    fixture.output.clear();
    client.process->run_function([&] {
      client.scope->spawn([&]() -> Task<> {
        outcome = co_await recovery::recover_metadata(*client.cluster, fixture.make_options(true));
      });
    });
    ASSERT_TRUE(fixture.cluster.get_simulator().run_until([&] { return outcome || !fixture.output.empty(); }, 1min));
    fixture.run_for(lifetime);
    fixture.cluster.crash_client(client);
  }
  ASSERT_TRUE(outcome->is_ok() || outcome->get_code() == ErrorCode::kAlreadyExists) << outcome->to_string();
}

TEST_P(LostGroupTest, AnInterruptedRecoveryCanBeRunAgain) {
  RecoveryFixture fixture;
  fixture.write_directories("/d", 3);
  ASSERT_OK(fixture.back_up());
  fixture.erase_replicas(GetParam());
  restore_with_interruptions(fixture);
  expect_clean_cluster(fixture);
}

INSTANTIATE_TEST_SUITE_P(MetadataRecovery, LostGroupTest, testing::Values(kManagerRaftGroup, kSecondShard));

TEST(MetadataRecoveryTest, ThreeDestroyedServersLoseOnlyTheirOwnStripes) {
  RecoveryFixture fixture;
  fixture.write_directories("/d", 6);
  for (const ServerId id : {0, 1, 2}) fixture.cluster.wipe_server(id);
  ASSERT_OK(fixture.recover_quorum());
  fixture.run_for(1min);
  const CheckReport report = fixture.run_fsck();
  EXPECT_TRUE(report.is_garbage_collection_off());
  for (const AffectedFile& file : report.affected_files) {
    if (file.unavailable_stripe_count > 0) fixture.expected.at(file.path) = kUnreadable;
  }
  EXPECT_TREE(fixture.expected);
  for (const auto& [path, contents] : Tree(fixture.expected)) {
    if (contents == kUnreadable) fixture.remove_file(path);
  }
  fixture.run_for(5s);
  EXPECT_FALSE(fixture.run_fsck().is_garbage_collection_off());
}

// Appends numbered files to the directories in turn, and moves each to the next directory, which is on another shard.
Task<> create_and_move_files(FileSystem& files, std::vector<InodeId> directories, std::string prefix,
                             bool creates_directories) {
  for (size_t index = 0;; ++index) {
    proto::Rename::Request request;
    request.set_source_directory_id(directories[index % directories.size()]);
    request.set_target_directory_id(directories[(index + 1) % directories.size()]);
    request.set_source_name(fmt::format("{}-{}", prefix, index));
    request.set_target_name(request.source_name());
    const uint32_t mode = creates_directories && index % 2 == 0 ? S_IFDIR | 0755 : S_IFREG | 0644;
    if (!(co_await files.create_inode(request.source_directory_id(), request.source_name(), {.mode = mode})).is_ok())
      co_return;
    if (!(co_await files.rename(request)).is_ok()) co_return;
  }
}

class SeededRecoveryTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SeededRecoveryTest, ABackupUnderCrossShardLoadIsOneInstant) {
  constexpr size_t kWorkerCount = 8;
  RecoveryFixture fixture(GetParam());
  fixture.cluster.get_simulator().set_network_delay(100us, 20ms);
  const std::vector directories{fixture.make_directory("/d0"), fixture.make_directory("/d1"),
                                fixture.make_directory("/d2")};
  TestClient load(fixture.cluster);
  for (size_t worker = 0; worker < kWorkerCount; ++worker) {
    load.spawn(
        [=](FileSystem& files) { return create_and_move_files(files, directories, std::to_string(worker), true); });
  }
  fixture.run_for(2s);
  // One leader gets the backup's requests up to 300 ms after the others.
  SimulatedClient& client = fixture.cluster.add_rpc_client(Role::kAdministrator);
  Simulator& simulator = fixture.cluster.get_simulator();
  const std::string slow_host = fixture.cluster.get_server(fixture.cluster.find_leader(kSecondShard)).host;
  for (Duration delay = 0s; delay < 10s; delay += 300ms) {
    for (const bool is_blocked : {false, true}) {
      simulator.schedule_event(simulator.get_time() + delay + (is_blocked ? 20ms : 0ms),
                               [&, is_blocked] { simulator.set_link_blocked(client.host, slow_host, is_blocked); });
    }
  }
  ASSERT_OK(fixture.back_up(client));
  fixture.run_for(1s);
  EXPECT_EQ(load.get_client().scope->get_task_count(), kWorkerCount);
  fixture.cluster.crash_client(load.get_client());
  fixture.erase_stores(fixture.list_running_servers(), "");

  ASSERT_OK(fixture.restore());
  EXPECT_THAT(fixture.output, Not(HasSubstr("Repairing")));
  std::map<char, std::multiset<size_t>> indexes;
  for (const auto& [path, contents] : fixture.read_tree()) {
    if (const size_t dash = path.find('-'); dash != path.npos)
      indexes[path[dash - 1]].insert(std::stoul(path.substr(dash + 1)));
  }
  EXPECT_EQ(indexes.size(), kWorkerCount);
  for (const auto& [worker, present] : indexes) {
    size_t expected_index = 0;
    for (const size_t index : present) EXPECT_EQ(index, expected_index++) << "worker " << worker;
  }
}

TEST_P(SeededRecoveryTest, TransactionsBetweenTheOtherShardsAreNotTakenForDamage) {
  constexpr size_t kWorkerCount = 2;
  RecoveryFixture fixture(GetParam());
  const std::vector directories{kRootInode, fixture.resolve_path(make_directory_on(fixture, "", 2))};
  ASSERT_OK(fixture.back_up());
  fixture.erase_replicas(kSecondShard);
  fixture.cluster.get_simulator().set_network_delay(100us, 20ms);
  TestClient load(fixture.cluster);
  for (size_t worker = 0; worker < kWorkerCount; ++worker) {
    load.spawn(
        [=](FileSystem& files) { return create_and_move_files(files, directories, std::to_string(worker), false); });
  }
  ASSERT_OK(fixture.restore());
  EXPECT_THAT(fixture.output, Not(HasSubstr("Repairing")));
  EXPECT_EQ(load.get_client().scope->get_task_count(), kWorkerCount);
}

// Moves, links and creates at random.
void change_tree_at_random(RecoveryFixture& fixture, size_t count) {
  std::mt19937_64& random = fixture.cluster.get_simulator().get_random();
  const auto choose_path = [&](bool is_directory) {
    std::vector<std::string> paths;
    for (const auto& [path, contents] : fixture.expected) {
      if ((contents == kDirectory) == is_directory) paths.push_back(path);
    }
    return paths[random() % paths.size()];
  };
  for (; count > 0; --count) {
    const std::string parent = random() % 4 == 0 ? "" : choose_path(true);
    std::string name = fmt::format("n{}", random() % 1'000'000);
    while (fixture.expected.contains(fmt::format("{}/{}", parent, name))) name += 'x';
    const std::string path = fmt::format("{}/{}", parent, name);
    const uint64_t action = random() % 6;
    const std::string source = choose_path(action == 0 || action == 1);
    if (action <= 2 && !(parent + "/").starts_with(source + "/")) fixture.rename_path(source, path);
    if (action == 3) fixture.make_directory(path);
    if (action == 4) fixture.write_file(path, 100);
    if (action != 5) continue;
    const InodeId inode = fixture.resolve_path(source);
    const InodeId directory = fixture.resolve_path(parent);
    ASSERT_TRUE(fixture.writer.run([&](FileSystem& files) { return files.link(inode, directory, name); }).is_ok());
    fixture.expected[path] = fixture.expected.at(source);
  }
}

TEST_P(SeededRecoveryTest, RestoringOneShardLeavesATreeWithEveryFileThatStillHasAnInode) {
  RecoveryFixture fixture(GetParam());
  const ShardId lost_shard = GetParam() % 3;
  fixture.write_directories("/d", 3);
  change_tree_at_random(fixture, 60);
  std::set<std::string> surviving_contents;
  for (const auto& [path, contents] : fixture.expected) surviving_contents.insert(contents);
  ASSERT_OK(fixture.back_up());
  change_tree_at_random(fixture, 150);
  for (const auto& [path, contents] : fixture.expected) {
    if (get_owner_shard(fixture.resolve_path(path)) != lost_shard) surviving_contents.insert(contents);
  }
  fixture.erase_replicas(get_raft_group_of_shard(lost_shard));

  ASSERT_OK(fixture.restore());
  EXPECT_THAT(fixture.output, HasSubstr("Repairing"));
  fixture.expected = fixture.read_tree();
  std::set<std::string> restored_contents;
  for (const auto& [path, contents] : fixture.expected) restored_contents.insert(contents);
  EXPECT_TRUE(restored_contents == surviving_contents)
      << restored_contents.size() << " of " << surviving_contents.size();
  change_tree_at_random(fixture, 30);
  expect_clean_cluster(fixture);
}

TEST_P(SeededRecoveryTest, AnInterruptedRestoreOfEverythingCanBeRunAgain) {
  RecoveryFixture fixture(GetParam());
  fixture.write_directories("/d", 3);
  ASSERT_OK(fixture.back_up());
  fixture.erase_stores(fixture.list_running_servers(), "");
  fixture.cluster.get_simulator().set_network_delay(100us, 3ms);
  restore_with_interruptions(fixture);
  expect_clean_cluster(fixture);
}

INSTANTIATE_TEST_SUITE_P(MetadataRecovery, SeededRecoveryTest, testing::Range<uint64_t>(1, 7));

TEST(MetadataRecoveryTest, ACycleOfOldAndNewEntriesIsMovedToLostAndFound) {
  RecoveryFixture fixture;
  const std::string outer = make_directory_on(fixture, "", 1);
  const std::string inner = make_directory_on(fixture, outer, 2);
  const std::string other = make_directory_on(fixture, "", 1);
  fixture.write_file(inner + "/file", 100);
  const std::string contents = fixture.expected.at(inner + "/file");
  ASSERT_OK(fixture.back_up());
  // Shard 2 will have `inner` contain `outer`, and the restored shard 1 the reverse.
  fixture.rename_path(inner, other + "/inner");
  fixture.rename_path(outer, other + "/inner/outer");
  fixture.erase_replicas(kSecondShard);

  ASSERT_OK(fixture.restore());
  EXPECT_THAT(fixture.read_tree(),
              testing::Contains(testing::Pair(testing::MatchesRegex("/lost.found/inode-[0-9]+/file"), contents)));
}

TEST(MetadataRecoveryTest, AnOldGroupTableFindsThePiecesThatHaveMoved) {
  RecoveryFixture fixture;
  fixture.write_directories("/before", 6);
  ASSERT_OK(fixture.back_up());
  const size_t old_group_count =
      fixture.cluster.get_administrator().cluster->get_map().get_groups().get_records().size();
  for (int count = 0; count < 8; ++count) fixture.cluster.add_server();
  // Four of the drives that the backup lists are gone, which is more than any stripe tolerates.
  for (const ServerId id : {8, 9, 10, 11}) {
    fixture.cluster.wipe_server(id);
    ASSERT_TRUE(fixture.cluster.wait_for_server_state(id, proto::OUT));
    ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  }
  fixture.run_for(30s);
  fixture.write_directories("/after", 24);
  const ClusterMap& map = fixture.cluster.get_administrator().cluster->get_map();
  const size_t group_count = map.get_groups().get_records().size();
  const uint64_t epoch = map.get_epoch();
  ASSERT_GT(group_count, old_group_count);
  fixture.erase_stores(fixture.list_running_servers(), "0-");

  ASSERT_OK(fixture.restore());
  EXPECT_THAT(fixture.output, Not(HasSubstr(" 0 groups that are new")));
  fixture.run_for(5s);
  EXPECT_TREE(fixture.expected);
  // A group that reused an id would begin at version 1.
  for (GroupId id = 1; id <= group_count; ++id) {
    const proto::GroupRecord& group = *map.get_groups().find(id);
    ASSERT_GT(std::min(group.epoch(), group.version()), epoch) << "group " << id;
  }
  expect_clean_cluster(fixture);
  for (const ServerId id : {0, 12}) fixture.cluster.wipe_server(id);
  EXPECT_TREE(fixture.expected);
}

TEST(MetadataRecoveryTest, FsckKeepsThePiecesOfServersThatMissedTheRestore) {
  RecoveryFixture fixture;
  ASSERT_OK(fixture.back_up());
  std::vector<ServerId> new_servers(6);
  for (ServerId& id : new_servers) id = fixture.cluster.add_server();
  fixture.write_directories("/d", 6);
  fixture.run_for(1min);
  fixture.write_directories("/e", 6);
  for (const ServerId id : new_servers) fixture.cluster.crash_server(id);
  fixture.erase_stores(fixture.list_running_servers(), "0-");
  ASSERT_OK(fixture.restore());
  fixture.run_for(30s);
  ASSERT_THAT(fixture.read_tree(), testing::Contains(testing::Pair(testing::_, kUnreadable)));
  EXPECT_TRUE(fixture.run_fsck().is_garbage_collection_off());

  fixture.start_servers(new_servers);
  fixture.run_for(30s);
  fixture.run_fsck();
  fixture.run_for(2min);
  EXPECT_TREE(fixture.expected);
  EXPECT_TRUE(fixture.run_fsck().is_clean());
}

TEST_P(SeededRecoveryTest, TheManagerRestoresAGroupThatOnlyServersThatMissedTheRestoreKnow) {
  RecoveryFixture fixture(GetParam());
  ASSERT_OK(fixture.back_up());
  const ClusterMap& map = fixture.writer.get_client().cluster->get_map();
  const GroupId last_known_id = map.get_groups().get_records().rbegin()->first;
  for (int count = 0; count < 3; ++count) fixture.cluster.add_server();
  fixture.run_for(1min);
  proto::Stripe stripe;
  while (stripe.group_id() <= last_known_id) {
    ASSERT_LT(fixture.expected.size(), 200);
    const InodeId inode = fixture.write_file(fmt::format("/{}", fixture.expected.size()), 100);
    stripe = fixture.writer.run([&](FileSystem& files) { return files.list_extents(inode); })->front().stripe();
  }
  const StripeLayout layout = *parse_layout(stripe.layout());
  std::vector<ServerId> holders;
  for (uint32_t index = 0; index < layout.get_piece_count(); ++index) {
    const DriveId drive = map.get_groups().find(stripe.group_id())->drive_ids(layout.get_slot(stripe.id(), index));
    holders.push_back(map.find_server_of_drive(drive)->id());
  }
  for (const ServerId id : holders) fixture.cluster.crash_server(id);
  fixture.erase_stores(fixture.list_running_servers(), "0-");
  ASSERT_OK(fixture.restore());

  fixture.run_for(30s);
  ASSERT_TRUE(map.get_groups().find(stripe.group_id())->is_retired());
  fixture.start_servers(holders);
  fixture.run_for(1min);
  EXPECT_TREE(fixture.expected);
  EXPECT_TRUE(fixture.run_fsck().is_clean());
}

TEST(MetadataRecoveryTest, FilesThatAreUnlinkedSoonAfterARecoveryArePurgedAtOnce) {
  constexpr int kFileCount = 60;
  RecoveryFixture fixture;
  for (int index = 0; index < kFileCount; ++index) fixture.write_file(fmt::format("/{}", index), 1);
  ASSERT_OK(fixture.back_up());
  fixture.erase_replicas(get_raft_group_of_shard(0));
  ASSERT_OK(fixture.restore());
  fixture.run_for(10s);
  // This spans two updates of the placeholder session's record.
  for (int index = 0; index < kFileCount; ++index) {
    fixture.remove_file(fmt::format("/{}", index));
    fixture.run_for(200ms);
  }
  fixture.run_for(5s);
  EXPECT_EQ(fixture.run_fsck().stripe_count, 0);
}

TEST(MetadataRecoveryTest, RestoringEverythingGivesTheOldTreeAndCollectsGarbageOnlyAfterFsck) {
  RecoveryFixture fixture;
  fixture.write_directories("/d", 3);
  fixture.write_file("/deleted", 300 * kKiB);
  const InodeId overwritten = fixture.write_file("/overwritten", 300 * kKiB);
  ASSERT_OK(fixture.back_up());
  Tree saved = fixture.expected;
  fixture.remove_file("/deleted");
  const FileHandle handle = fixture.writer.open(overwritten, kWritable);
  ASSERT_TRUE(fixture.writer.write(handle, 0, make_test_string(300 * kKiB, 99)).is_ok());
  ASSERT_OK(fixture.writer.close(handle));
  const InodeId last_inode = fixture.write_file("/later", 8 * kMiB);
  const StripeId last_stripe = get_first_stripe(fixture, last_inode);
  fixture.run_for(10s);
  const uint64_t used_bytes = fixture.get_status().used_raw_bytes();
  fixture.erase_stores(fixture.list_running_servers(), "");

  SimulatedClient& administrator = fixture.cluster.get_administrator();
  const Status initialization = fixture.cluster.run(administrator, [&] {
    return initialize_cluster(*administrator.cluster, fixture.make_options(true).servers, {}, 1min);
  });
  EXPECT_THAT(initialization.get_message(), HasSubstr("dcfs metadata restore"));
  EXPECT_THAT(fixture.recover_quorum().get_message(), HasSubstr("dcfs metadata restore"));
  ASSERT_OK(fixture.restore());
  saved["/deleted"] = saved["/overwritten"] = kUnreadable;
  fixture.expected = saved;
  EXPECT_TREE(saved);
  const InodeId new_inode = fixture.write_file("/new", 100);
  EXPECT_GT(new_inode, last_inode);
  EXPECT_GT(get_first_stripe(fixture, new_inode), last_stripe + 16384);
  fixture.remove_file("/d0/716800");
  fixture.run_for(2min);
  EXPECT_GE(fixture.get_status().used_raw_bytes(), used_bytes);

  std::vector<std::string> paths;
  for (const AffectedFile& file : fixture.run_fsck().affected_files) paths.push_back(file.path);
  EXPECT_THAT(paths, ElementsAre("/deleted", "/overwritten"));
  EXPECT_TRUE(fixture.get_status().is_garbage_collection_off());
  for (const std::string& path : paths) fixture.remove_file(path);
  fixture.run_for(5s);
  EXPECT_TRUE(fixture.run_fsck().is_clean());
  fixture.run_for(1min);
  EXPECT_LT(fixture.get_status().used_raw_bytes(), used_bytes - 10 * kMiB);
  EXPECT_TREE(fixture.expected);
}

TEST(MetadataRecoveryTest, ASecondRestoreOfOneBackupReusesNoIdOfTheFirst) {
  RecoveryFixture fixture;
  ASSERT_OK(fixture.back_up());
  std::pair<InodeId, StripeId> previous_ids;
  for (int round = 0; round < 3; ++round) {
    // The file is deleted, so neither a drive nor a store shows its ids.
    const InodeId inode = fixture.write_file("/file", 100);
    const StripeId stripe = get_first_stripe(fixture, inode);
    EXPECT_GT(inode, previous_ids.first);
    EXPECT_GT(stripe, previous_ids.second + 16384 * round);
    previous_ids = {inode, stripe};
    fixture.remove_file("/file");
    fixture.run_for(40s);
    fixture.erase_stores(fixture.list_running_servers(), "");
    ASSERT_OK(fixture.restore());
    fixture.run_for(5s);
    EXPECT_FALSE(fixture.run_fsck().is_garbage_collection_off());
  }
}

TEST(MetadataRecoveryTest, AClientThatStaysConnectedSeesTheRestoredStateAndLosesItsUnsyncedWrites) {
  RecoveryFixture fixture;
  const InodeId inode = fixture.write_file("/file", 8 * kKiB);
  ASSERT_OK(fixture.back_up());
  TestClient& client = fixture.writer;
  const FileHandle reader = client.open(inode, kReadOnly);
  const FileHandle appender = client.open(inode, kAppending);
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(client.write(appender, 0, make_test_string(4 * kKiB, count)).is_ok());
    ASSERT_OK(client.sync(appender));
  }
  EXPECT_EQ(client.read(reader, 0, kMiB).size(), 20 * kKiB);
  const CreatedFile later = client.create("later");
  ASSERT_TRUE(client.lookup("later").is_ok());
  ASSERT_TRUE(client.write(appender, 0, "unsynced").is_ok());
  fixture.erase_stores(fixture.list_running_servers(), "");

  ASSERT_OK(fixture.restore());
  EXPECT_FALSE(client.sync(appender).is_ok());
  EXPECT_EQ(client.lookup("later").get_code(), ErrorCode::kNotFound);
  EXPECT_EQ(client.get_attributes(inode).size(), 8 * kKiB);
  EXPECT_EQ(client.run([&](FileSystem& files) { return files.read(reader, 0, kMiB); }).get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(client.read(client.open(inode, kReadOnly), 0, kMiB) == fixture.expected.at("/file"));
  EXPECT_FALSE(client.write(later.handle, 0, "data").is_ok() && client.sync(later.handle).is_ok());
  const FileHandle reopened = client.open(inode, kAppending);
  EXPECT_EQ(*client.write(reopened, 0, "end"), 8 * kKiB);
  ASSERT_OK(client.close(reopened));
  fixture.expected["/file"] += "end";
  EXPECT_TREE(fixture.expected);
}

TEST(MetadataRecoveryTest, TheMapOfRunningServersReplacesAManagerWithoutABackup) {
  RecoveryFixture fixture;
  fixture.write_directories("/d", 3);
  fixture.erase_replicas(kManagerRaftGroup);
  ASSERT_OK(fixture.recover_quorum());
  EXPECT_THAT(fixture.output, HasSubstr("from the map that the running servers have"));
  expect_clean_cluster(fixture);
  EXPECT_EQ(fixture.cluster.get_administrator().cluster->get_map().get_settings().grace_period, 10s);
}

TEST(MetadataRecoveryTest, DeletionsFromAnEarlierGenerationAreRefused) {
  RecoveryFixture fixture;
  const InodeId inode = fixture.write_file("/file", 100);
  proto::DeleteStripes::Request request;
  *request.add_stripes() =
      fixture.writer.run([&](FileSystem& files) { return files.list_extents(inode); })->front().stripe();
  request.set_term(kTermsPerGeneration - 1);
  ASSERT_OK(fixture.back_up());
  fixture.erase_replicas(get_raft_group_of_shard(0));
  ASSERT_OK(fixture.restore());
  expect_clean_cluster(fixture);

  SimulatedClient& old_leader = fixture.cluster.get_administrator();
  for (const ServerId id : fixture.list_running_servers()) {
    const Address& address = fixture.cluster.get_server(id).record.data_address();
    const auto response = fixture.cluster.run(
        old_leader, [&] { return old_leader.endpoint->call<proto::DeleteStripes>(address, request); });
    EXPECT_EQ(response.get_code(), ErrorCode::kStaleVersion);
  }
  EXPECT_TREE(fixture.expected);
}

TEST(MetadataRecoveryTest, AnAbandonedBackupPausesAShardForOneSecondAndCannotBeConfirmed) {
  RecoveryFixture fixture;
  const RaftGroupId raft_group = get_raft_group_of_shard(0);
  const Address leader = fixture.cluster.get_server(fixture.cluster.find_leader(raft_group)).record.address();
  SimulatedClient& client = fixture.cluster.get_administrator();
  const auto source = fixture.cluster.run(client, [&] {
    return recovery::open_export(*client.endpoint, {leader}, raft_group, proto::OpenStateExport::LEADER);
  });
  const TimePoint start_time = fixture.cluster.get_simulator().get_time();
  fixture.write_file("/file", 100);
  EXPECT_THAT((fixture.cluster.get_simulator().get_time() - start_time) / 1ms,
              testing::AllOf(testing::Gt(900), testing::Lt(1200)));

  proto::ConfirmStateExport::Request request;
  request.set_raft_group_id(raft_group);
  request.set_export_id(source->id);
  const auto confirm = [&] { return client.endpoint->call<proto::ConfirmStateExport>(leader, request); };
  EXPECT_EQ(fixture.cluster.run(client, confirm).get_code(), ErrorCode::kStaleVersion);
  fixture.run_for(2min);
  EXPECT_EQ(fixture.cluster.run(client, confirm).get_code(), ErrorCode::kNotFound);
}

TEST(MetadataRecoveryTest, ServersThatAreStillOpeningTheirReplicasAreNotTakenForLost) {
  RecoveryFixture fixture;
  ASSERT_OK(fixture.back_up());
  const std::vector<ServerId> voters = fixture.list_voters(kSecondShard);
  for (const ServerId id : voters) {
    fixture.cluster.crash_server(id);
    SimulatedServer& server = fixture.cluster.get_server(id);
    server.process->run_function([&] {
      server.transport = server.process->create_transport(Role::kServer);
      server.control_endpoint = std::make_unique<RpcEndpoint>(*server.transport);
      EXPECT_TRUE(server.control_endpoint->listen(server.record.address()).is_ok());
    });
  }
  EXPECT_THAT(fixture.restore().get_message(), HasSubstr("is still starting"));
}

TEST(MetadataRecoveryTest, GroupsWithAQuorumAreRefused) {
  RecoveryFixture fixture;
  ASSERT_OK(fixture.back_up());
  fixture.write_directories("/d", 3);
  EXPECT_EQ(fixture.restore().get_code(), ErrorCode::kAlreadyExists);
  const std::vector<ServerId> voters = fixture.list_voters(kSecondShard);
  for (const ServerId id : {voters[0], voters[1]}) fixture.cluster.crash_server(id);
  EXPECT_EQ(fixture.recover_quorum().get_code(), ErrorCode::kAlreadyExists);
  EXPECT_FALSE(fixture.get_status().is_garbage_collection_off());
  EXPECT_TREE(fixture.expected);
}

TEST(MetadataRecoveryTest, AGroupThatOnlyTheAdministratorCannotReachIsRefused) {
  RecoveryFixture fixture;
  ASSERT_OK(fixture.back_up());
  fixture.write_directories("/d", 3);
  for (RaftGroupId raft_group = 0; raft_group < RecoveryFixture::kGroupCount; ++raft_group) {
    const std::vector<ServerId> voters = fixture.list_voters(raft_group);
    SimulatedClient& client = fixture.cluster.add_unconnected_client(Role::kAdministrator);
    for (const ServerId id : voters) {
      fixture.cluster.get_simulator().set_link_blocked(client.host, fixture.cluster.get_server(id).host, true);
    }
    const Status status = fixture.cluster.run(
        client, [&] { return recovery::recover_metadata(*client.cluster, fixture.make_options(true)); });
    EXPECT_THAT(status.get_message(), HasSubstr("cannot be reached from here"));
  }
  EXPECT_TREE(fixture.expected);
}

TEST(MetadataRecoveryTest, ReplicasThatReturnDuringARestoreCancelIt) {
  RecoveryFixture fixture;
  ASSERT_OK(fixture.back_up());
  fixture.write_directories("/d", 3);
  const std::vector<ServerId> voters = fixture.list_voters(kSecondShard);
  for (const ServerId id : voters) fixture.cluster.get_server(id).process->pause();
  recovery::RecoveryOptions options = fixture.make_options(true);
  options.report = [&](const std::string&) {
    for (const ServerId id : voters) fixture.cluster.get_server(id).process->resume();
  };
  EXPECT_THAT(fixture.run_recovery(options).get_message(), HasSubstr("have returned"));
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  EXPECT_TREE(fixture.expected);
}

}  // namespace
}  // namespace dcfs
