#pragma once

#include <map>
#include <set>

#include "admin/check/file_system_check.h"
#include "admin/recovery/recovery.h"
#include "simulation/system/support/test_client.h"
#include "unit/raft/temporary_directory.h"

namespace dcfs {

// The contents of each regular file by path, kDirectory for a directory, or kUnreadable after EIO.
using Tree = std::map<std::string, std::string>;
inline constexpr char kDirectory[] = "<directory>";
inline constexpr char kUnreadable[] = "<unreadable>";

// A simulated cluster of three shards, with the operator's recovery commands and ways to lose its metadata.
class RecoveryFixture {
 public:
  static constexpr RaftGroupId kGroupCount = 4;

  explicit RecoveryFixture(uint64_t seed = 1) : RecoveryFixture(make_cluster_options(seed)) {}
  explicit RecoveryFixture(SimulatedClusterOptions options) : cluster(std::move(options)) {}

  static SimulatedClusterOptions make_cluster_options(uint64_t seed);
  // As in docs/operator/deploy.md, the configurations list only the first five servers.
  static SimulatedClusterOptions make_deployment_options(uint64_t seed = 1, uint32_t server_count = 12);

  // Each returns the inode, and enters the path in `expected`.
  InodeId make_directory(const std::string& path);
  InodeId write_file(const std::string& path, size_t size);
  // Returns the path of a new directory in `parent` whose inode is on `shard`.
  std::string make_directory_on(const std::string& parent, ShardId shard);
  // Creates `count` directories, which go to the shards in turn, with short and long files in each.
  void write_directories(const std::string& prefix, size_t count);
  void remove_file(const std::string& path);
  void rename_path(const std::string& source, const std::string& target);
  InodeId resolve_path(const std::string& path);
  // Reads everything through a new client. A link count or a parent that the tree contradicts fails the test.
  Tree read_tree();

  Status back_up() { return back_up(cluster.add_rpc_client(Role::kAdministrator)); }
  // Ends `client` afterwards.
  Status back_up(SimulatedClient& client);
  Status restore() { return run_recovery(make_options(true)); }
  Status recover_quorum() { return run_recovery(make_options(false)); }
  Status run_recovery(const recovery::RecoveryOptions& options);
  // Runs recover-quorum in the background, and sets `status` at its end. Returns the command's process.
  SimulatedClient& start_recovery(std::optional<Status>& status);
  // Creates empty files in the root until `status` is set. `expected` gets the confirmed ones, and no other one
  // remains.
  void create_files_until(const std::optional<Status>& status);
  // What the recovery reports goes to `output`.
  recovery::RecoveryOptions make_options(bool uses_backup);
  recovery::RecoveryOptions make_options(bool uses_backup, const std::vector<ServerId>& listed_servers);
  // For a recovery that has suspended client.pem.
  void extend_shared_client();
  // Runs `remove --force` for each server, once it is out.
  void remove_destroyed_servers(const std::vector<ServerId>& servers);
  CheckReport run_fsck();
  // Requires full redundancy, a clean fsck, one generation of each Raft group, and the tree `expected`.
  void expect_whole_cluster();

  std::vector<ServerId> list_voters(RaftGroupId raft_group);
  // Restarts the servers together, without their stores whose names begin with `prefix`.
  void erase_stores(const std::vector<ServerId>& servers, const std::string& prefix);
  void erase_replicas(RaftGroupId raft_group) { erase_stores(list_voters(raft_group), fmt::format("{}-", raft_group)); }
  std::vector<ServerId> list_running_servers();
  void crash_servers(const std::vector<ServerId>& servers);
  void start_servers(const std::vector<ServerId>& servers);
  void set_partition(const std::vector<ServerId>& left, const std::vector<ServerId>& right);
  proto::GetClusterStatus::Response get_status() { return *cluster.get_status(); }
  void run_for(Duration duration) { cluster.get_simulator().run_for(duration); }

  SimulatedCluster cluster;
  TestClient writer{cluster};
  Tree expected;
  std::string output;
  const raft::TemporaryDirectory directory;
  const std::filesystem::path backup_path = directory.get_path() / "backup";

 private:
  void expect_one_generation_of_each_group();
  std::pair<InodeId, std::string> resolve_parent(const std::string& path);

  uint64_t data_seed_ = 0;
};

// Returns the paths at which the trees differ. Their contents are too long to print.
std::vector<std::string> list_differences(const Tree& left, const Tree& right);

}  // namespace dcfs
