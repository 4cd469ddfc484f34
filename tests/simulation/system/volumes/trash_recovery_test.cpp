// The trash in recoveries, with wrong clocks, and while its volume is deleted.
#include <gmock/gmock.h>

#include "admin/recovery/repair/namespace_audit.h"
#include "admin/upgrade/upgrade.h"
#include "simulation/system/support/trash_fixture.h"

namespace dcfs {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kRetention = 100s;

// The parameter is the cluster's feature level.
class TrashRecoveryTest : public testing::TestWithParam<uint32_t>, public TrashFixture {
 protected:
  TrashRecoveryTest() : TrashFixture(make_level_options()) { set_retention(kRetention); }

  static SimulatedClusterOptions make_level_options() {
    SimulatedClusterOptions options = make_cluster_options(1);
    options.settings[std::string(kFeatureLevelKey)] = std::to_string(GetParam());
    return options;
  }

  // Returns the path of a new directory on `shard` that has one file.
  std::string make_tree(const std::string& parent, ShardId shard) {
    std::string path = make_directory_on(parent, shard);
    write_file(path + "/file", 1000);
    return path;
  }

  void restore_shard(ShardId shard) {
    erase_replicas(get_raft_group_of_shard(shard));
    ASSERT_EQ(restore().get_message(), "");
    run_for(5s);
  }

  void restore_entry(const std::string& id, const std::string& path) {
    EXPECT_EQ(call_trash(&TrashClient::restore_entry, volume, id, path).get_message(), "");
  }

  void expect_tree() { EXPECT_THAT(list_differences(read_tree(), expected), IsEmpty()) << output; }

