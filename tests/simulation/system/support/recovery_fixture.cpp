#include "simulation/system/support/recovery_fixture.h"

#include <gmock/gmock.h>

#include "admin/credential_calls.h"
#include "admin/recovery/backup/backup.h"
#include "admin/service_modes.h"
#include "cluster/recovery/generation.h"

namespace dcfs {
namespace {

constexpr char kClusterId[] = "simulated";

class TreeReader {
 public:
  explicit TreeReader(FileSystem& files) : files_(files) {}

  Task<Tree> read_tree() {
    co_await read_directory(kRootInode, kRootInode, "");
    for (const auto& [inode, count] : unseen_link_counts_) EXPECT_EQ(count, 0) << "inode " << inode;
    co_return tree_;
  }

 private:
  Task<> read_directory(InodeId inode, InodeId parent, std::string path) {
    const auto page = co_await files_.read_directory(inode, "");
    const auto attributes = co_await files_.get_attributes(inode);
    EXPECT_TRUE(page.is_ok() && attributes.is_ok()) << path << ": " << page.get_status().to_string();
    if (!page.is_ok() || !attributes.is_ok()) co_return;
    EXPECT_TRUE(page->is_last);
    EXPECT_EQ(attributes->parent_id(), parent) << path;
    for (const auto& entry : page->entries) {
      const std::string entry_path = path + "/" + entry.name();
      if (!S_ISDIR(entry.file_type())) {
        co_await read_regular_file(inode, entry, entry_path);
      } else if (directories_.insert(entry.inode_id()).second) {
        tree_[entry_path] = kDirectory;
        co_await read_directory(entry.inode_id(), inode, entry_path);
      } else {
        ADD_FAILURE() << entry_path << " is the second name of a directory";
      }
    }
  }

  Task<> read_regular_file(InodeId directory, const proto::ReadDirectory::Entry& entry, const std::string& path) {
    const auto attributes = co_await files_.get_attributes(entry.inode_id());
    EXPECT_TRUE(attributes.is_ok()) << path << ": " << attributes.get_status().to_string();
    if (!attributes.is_ok()) co_return;
    --unseen_link_counts_.try_emplace(entry.inode_id(), attributes->link_count()).first->second;
    const Result<Buffer> data = co_await read_file(files_, directory, entry.name());
    EXPECT_TRUE(data.is_ok() || data.get_status().to_errno() == EIO) << path << ": " << data.get_status().to_string();
    tree_[path] = data.is_ok() ? data->get_string_view() : kUnreadable;
  }

