// Random recoveries of a cluster whose users and team move trees within volumes, and into and out of the trash.
// DCFS_FIRST_SEED and DCFS_SEED_COUNT select the seeds.
#include <gmock/gmock.h>

#include "admin/credential_calls.h"
#include "simulation/system/support/seed_range.h"
#include "simulation/system/support/trash_fixture.h"

namespace dcfs {
namespace {

constexpr Duration kRetention = 90s;

class TrashRandomRecoveryTest : public testing::TestWithParam<uint64_t>, public TrashFixture {
 protected:
  // An inode below a volume's directory or the root.
  struct Node {
    InodeId parent = 0;  // kTrashInode for a trash entry, whose `name` is its id.
    std::string name;
    VolumeId volume_id = 0;
    std::string contents;  // Empty for a directory.
    bool is_in_backup = false;
  };

  TrashRandomRecoveryTest() : TrashFixture(make_cluster_options(GetParam())) {
    settings.set_trash_retention_ms(kRetention / 1ms);
    for (const char* name : {"/", "team"}) EXPECT_TRUE(administer(change_volume, name, settings).is_ok());
    proto::CreateCredential::Request request;
    request.mutable_credential()->set_name("team");
    EXPECT_TRUE(administer(create_credential, request, KeyDigest{1}, std::vector<std::string>{"team:rw"}).is_ok());
    run_for(1s);
    team = &cluster.add_unconnected_client(Role::kTeam, KeyDigest{1});
  }

  // Returns "" for an inode in the trash, and for the root.
  std::string get_path(InodeId inode) const {
    if (!nodes.contains(inode)) return inode == kTrashInode ? "" : root_paths.at(inode);
    return is_below(inode, kTrashInode) ? "" : get_path(nodes.at(inode).parent) + "/" + nodes.at(inode).name;
  }

  bool is_below(InodeId inode, InodeId ancestor) const {
    return inode == ancestor || (nodes.contains(inode) && is_below(nodes.at(inode).parent, ancestor));
  }

  // Returns 0 if no node matches.
  InodeId choose_node(auto predicate) {
    std::vector<InodeId> candidates;
    for (const auto& [inode, node] : nodes) {
      if (predicate(inode, node)) candidates.push_back(inode);
    }
    return candidates.empty() ? 0 : candidates[random() % candidates.size()];
  }
  InodeId choose_visible_node() {
    return choose_node([&](InodeId inode, const Node&) { return !is_below(inode, kTrashInode); });
  }
  InodeId choose_entry() {
    return choose_node([](InodeId, const Node& node) { return node.parent == kTrashInode; });
  }
  InodeId choose_directory(VolumeId volume_id, InodeId excluded_tree = 0) {
    const InodeId inode = choose_node([&](InodeId candidate, const Node& node) {
      return node.contents.empty() && node.volume_id == volume_id && !is_below(candidate, kTrashInode) &&
             !is_below(candidate, excluded_tree);
    });
    if (inode != 0 && random() % 4 != 0) return inode;
    return volume_id == 0 ? kRootInode : volume_id;
  }

  // The team uses the trash of its volume.
  auto call_trash_of(VolumeId volume_id, auto method, auto... arguments) {
    SimulatedClient& client = volume_id == volume ? *team : writer.get_client();
    TrashClient trash(*client.cluster, *client.file_system, root);
    return cluster.run(client, [&] { return (trash.*method)(arguments...); });
  }

  std::string make_name() { return std::to_string(++name_count); }

  void create_node() {
    const InodeId volume_root = std::next(root_paths.begin(), random() % root_paths.size())->first;
    const VolumeId volume_id = volume_root == kRootInode ? 0 : volume_root;
    Node node{choose_directory(volume_id), make_name(), volume_id};
    const std::string path = get_path(node.parent) + "/" + node.name;
    const bool is_directory = random() % 2 == 0;
    const InodeId inode = is_directory ? make_directory(path) : write_file(path, 100);
    if (!is_directory) node.contents = expected[path];
    nodes[inode] = node;
  }

  void move_node(InodeId inode) {
    Node& node = nodes.at(inode);
    const InodeId parent = choose_directory(node.volume_id, inode);
    const std::string name = make_name();
    const Status status = node.parent == kTrashInode
                              ? call_trash_of(node.volume_id, &TrashClient::restore_entry, node.volume_id, node.name,
                                              get_path(parent) + "/" + name)
                              : rename_entry(node.parent, node.name, parent, name);
    EXPECT_EQ(status.get_message(), "");
    node.parent = parent;
    node.name = name;
  }

  void move_to_trash(InodeId inode) {
    Node& node = nodes.at(inode);
    node.name = *call_trash_of(node.volume_id, &TrashClient::add_path, get_path(inode));
    node.parent = kTrashInode;
  }

