#include "bench/scratch_cluster.h"

#include <csignal>

#include "admin/mount_process.h"

namespace dcfs::bench {

namespace fs = std::filesystem;

Result<std::unique_ptr<ScratchCluster>> ScratchCluster::create(const fs::path& parent_directory,
                                                               const LocalClusterShape& shape,
                                                               const std::vector<proto::SettingRecord>& settings) {
  DCFS_RETURN_IF_ERROR(ensure_directory(parent_directory));
  std::string directory = fs::absolute(parent_directory) / "dcfs-bench-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr)
    return make_system_error(errno, fmt::format("cannot create {}", directory));
  std::unique_ptr<ScratchCluster> scratch(new ScratchCluster());
  scratch->directory_ = directory;
  DCFS_ASSIGN_OR_RETURN(scratch->cluster_, LocalCluster::create(directory, shape, settings));
  return scratch;
}

ScratchCluster::~ScratchCluster() {
  unmount_all();
  if (cluster_) cluster_->stop_all();
  std::error_code error;
  if (!log_copy_directory_.empty()) {
    fs::copy(directory_ / "logs", log_copy_directory_,
             fs::copy_options::recursive | fs::copy_options::overwrite_existing, error);
  }
  fs::remove_all(directory_, error);
}

Result<MountList> ScratchCluster::add_mounts(size_t count) {
  MountList mounts;
  while (mounts.size() < count) {
    const std::string name = fmt::format("mount-{}", mount_processes_.size());
    DCFS_RETURN_IF_ERROR(ensure_directory(mounts.emplace_back(directory_ / name)));
    DCFS_ASSIGN_OR_RETURN(
        mount_processes_.emplace_back(),
        start_mount_process(cluster_->get_client_config_path(), mounts.back(), directory_ / "logs" / (name + ".log")));
  }
  return mounts;
}

void ScratchCluster::unmount_all() { stop_processes(mount_processes_, SIGTERM); }

Status ScratchCluster::destroy_server(ServerId id) {
  stop_processes({cluster_->get_process(id)}, SIGKILL);
  return delete_tree(cluster_->get_server_directory(id));
}

// The directory that replaces the file keeps the server from reformatting it.
Status ScratchCluster::destroy_drive(ServerId id) {
  const fs::path path = cluster_->list_drives(id).front();
  if (::truncate(path.c_str(), 0) != 0)
    return make_system_error(errno, fmt::format("cannot truncate {}", path.string()));
  DCFS_RETURN_IF_ERROR(delete_tree(path));
  return ensure_directory(path);
}

std::vector<ProcessIdentity> ScratchCluster::list_server_processes() const {
  std::vector<ProcessIdentity> processes(cluster_->get_shape().server_count);
  for (ServerId id = 0; id < processes.size(); ++id) processes[id] = cluster_->get_process(id);
  return processes;
}

}  // namespace dcfs::bench