  SimulatedProcess& find_root_leader() {
    return *cluster.get_server(cluster.find_leader(get_raft_group_of_shard(kRootShard))).process;
  }
};

TEST_P(TrashRecoveryTest, ATreeThatHasLeftTheTrashSinceTheBackupIsNotPurged) {
  const std::string on_lost_shard = make_tree("/team", 0);
  const std::string on_other_shard = make_tree("/team", 1);
  const std::string lost_id = add_path(on_lost_shard);
  const std::string other_id = add_path(on_other_shard);
  run_for(kRetention - 20s);
  ASSERT_TRUE(back_up().is_ok());
  restore_entry(lost_id, on_lost_shard);
  restore_entry(other_id, on_other_shard);
  write_file(on_other_shard + "/newer", 1000);
  run_for(kRetention);

  ASSERT_NO_FATAL_FAILURE(restore_shard(0));
  EXPECT_THAT(output, HasSubstr(fmt::format("team {} {:?}", lost_id, on_lost_shard)));
  run_fsck();
  run_for(kRetention / 2);
  ASSERT_EQ(list_entries().size(), 1);
  restore_entry(lost_id, on_lost_shard);
  expect_tree();
}

TEST_P(TrashRecoveryTest, ATreeWhoseFormerNameIsTakenGoesToLostAndFound) {
  const std::string tree = make_tree("/team", 1);
  const InodeId inode = resolve_path(tree);
  const std::string id = add_path(tree);
  make_directory("/team/taken");
  ASSERT_TRUE(back_up().is_ok());
  rename_path("/team/taken", "/team/renamed");
  restore_entry(id, "/team/taken");
  ASSERT_NO_FATAL_FAILURE(restore_shard(0));
  EXPECT_THAT(list_entries(), IsEmpty());
  EXPECT_EQ(read_tree()["/team/lost+found/" + recovery::make_lost_name(inode) + "/file"], expected[tree + "/file"]);
}

TEST_P(TrashRecoveryTest, ARecoveryStopsThePurgeOfATreeThatItRollsBack) {
  const std::string run = make_tree("/team", 1);
  const std::string models = make_directory_on("/team", 1);
  ASSERT_TRUE(back_up().is_ok());
  ASSERT_TRUE(rename_entry(resolve_path(run), "file", resolve_path(models), "file").is_ok());
  const std::string id = add_path(run);
  erase_replicas(get_raft_group_of_shard(1));
  ASSERT_TRUE(call_trash(&TrashClient::start_purge, volume, id).is_ok());
  ASSERT_EQ(restore().get_message(), "");
  EXPECT_THAT(output, HasSubstr("whose purge was stopped"));
  run_for(30s);
  EXPECT_THAT(
      call_trash(&TrashClient::wait_for_purges, volume, std::set{id}, TimePoint::max()).get_status().get_message(),
      HasSubstr("a recovery has stopped the purge"));
  EXPECT_TRUE(list_entries().at(0).is_partial());
  restore_entry(id, run);
  expect_tree();
}

TEST_P(TrashRecoveryTest, AnEntryWhosePurgeARecoveryRollsBackIsListedAsPartial) {
  const std::string tree = make_directory_on("/team", 1);
  create_files(resolve_path(tree), 1000);
  const std::string intact_tree = make_tree("/team", 1);
  proto::SetAttributes::Request changes;
  changes.set_inode_id(resolve_path(intact_tree));
  changes.set_modification_time_ns(std::numeric_limits<int64_t>::max() / 2);
  ASSERT_TRUE(writer.run([&](FileSystem& files) { return files.set_attributes(changes); }).is_ok());
  add_path(intact_tree);
  const std::string id = add_path(tree);
  ASSERT_TRUE(back_up().is_ok());
  const std::vector<ServerId> voters = list_voters(get_raft_group_of_shard(kRootShard));
  run_for(5s);
  ASSERT_TRUE(call_trash(&TrashClient::start_purge, volume, id).is_ok());
  run_for(20ms);
  erase_stores(voters, fmt::format("{}-", get_raft_group_of_shard(kRootShard)));
  ASSERT_EQ(restore().get_message(), "");
  const std::vector<TrashClient::Entry> entries = list_entries();
  ASSERT_EQ(entries.size(), 2) << output;
  EXPECT_FALSE(entries[0].is_partial());
  EXPECT_TRUE(entries[1].is_partial());
  EXPECT_EQ(entries[1].record().path(), tree);
}

TEST_P(TrashRecoveryTest, AnEntryThatWasPurgedSinceTheBackupIsListedAsPartial) {
  const std::string tree = make_directory_on("/team", 1);
  make_tree(tree, 2);
  write_file("/team/file", 1000);
  const std::string intact_tree = make_tree("/team", 1);
  const std::vector<std::string> purged_ids{add_path(tree), add_path("/team/file")};
  add_path(intact_tree);
  ASSERT_TRUE(back_up().is_ok());
  for (const std::string& id : purged_ids) ASSERT_THAT(purge_entry(id), IsEmpty());
  run_for(10s);
  erase_stores(list_running_servers(), "");
  ASSERT_EQ(restore().get_message(), "");
  const std::vector<TrashClient::Entry> entries = list_entries();
  ASSERT_EQ(entries.size(), 3) << output;
  for (const TrashClient::Entry& entry : entries)
    EXPECT_EQ(entry.is_partial(), entry.record().path() != intact_tree) << entry.record().path();
}

TEST_P(TrashRecoveryTest, ARecoveryOutlastsAFailoverWhileItChecksTheTrash) {
  const std::string id = add_path(make_tree("/team", 1));
  ASSERT_TRUE(back_up().is_ok());
  ASSERT_THAT(purge_entry(id), IsEmpty());
  run_for(10s);
  erase_stores(list_running_servers(), "");
  SimulatedClient& command = cluster.add_unconnected_client(Role::kAdministrator);
  std::optional<Status> status;
  command.process->run_function([&] {
    command.scope->spawn(
        [&]() -> Task<> { status = co_await recovery::recover_metadata(*command.cluster, make_options(true)); });
  });
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return output.find("The drives of") != output.npos; }, 1min));
  // The recovery stores its floors first. The check then waits for the drives.
  const auto has_generation = [&] {
    const auto* record = command.cluster->get_map().get_raft_groups().find(get_raft_group_of_shard(kRootShard));
    return record != nullptr && record->generation().first_term() != 0;
  };
  ASSERT_TRUE(cluster.get_simulator().run_until(has_generation, 1min));
  cluster.set_drives_reachable(command, false);
  run_for(3s);
  ASSERT_FALSE(status) << output;
  cluster.crash_server(cluster.find_leader(get_raft_group_of_shard(kRootShard)));
  cluster.set_drives_reachable(command, true);
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return status.has_value(); }, 2min));
  ASSERT_EQ(status->get_message(), "");
  EXPECT_TRUE(list_entries().at(0).is_partial());
}

