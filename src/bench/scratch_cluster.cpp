#include "bench/scratch_cluster.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <csignal>
#include <future>

#include "admin/bootstrap.h"
#include "admin/mount_process.h"
#include "client/client_runtime.h"

namespace dcfs::bench {

namespace fs = std::filesystem;

namespace {

Status allocate_drive_file(const std::string& path, uint64_t size) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor file, open_descriptor(path, O_RDWR));
  struct statfs file_system{};
  if (fstatfs(file.get(), &file_system) != 0 || fallocate(file.get(), 0, 0, static_cast<off_t>(size)) != 0) {
    return make_system_error(errno, fmt::format("cannot allocate {}", path));
  }
  if (file_system.f_type != TMPFS_MAGIC) return {};
  // In a virtual machine, a page has no memory behind it until it is first written.
  void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (mapping == MAP_FAILED) return make_system_error(errno, fmt::format("cannot map {}", path));
  madvise(mapping, size, MADV_POPULATE_WRITE);
  munmap(mapping, size);
  return {};
}

}  // namespace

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

Status ScratchCluster::allocate_drives(uint64_t size) {
  std::vector<std::future<Status>> results;
  for (ServerId id = 0; id < cluster_->get_shape().server_count; ++id) {
    for (const std::string& path : cluster_->list_drives(id)) {
      results.push_back(std::async(std::launch::async, allocate_drive_file, path, size));
    }
  }
  for (std::future<Status>& result : results) DCFS_RETURN_IF_ERROR(result.get());
  return {};
}

Status ScratchCluster::wait_for_distinct_leaders() {
  constexpr Duration kTimeout = 20s;
  constexpr Duration kPollInterval = 200ms;
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(cluster_->get_client_config_path(), Role::kClient));
  return client->get_loop().run_task([&]() -> Task<Status> {
    for (const TimePoint deadline = get_time() + kTimeout; get_time() < deadline; co_await sleep_for(kPollInterval)) {
      DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await get_cluster_status(client->get_cluster(), kTimeout));
      const uint32_t shard_count = client->get_cluster().get_map().get_shard_count();
      if (shard_count > 0 && std::cmp_greater(status.leader_servers_size(), shard_count)) break;
    }
    co_return Status();
  });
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
