#pragma once

#include <memory>
#include <optional>

#include "admin/local/local_cluster.h"
#include "bench/file_set.h"

namespace dcfs::bench {

// Creates a directory with a unique name, and returns its absolute path.
Result<std::filesystem::path> create_scratch_directory(const std::filesystem::path& parent_directory);
// Allocates the first `size` bytes of each file without changing them, so that the file system below does not during a
// measurement.
Status allocate_drive_files(const std::vector<std::string>& paths, uint64_t size);

// A local cluster with mounts, in a new directory. Destruction unmounts, stops the servers and deletes the directory.
class ScratchCluster {
 public:
  static Result<std::unique_ptr<ScratchCluster>> create(const std::filesystem::path& parent_directory,
                                                        const LocalClusterShape& shape,
                                                        const std::vector<proto::SettingRecord>& settings);
  ~ScratchCluster();

  LocalCluster& get_cluster() { return *cluster_; }
  // Calls allocate_drive_files() for all drives.
  Status allocate_drives(uint64_t size);
  // Waits until the manager has moved the leaders of a new cluster to different servers, or gives up after a while.
  Status wait_for_distinct_leaders();
  // Confines the servers of the manager's replicas to `count` cores, and the other servers, the calling thread and what
  // it starts later to the remaining cores.
  Status reserve_manager_cores(uint32_t count);
  // Starts `count` new clients.
  Result<MountList> add_mounts(size_t count);
  void unmount_all();
  const std::vector<ProcessIdentity>& get_mount_processes() const { return mount_processes_; }
  // Kills a server and deletes its directory.
  Status destroy_server(ServerId id);
  // Makes the first drive of a running server fail permanently.
  Status destroy_drive(ServerId id);
  std::vector<ProcessIdentity> list_server_processes() const;
  // Makes the destructor copy the logs of the servers and the mounts to `directory`.
  void keep_logs(std::filesystem::path directory) { log_copy_directory_ = std::move(directory); }

 private:
  ScratchCluster() = default;

  std::filesystem::path directory_;
  std::filesystem::path log_copy_directory_;
  std::optional<LocalCluster> cluster_;
  std::vector<ProcessIdentity> mount_processes_;
};

}  // namespace dcfs::bench