  void forget_tree(InodeId tree) {
    while (const InodeId child = choose_node([&](InodeId, const Node& node) { return node.parent == tree; })) {
      forget_tree(child);
    }
    nodes.erase(tree);
  }

  // It uses no session, and needs only the root's shard. Without the cluster map, that serves only an administrator.
  void start_purge(InodeId entry) {
    auto& administrator = cluster.get_administrator();
    TrashClient trash(*administrator.cluster, *writer.get_client().file_system, root);
    const Node& node = nodes.at(entry);
    EXPECT_TRUE(cluster.run(administrator, [&] { return trash.start_purge(node.volume_id, node.name); }).is_ok());
    forget_tree(entry);
  }

  void run_operations(int count) {
    for (; count > 0; --count) {
      const uint64_t choice = random() % 20;
      const InodeId inode = choice < 9 ? choose_visible_node() : choose_entry();
      if (choice == 19) {
        const std::string name = "volume" + make_name();
        root_paths[add_volume(name, settings)] = "/" + name;
      } else if (choice >= 12 || inode == 0) {
        create_node();
      } else if (choice < 3) {
        move_to_trash(inode);
      } else if (choice == 11) {
        start_purge(inode);
      } else {
        move_node(inode);
      }
    }
  }

  // Most entries are restored first.
  void wait_for_expiry() {
    while (const InodeId entry = choose_entry()) random() % 4 == 0 ? forget_tree(entry) : move_node(entry);
    run_for(kRetention + 5s);
  }

  // Returns the contents of all files that have a path after that.
  std::set<std::string> restore_entries_and_read_files() {
    std::map<VolumeId, std::string> volume_paths{{0, ""}};
    const auto volumes = administer(list_volumes, Duration(30s));
    for (const auto& listed : volumes->volumes()) volume_paths[listed.record().id()] = "/" + listed.record().name();
    for (const auto& [volume_id, path] : volume_paths) {
      const auto entries = call_trash(&TrashClient::list_entries, volume_id);
      for (const TrashClient::Entry& entry : *entries) {
        EXPECT_EQ(call_trash(&TrashClient::restore_entry, volume_id, entry.id(), path + "/" + entry.id()).get_message(),
                  "");
      }
    }
    std::set<std::string> files;
    for (const auto& [path, contents] : read_tree()) files.insert(contents);
    return files;
  }

  std::mt19937_64 random{GetParam()};
  proto::VolumeSettings settings;
  SimulatedClient* team = nullptr;
  std::map<InodeId, std::string> root_paths{{kRootInode, ""}, {volume, "/team"}};
  std::map<InodeId, Node> nodes;  // Without those that a user has deleted.
  uint64_t name_count = 0;
};

TEST_P(TrashRandomRecoveryTest, AFileThatNobodyDeletedStaysReadableOrRestorable) {
  for (int count = 0; count < 40; ++count) create_node();
  run_operations(30);
  ASSERT_TRUE(back_up().is_ok());
  for (auto& [inode, node] : nodes) node.is_in_backup = true;
  run_operations(30);
  if (random() % 2 == 0) wait_for_expiry();
  run_operations(30);

  std::set<RaftGroupId> lost_groups{get_raft_group_of_shard(random() % 3)};
  for (size_t count = random() % 3; count > 0; --count) lost_groups.insert(random() % kGroupCount);
  for (const RaftGroupId raft_group : lost_groups) erase_stores(list_running_servers(), fmt::format("{}-", raft_group));
  if (!lost_groups.contains(get_raft_group_of_shard(kRootShard))) {
    for (size_t count = random() % 4; count > 0 && choose_entry() != 0; --count) start_purge(choose_entry());
  }
  ASSERT_EQ(restore().get_message(), "");
  run_for(5s);
  if (random() % 2 == 0) EXPECT_THAT(run_fsck().name_repairs, testing::IsEmpty());
  run_for(kRetention * (random() % 60) / 100);

  restore_entries_and_read_files();
  // The trash must also work for what the recovery has put into lost+found.
  for (const auto& [path, contents] : read_tree()) {
    if (contents != kDirectory && random() % 4 == 0) add_path(path);
  }
  const std::set<std::string> files = restore_entries_and_read_files();
  for (const auto& [inode, node] : nodes) {
    const bool has_metadata =
        node.is_in_backup || !lost_groups.contains(get_raft_group_of_shard(get_owner_shard(inode)));
    if (has_metadata && !node.contents.empty())
      EXPECT_TRUE(files.contains(node.contents)) << node.name << "\n" << output;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, TrashRandomRecoveryTest, make_seed_range(12), testing::PrintToStringParamName());

}  // namespace
}  // namespace dcfs