TEST_P(TrashRecoveryTest, ARepeatedPurgeSucceedsUnlessTheEntryWasRestored) {
  const std::string tree = make_tree("/team", 1);
  const std::string id = add_path(tree);
  const TrashClient::Entry restored = list_entries().at(0);
  restore_entry(id, tree);
  EXPECT_EQ(call_trash(&TrashClient::ensure_purge, volume, restored).get_code(), ErrorCode::kNotFound);
  add_path(tree);
  const TrashClient::Entry purged = list_entries().at(0);
  ASSERT_THAT(purge_entry(purged.id()), IsEmpty());
  EXPECT_EQ(call_trash(&TrashClient::ensure_purge, volume, purged).get_message(), "");
}

TEST_P(TrashRecoveryTest, AnEntryExpiresOnlyAfterFsckAndAWholeRetentionSinceTheRecovery) {
  const std::string tree = make_tree("/team", 1);
  ASSERT_TRUE(back_up().is_ok());
  add_path(tree);
  run_for(kRetention / 2);
  ASSERT_NO_FATAL_FAILURE(restore_shard(1));
  ASSERT_EQ(list_entries().size(), 1) << output;
  run_fsck();
  cluster.crash_server(cluster.find_leader(get_raft_group_of_shard(kRootShard)));
  run_for(kRetention - 30s);
  EXPECT_EQ(list_entries().size(), 1);
  run_for(45s);
  EXPECT_THAT(list_entries(), IsEmpty());

  const std::string id = add_path(make_tree("/team", 2));
  ASSERT_TRUE(back_up().is_ok());
  erase_stores(list_running_servers(), "");
  ASSERT_EQ(restore().get_message(), "");
  run_for(2 * kRetention);
  EXPECT_EQ(list_entries().size(), 1);
  EXPECT_THAT(purge_entry(id), IsEmpty());
}

TEST_P(TrashRecoveryTest, FsckRepairsAnEntryWithoutARecordAndAnInodeWithoutAName) {
  const std::string hidden = make_tree("/team", 1);
  const std::string unnamed = make_tree("/team", 2);
  const InodeId hidden_inode = resolve_path(hidden);
  const InodeId unnamed_inode = resolve_path(unnamed);
  proto::EntryRecord entry;
  entry.set_inode_id(hidden_inode);
  entry.set_file_type(S_IFDIR);
  proto::RepairNamespace::Request request;
  *request.add_steps() =
      recovery::make_entry_step(kTrashInode, make_trash_name(volume, add_path(hidden)), hidden_inode, entry);
  *request.add_steps() = recovery::make_entry_step(volume, unnamed.substr(6), unnamed_inode, std::nullopt);
  ASSERT_TRUE(administer(call_shard_leader<proto::RepairNamespace>, kRootShard, request, Duration(10s)).is_ok());
  ASSERT_THAT(list_entries(), IsEmpty());
  EXPECT_EQ(administer(delete_volume, "team").get_code(), ErrorCode::kBusy);

  EXPECT_TRUE(run_fsck().is_clean());
  Tree tree = read_tree();
  EXPECT_EQ(tree["/team/lost+found/" + recovery::make_lost_name(hidden_inode) + "/file"], expected[hidden + "/file"]);
  EXPECT_EQ(tree["/team/lost+found/" + recovery::make_lost_name(unnamed_inode) + "/file"], expected[unnamed + "/file"]);
}

