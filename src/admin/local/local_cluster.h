#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "admin/local/background_process.h"
#include "common/config_values.h"
#include "common/ids.h"
#include "proto/cluster_map.pb.h"

namespace dcfs {

struct LocalClusterShape {
  uint32_t server_count = 0;
  uint32_t drives_per_server = 1;
  uint32_t rack_count = 0;  // 0 makes each server its own failure domain.
  uint32_t base_port = 7000;
  uint64_t drive_size = 0;
  uint64_t drive_bandwidth = 0;
  uint64_t network_bandwidth = 0;
  // The racks are not failure domains. LocalCluster::create() sets it if layout.max_pieces_per_rack is set.
  bool has_placement_racks = false;
  bool has_sparse_drives = false;   // Turns `sparse_drive_files` on, so accepted writes can lack space.
  bool is_network_trusted = false;  // Turns `encrypt_piece_traffic` off. It is not stored in cluster.json.
};

// A cluster whose servers are processes on this machine, described by DIRECTORY/cluster.json.
class LocalCluster {
 public:
  static bool is_present(const std::filesystem::path& directory);
  // Creates and starts a cluster in `directory`. If that fails, it removes what it created.
  static Result<LocalCluster> create(const std::filesystem::path& directory, const LocalClusterShape& shape,
                                     const std::vector<proto::SettingRecord>& settings);
  static Result<LocalCluster> open(const std::filesystem::path& directory);

  // Starts the servers that are not running, and returns once the cluster accepts writes. If its creation was
  // interrupted, this completes it with `settings`.
  Status start_all(const std::vector<proto::SettingRecord>& settings = {});
  // Starts one server on what its directory now holds, after stopping it if it runs.
  Status restart_server(ServerId id);
  // Starts the sorted `ids` and records their pids. Returns the first failure, with the other servers running.
  Status start_servers(const std::vector<ServerId>& ids);
  Status restart_with_drive_bandwidth(ServerId id, uint64_t drive_bandwidth);
  // Changes the throttles of all servers, also of those that are running.
  Status set_throttles(uint64_t drive_bandwidth, uint64_t network_bandwidth);
  // Restarts every server with this program, one failure domain at a time, in maintenance mode.
  Status restart_one_by_one(const std::function<void(const std::string&)>& report_progress);
  // A `drive_size` of 0 means that of the first servers.
  Status add_servers(uint32_t count, uint64_t drive_size = 0);
  void stop_all();
  // Applies to the servers that start from now on.
  void enable_sparse_drives() { shape_.has_sparse_drives = true; }

  const LocalClusterShape& get_shape() const { return shape_; }
  const ProcessIdentity& get_process(ServerId id) const { return processes_.at(id); }
  std::filesystem::path get_server_directory(ServerId id) const;
  std::vector<std::string> list_drives(ServerId id) const;
  std::filesystem::path get_client_config_path() const { return directory_ / "client.toml"; }

 private:
  LocalCluster(const std::filesystem::path& directory, const LocalClusterShape& shape);

  Status validate_shape() const;
  // Returns kNoSpace unless the drive files of `server_count` more servers can be allocated.
  Status check_free_space(uint32_t server_count, uint64_t drive_size) const;
  Status create_files();
  Status initialize(const std::vector<proto::SettingRecord>& settings);
  Status confirm_addresses() const;
  Status wait_for_servers(const std::vector<ServerId>& ids) const;

  std::string get_address(ServerId id) const;
  std::vector<std::string> list_addresses(uint32_t max_count) const;
  std::filesystem::path get_server_config_path(ServerId id) const;
  ConfigValues make_server_config(ServerId id) const;
  Status write_configs(ServerId first_id, uint64_t drive_size) const;
  Status write_description() const;

  std::filesystem::path directory_;
  LocalClusterShape shape_;
  std::vector<ProcessIdentity> processes_;
  bool is_initialized_ = false;
};

}  // namespace dcfs
