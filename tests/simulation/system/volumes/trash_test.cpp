#include "simulation/system/support/trash_fixture.h"

namespace dcfs {
namespace {

class TrashTest : public testing::Test, public TrashFixture {};

TEST_F(TrashTest, AnEntryIsRestorableAfterARecoveryAndUntilItExpires) {
  proto::VolumeSettings settings;
  settings.set_trash_retention_ms(1h / 1ms);
  ASSERT_TRUE(administer(change_volume, "team", settings).is_ok());
  const std::string inside = make_directory_on("/team", 1);
  const std::string outside = make_directory_on("", 2);
  for (const std::string& path : {inside, outside}) write_file(path + "/file", 200'000);
  const std::string inside_id = add_path(inside + "/");
  const std::string outside_id = add_path(outside);
  EXPECT_FALSE(read_tree().contains(inside));
  ASSERT_TRUE(back_up().is_ok());
  erase_stores(list_running_servers(), "");
  ASSERT_EQ(restore().get_message(), "");

  ASSERT_EQ(list_entries().size(), 1);
  EXPECT_EQ(list_entries()[0].record().path(), inside);
  EXPECT_EQ(call_trash(&TrashClient::restore_entry, volume, inside_id, "/other").to_errno(), EXDEV);
  EXPECT_EQ(call_trash(&TrashClient::restore_entry, volume, inside_id, "/team").to_errno(), EEXIST);
  EXPECT_TRUE(call_trash(&TrashClient::restore_entry, volume, inside_id, inside).is_ok());
  EXPECT_TRUE(call_trash(&TrashClient::restore_entry, 0, outside_id, outside).is_ok());
  EXPECT_EQ(call_trash(&TrashClient::start_purge, volume, inside_id).get_code(), ErrorCode::kNotFound);
  expect_whole_cluster();

  add_path(inside + "/file");
  settings.set_trash_retention_ms(10s / 1ms);
  ASSERT_TRUE(administer(change_volume, "team", settings).is_ok());
  run_for(9s);
  EXPECT_EQ(get_usage(volume).first, 200'000);
  run_for(3s);
  EXPECT_TRUE(list_entries().empty());
  EXPECT_EQ(get_usage(volume).first, 0);
}

TEST_F(TrashTest, APurgeOutlastsFailoversAndSparesOpenAndLinkedFiles) {
  make_directory("/team/tree");
  for (const std::string name : {"a", "b", "c", "c/d"}) create_files(make_directory("/team/tree/" + name), 200);
  const FileHandle handle = writer.open(write_file("/team/tree/a/open", 1000), kReadOnly);
  const InodeId linked = write_file("/team/tree/b/linked", 500);
  ASSERT_TRUE(writer.run([&](FileSystem& files) { return files.link(linked, volume, "link"); }).is_ok());
  const std::string id = add_path("/team/tree");
  ASSERT_TRUE(call_trash(&TrashClient::start_purge, volume, id).is_ok());
  EXPECT_EQ(call_trash(&TrashClient::restore_entry, volume, id, "/team/tree").get_message(),
            "the trash entry is being purged");
  EXPECT_EQ(administer(delete_volume, "team").get_code(), ErrorCode::kBusy);
  crash_servers({cluster.find_leader(get_raft_group_of_shard(0)), cluster.find_leader(get_raft_group_of_shard(1))});
  run_for(30s);
  EXPECT_TRUE(list_entries().empty());
  EXPECT_EQ(get_usage(volume), UsagePair(500, 2));
  EXPECT_EQ(writer.read(handle, 0, 1000), expected.at("/team/tree/a/open"));
}

TEST_F(TrashTest, ADirectoryThatLeavesTheTrashDuringItsPurgeLosesNoFurtherFile) {
  const InodeId tree = make_directory("/team/tree");
  make_directory("/team/tree/moved");
  const InodeId leaf = resolve_path(make_directory_on("/team/tree/moved", 2));
  create_files(leaf, 1000);
  const std::string id = add_path("/team/tree");
  ASSERT_TRUE(call_trash(&TrashClient::start_purge, volume, id).is_ok());
  while (get_usage(leaf).second > 1000) run_for(1ms);
  ASSERT_TRUE(rename_entry(tree, "moved", volume, "moved").is_ok());
  const UsagePair usage = get_usage(leaf);
  ASSERT_GT(usage.second, 1);
  run_for(5s);
  EXPECT_TRUE(list_entries().empty());
  EXPECT_EQ(get_usage(leaf), usage);
}

TEST_F(TrashTest, APurgeDeletesOnlyWhatItsUserMay) {
  const auto add_inode = [&](InodeId parent, const std::string& name, uint32_t mode, uint32_t user_id) {
    return create_inode(parent, name, {.mode = mode, .user_id = user_id, .group_id = 50})->inode_id();
  };
  const InodeId tree = add_inode(volume, "tree", S_IFDIR | 0755, 1000);
  add_inode(add_inode(tree, "protected", S_IFDIR | 0755, 2000), "kept", S_IFREG, 2000);
  add_inode(add_inode(tree, "shared", S_IFDIR | 0770, 2000), "file", S_IFREG, 2000);
  const InodeId sticky = add_inode(tree, "sticky", S_IFDIR | 01777, 2000);
  add_inode(sticky, "kept", S_IFREG, 2000);
  add_inode(sticky, "file", S_IFREG, 1000);
  identity = Identity(3000, {3000}, 0);
  EXPECT_EQ(call_trash(&TrashClient::add_path, "/team/tree").get_status().to_errno(), EACCES);
  identity = Identity(1000, {1000, 50}, 0);
  const std::string id = add_path("/team/tree");
  EXPECT_EQ(purge_entry(id).at(0).record().state(), proto::TrashRecord::BLOCKED);

  ASSERT_TRUE(call_trash(&TrashClient::restore_entry, volume, id, "/team/tree").is_ok());
  expected["/team/tree"] = expected["/team/tree/protected"] = expected["/team/tree/sticky"] = kDirectory;
  expected["/team/tree/protected/kept"] = expected["/team/tree/sticky/kept"] = "";
  EXPECT_EQ(read_tree(), expected);

  const std::string second_id = add_path("/team/tree");
  identity = Identity(3000, {3000}, 0);
  EXPECT_TRUE(list_entries().empty());
  identity = root;
  EXPECT_TRUE(purge_entry(second_id).empty());
  EXPECT_EQ(get_usage(volume), UsagePair(0, 1));
}

TEST_F(TrashTest, AnEntryHasItsPathWithoutSymbolicLinksAndDots) {
  const InodeId run = make_directory("/team/run");
  make_directory("/team/run/logs");
  create_files(run, 2);
  for (const auto& [name, target] : {std::pair("relative", "run/logs"), {"absolute", "/../team/./run"}}) {
    ASSERT_TRUE(create_inode(volume, name, {.mode = S_IFLNK | 0777, .symlink_target = target}).is_ok());
  }
  for (const auto& [path, expected_path] : {std::pair("/team/relative/../0", "/team/run/0"),
                                            {"//team/absolute/1", "/team/run/1"},
                                            {"/team/run/logs/../logs/", "/team/run/logs"},
                                            {"/team/absolute", "/team/absolute"}}) {
    EXPECT_EQ(call_trash(&TrashClient::find_entry, volume, add_path(path))->record().path(), expected_path);
  }
}

TEST_F(TrashTest, LargePurgesDelayNoSmallOneInTheirOwnVolumeOrAnother) {
  constexpr size_t kLargeEntryCount = 20;
  std::vector<std::string> ids;
  for (size_t index = 0; index < kLargeEntryCount; ++index) {
    const std::string path = fmt::format("/team/{}", index);
    const InodeId tree = make_directory(path);
    for (int child = 0; child < 100; ++child) {
      ASSERT_TRUE(create_inode(tree, std::to_string(child), {.mode = S_IFDIR | 0755}).is_ok());
    }
    ids.push_back(add_path(path));
  }
  const VolumeId other_volume = add_volume("other");
  for (const std::string parent : {"/other", "/team"}) create_files(make_directory(parent + "/small"), 1);
  const std::string other_id = add_path("/other/small");
  const std::string own_id = add_path("/team/small");
  for (const std::string& id : ids) ASSERT_TRUE(call_trash(&TrashClient::start_purge, volume, id).is_ok());
  run_for(100ms);
  ASSERT_TRUE(call_trash(&TrashClient::start_purge, other_volume, other_id).is_ok());
  ASSERT_TRUE(call_trash(&TrashClient::start_purge, volume, own_id).is_ok());
  run_for(1s);
  EXPECT_TRUE(call_trash(&TrashClient::list_entries, other_volume)->empty());
  EXPECT_EQ(list_entries().size(), kLargeEntryCount);
  run_for(2min);
  EXPECT_TRUE(list_entries().empty());
}

}  // namespace
}  // namespace dcfs