  FileSystem& files_;
  Tree tree_;
  std::set<InodeId> directories_;
  std::map<InodeId, int64_t> unseen_link_counts_;
};

}  // namespace

SimulatedClusterOptions RecoveryFixture::make_cluster_options(uint64_t seed) {
  SimulatedClusterOptions options = make_small_stripe_options(seed);
  options.settings["rebuild.grace_period"] = "10s";
  return options;
}

SimulatedClusterOptions RecoveryFixture::make_deployment_options(uint64_t seed, uint32_t server_count) {
  SimulatedClusterOptions options = make_cluster_options(seed);
  options.server_count = server_count;
  options.seed_server_count = 5;
  return options;
}

std::pair<InodeId, std::string> RecoveryFixture::resolve_parent(const std::string& path) {
  const size_t separator = path.rfind('/');
  return {resolve_path(path.substr(0, separator)), path.substr(separator + 1)};
}

InodeId RecoveryFixture::resolve_path(const std::string& path) {
  if (path.empty()) return kRootInode;
  const auto [parent, name] = resolve_parent(path);
  return writer.lookup(name, parent)->inode_id();
}

InodeId RecoveryFixture::make_directory(const std::string& path) {
  const auto [parent, name] = resolve_parent(path);
  expected[path] = kDirectory;
  return writer.run([&](FileSystem& files) { return files.create_inode(parent, name, {.mode = S_IFDIR | 0755}); })
      ->inode_id();
}

std::string RecoveryFixture::make_directory_on(const std::string& parent, ShardId shard) {
  while (true) {
    std::string path = fmt::format("{}/d{}", parent, expected.size());
    if (get_owner_shard(make_directory(path)) == shard) return path;
  }
}

InodeId RecoveryFixture::write_file(const std::string& path, size_t size) {
  const auto [parent, name] = resolve_parent(path);
  const Buffer data = make_test_data(size, ++data_seed_);
  expected[path] = data.get_string_view();
  return *writer.run([&](FileSystem& files) { return dcfs::write_file(files, parent, name, data); });
}

void RecoveryFixture::write_directories(const std::string& prefix, size_t count) {
  for (size_t index = 0; index < count; ++index) {
    const std::string path = prefix + std::to_string(index);
    make_directory(path);
    for (const size_t size : {100 * uint64_t{1}, 40 * kKiB, 700 * kKiB})
      write_file(fmt::format("{}/{}", path, size), size);
  }
}

void RecoveryFixture::remove_file(const std::string& path) {
  const auto [parent, name] = resolve_parent(path);
  ASSERT_TRUE(writer.remove(name, parent).is_ok());
  expected.erase(path);
}

void RecoveryFixture::rename_path(const std::string& source, const std::string& target) {
  proto::Rename::Request request;
  const auto [source_parent, source_name] = resolve_parent(source);
  const auto [target_parent, target_name] = resolve_parent(target);
  request.set_source_directory_id(source_parent);
  request.set_source_name(source_name);
  request.set_target_directory_id(target_parent);
  request.set_target_name(target_name);
  ASSERT_TRUE(writer.run([&](FileSystem& files) { return files.rename(request); }).is_ok());
  for (const auto& [path, contents] : Tree(expected)) {
    if (path != source && !path.starts_with(source + "/")) continue;
    expected.erase(path);
    expected[target + path.substr(source.size())] = contents;
  }
}

Tree RecoveryFixture::read_tree() {
  SimulatedClient& client = cluster.add_client();
  TreeReader reader(*client.file_system);
  Tree tree = cluster.run(client, [&] { return reader.read_tree(); });
  EXPECT_TRUE(cluster.run(client, [&] { return client.file_system->disconnect(); }).is_ok());
  cluster.crash_client(client);
  return tree;
}

Status RecoveryFixture::back_up(SimulatedClient& client) {
  const auto summary =
      cluster.run(client, [&] { return recovery::back_up_metadata(*client.cluster, kClusterId, backup_path); });
  cluster.crash_client(client);
  return summary.get_status();
}

recovery::RecoveryOptions RecoveryFixture::make_options(bool uses_backup) {
  // As in a deployment, the configuration lists only the first servers.
  return make_options(uses_backup, {0, 1, 2, 3, 4, 5, 6, 7});
}

recovery::RecoveryOptions RecoveryFixture::make_options(bool uses_backup, const std::vector<ServerId>& listed_servers) {
  recovery::RecoveryOptions options{.cluster_id = kClusterId,
                                    .report = [this](const auto& line) { output += line + "\n"; }};
  if (uses_backup) options.backup_path = backup_path;
  for (const ServerId id : listed_servers) options.servers.push_back(cluster.get_server(id).record.address());
  return options;
}

Status RecoveryFixture::run_recovery(const recovery::RecoveryOptions& options) {
  SimulatedClient& client = cluster.add_unconnected_client(Role::kAdministrator);
  Status status = cluster.run(client, [&] { return recovery::recover_metadata(*client.cluster, options); });
  cluster.crash_client(client);
  return status;
}

void RecoveryFixture::extend_shared_client() {
  proto::UpdateCredential::Request request;
  request.set_name("shared-client");
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  EXPECT_EQ(cluster.run(client, [&] { return update_credential(*client.cluster, request); }).get_message(), "");
  cluster.crash_client(client);
}

void RecoveryFixture::remove_destroyed_servers(const std::vector<ServerId>& servers) {
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  for (const ServerId id : servers) ASSERT_TRUE(cluster.wait_for_server_state(id, proto::OUT, 15min));
  run_for(30s);  // The Raft groups replace their replicas.
  for (const ServerId id : servers) {
    const auto remove_server = [&] {
      return set_service_mode(*client.cluster, {id}, proto::REMOVED, /*is_forced=*/true);
    };
    EXPECT_EQ(cluster.run(client, remove_server).get_message(), "");
  }
  cluster.crash_client(client);
}

SimulatedClient& RecoveryFixture::start_recovery(std::optional<Status>& status) {
  SimulatedClient& client = cluster.add_unconnected_client(Role::kAdministrator);
  client.process->run_function([&] {
    client.scope->spawn([&client, &status, options = make_options(false, list_running_servers())]() -> Task<> {
      status = co_await recovery::recover_metadata(*client.cluster, options);
    });
  });
  return client;
}

void RecoveryFixture::create_files_until(const std::optional<Status>& status) {
  std::vector<std::string> unconfirmed_names;
  writer.spawn([&](FileSystem& files) -> Task<> {
    while (!status) {
      const std::string name = fmt::format("file-{}", ++data_seed_);
      if ((co_await files.create_inode(kRootInode, name, {.mode = S_IFREG | 0644})).is_ok()) {
        expected["/" + name] = "";
      } else {
        unconfirmed_names.push_back(name);
      }
      co_await sleep_for(100ms);
    }
  });
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return writer.is_idle(); }, 10min));
  for (const std::string& name : unconfirmed_names) std::ignore = writer.remove(name);
}