TEST_P(TrashRecoveryTest, TheFilesOfALostVolumeCountAsOutsideVolumes) {
  const std::string outside = make_directory_on("", 2);
  ASSERT_TRUE(back_up().is_ok());
  add_volume("lost");
  const std::string former_path = make_tree("/lost", 1);
  const InodeId tree = resolve_path(former_path);
  ASSERT_NO_FATAL_FAILURE(restore_shard(0));
  const std::string path = "/lost+found/" + recovery::make_lost_name(tree) + "/file";

  std::string id = add_path(path);
  ASSERT_EQ(call_trash(&TrashClient::list_entries, 0)->size(), 1);
  EXPECT_EQ(call_trash(&TrashClient::restore_entry, 0, id, "/team/file").to_errno(), EXDEV);
  ASSERT_EQ(call_trash(&TrashClient::restore_entry, 0, id, path).get_message(), "");
  EXPECT_EQ(rename_entry(tree, "file", volume, "file").to_errno(), EXDEV);
  ASSERT_EQ(rename_entry(tree, "file", resolve_path(outside), "file").get_message(), "");
  EXPECT_EQ(read_tree()[outside + "/file"], expected[former_path + "/file"]);

  ASSERT_TRUE(create_inode(tree, "file").is_ok());
  id = add_path(path);
  ASSERT_TRUE(call_trash(&TrashClient::start_purge, 0, id).is_ok());
  run_for(2s);
  EXPECT_THAT(*call_trash(&TrashClient::list_entries, 0), IsEmpty());
}

TEST_P(TrashRecoveryTest, NoWallClockShortensTheRetention) {
  find_root_leader().step_wall_clock(-30 * 24h);
  add_path(make_tree("/team", 1));
  find_root_leader().step_wall_clock(30 * 24h);
  run_for(10s);
  EXPECT_EQ(list_entries().size(), 1);
  for (const ServerId id : list_running_servers()) cluster.get_server(id).process->step_wall_clock(30 * 24h);
  cluster.crash_server(cluster.find_leader(get_raft_group_of_shard(kRootShard)));
  run_for(kRetention - 15s);
  EXPECT_EQ(list_entries().size(), 1);
  run_for(30s);
  EXPECT_THAT(list_entries(), IsEmpty());
}

TEST_P(TrashRecoveryTest, TheRetentionContinuesUnderNewLeadersOnceTheUpgradeIsFinalized) {
  add_path(make_tree("/team", 1));
  ASSERT_TRUE(administer(finalize_upgrade, std::optional<uint32_t>()).is_ok());
  for (int count = 0; count < 4; ++count) {
    run_for(20s);
    ASSERT_EQ(list_entries().size(), 1);
    const ServerId leader = cluster.find_leader(get_raft_group_of_shard(kRootShard));
    cluster.crash_server(leader);
    cluster.start_server(leader);
  }
  run_for(35s);
  EXPECT_THAT(list_entries(), IsEmpty());
}

TEST_P(TrashRecoveryTest, AVolumeIsNotDeletedIfItsLastFileGoesToTheTrashMeanwhile) {
  write_file("/team/file", 1000);
  // The deletion waits for this client's lease on the root.
  TestClient holder(cluster);
  ASSERT_EQ(holder.lookup("absent").get_code(), ErrorCode::kNotFound);
  holder.get_client().process->pause();
  std::optional<Status> deletion;
  SimulatedClient& administrator = cluster.add_rpc_client(Role::kAdministrator);
  administrator.process->run_function([&] {
    administrator.scope->spawn([&]() -> Task<> { deletion = co_await delete_volume(*administrator.cluster, "team"); });
  });
  run_for(200ms);
  const std::string id = add_path("/team/file");
  ASSERT_FALSE(deletion);
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return deletion.has_value(); }, 1min));
  holder.get_client().process->resume();
  EXPECT_EQ(deletion->get_code(), ErrorCode::kBusy);
  restore_entry(id, "/team/file");
  expect_tree();
}

INSTANTIATE_TEST_SUITE_P(Levels, TrashRecoveryTest, testing::Values(4, 5), testing::PrintToStringParamName());

}  // namespace
}  // namespace dcfs