CheckReport RecoveryFixture::run_fsck() {
  SimulatedClient& client = cluster.add_unconnected_client(Role::kAdministrator);
  EXPECT_TRUE(cluster.run(client, [&] { return client.cluster->wait_for_map(1min); }).is_ok());
  CheckReport report = cluster.run(client, [&] { return check_file_system(*client.cluster, *client.file_system); });
  EXPECT_TRUE(cluster.run(client, [&] { return client.file_system->disconnect(); }).is_ok());
  cluster.crash_client(client);
  return report;
}

std::vector<ServerId> RecoveryFixture::list_voters(RaftGroupId raft_group) {
  run_for(2s);
  std::vector<ServerId> servers;
  const auto* record = cluster.get_administrator().cluster->get_map().get_raft_groups().find(raft_group);
  for (const proto::RaftMember& member : record->members()) servers.push_back(member.server_id());
  return servers;
}

void RecoveryFixture::erase_stores(const std::vector<ServerId>& servers, const std::string& prefix) {
  crash_servers(servers);
  for (const ServerId id : servers) {
    SimulatedKeyValueEngine& engine = cluster.get_server(id).engine;
    const std::vector<std::string> names = *engine.list_stores();
    for (const std::string& name : names) {
      if (!name.starts_with(prefix)) continue;
      ASSERT_TRUE(cluster.run(cluster.get_administrator(), [&] { return engine.delete_store(name); }).is_ok());
    }
  }
  start_servers(servers);
}

std::vector<ServerId> RecoveryFixture::list_running_servers() {
  std::vector<ServerId> servers;
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
    if (cluster.get_server(id).is_running()) servers.push_back(id);
  }
  return servers;
}

void RecoveryFixture::crash_servers(const std::vector<ServerId>& servers) {
  for (const ServerId id : servers) cluster.crash_server(id);
}

void RecoveryFixture::start_servers(const std::vector<ServerId>& servers) {
  for (const ServerId id : servers) cluster.begin_server_start(id);
  const auto has_started = [&](ServerId id) { return cluster.get_server(id).startup.get_task_count() == 0; };
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return std::ranges::all_of(servers, has_started); }, 1min));
}

void RecoveryFixture::set_partition(const std::vector<ServerId>& left, const std::vector<ServerId>& right) {
  for (const ServerId left_id : left) {
    for (const ServerId right_id : right) {
      const std::string& left_host = cluster.get_server(left_id).host;
      const std::string& right_host = cluster.get_server(right_id).host;
      cluster.get_simulator().set_link_blocked(left_host, right_host, true);
      cluster.get_simulator().set_link_blocked(right_host, left_host, true);
    }
  }
}

void RecoveryFixture::expect_whole_cluster() {
  run_for(15s);
  const CheckReport report = run_fsck();
  EXPECT_EQ(report.unavailable_stripe_count, 0);
  ASSERT_TRUE(cluster.wait_until_healthy(20min)) << get_status().ShortDebugString();
  EXPECT_TRUE(run_fsck().is_clean());
  run_for(40s);
  expect_one_generation_of_each_group();
  EXPECT_EQ(get_status().deletion_suspension(), "");
  ASSERT_THAT(list_differences(read_tree(), expected), testing::IsEmpty()) << output;
}

void RecoveryFixture::expect_one_generation_of_each_group() {
  std::map<RaftGroupId, std::set<uint64_t>> first_terms;
  for (const ServerId id : list_running_servers()) {
    for (const proto::ReplicaReport& replica : cluster.get_server(id).control->list_replicas()) {
      if (replica.term() != 0) first_terms[replica.raft_group_id()].insert(get_first_term(replica.term()));
    }
  }
  for (const auto& [raft_group, terms] : first_terms) EXPECT_EQ(terms.size(), 1) << describe_raft_group(raft_group);
}

std::vector<std::string> list_differences(const Tree& left, const Tree& right) {
  std::vector<std::pair<std::string, std::string>> entries;
  std::set_symmetric_difference(left.begin(), left.end(), right.begin(), right.end(), std::back_inserter(entries));
  std::vector<std::string> paths;
  for (const auto& [path, contents] : entries) {
    if (paths.empty() || paths.back() != path) paths.push_back(path);
  }
  return paths;
}

}  // namespace dcfs
