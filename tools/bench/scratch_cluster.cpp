#include "bench/scratch_cluster.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <algorithm>
#include <csignal>
#include <future>

#include "admin/bootstrap.h"
#include "admin/local/mount_process.h"
#include "client/client_runtime.h"
#include "common/timeouts.h"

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

// A thread that ends meanwhile needs no affinity.
void set_process_affinity(pid_t pid, const cpu_set_t& cores) {
  std::error_code error;
  for (const auto& thread : fs::directory_iterator(fmt::format("/proc/{}/task", pid), error)) {
    sched_setaffinity(std::stoi(thread.path().filename()), sizeof(cores), &cores);
  }
}

}  // namespace

Result<fs::path> create_scratch_directory(const fs::path& parent_directory) {
  DCFS_RETURN_IF_ERROR(ensure_directory(parent_directory));
  std::string directory = fs::absolute(parent_directory) / "dcfs-bench-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr)
    return make_system_error(errno, fmt::format("cannot create {}", directory));
  return fs::path(directory);
}

Status allocate_drive_files(const std::vector<std::string>& paths, uint64_t size) {
  std::vector<std::future<Status>> results;
  results.reserve(paths.size());
  for (const std::string& path : paths)
    results.push_back(std::async(std::launch::async, allocate_drive_file, path, size));
  for (std::future<Status>& result : results) DCFS_RETURN_IF_ERROR(result.get());
  return {};
}

Result<std::unique_ptr<ScratchCluster>> ScratchCluster::create(const fs::path& parent_directory,
                                                               const LocalClusterShape& shape,
                                                               const std::vector<proto::SettingRecord>& settings) {
  DCFS_ASSIGN_OR_RETURN(const fs::path directory, create_scratch_directory(parent_directory));
  std::unique_ptr<ScratchCluster> scratch(new ScratchCluster());
  scratch->directory_ = directory;
  // Its data is disposable, and its drives may exceed the machine's storage.
  LocalClusterShape sparse_shape = shape;
  sparse_shape.has_sparse_drives = true;
  DCFS_ASSIGN_OR_RETURN(scratch->cluster_, LocalCluster::create(directory, sparse_shape, settings));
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
  std::vector<std::string> paths;
  for (ServerId id = 0; id < cluster_->get_shape().server_count; ++id) {
    std::ranges::copy(cluster_->list_drives(id), std::back_inserter(paths));
  }
  return allocate_drive_files(paths, size);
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

Status ScratchCluster::reserve_manager_cores(uint32_t count) {
  cpu_set_t other_cores{};
  cpu_set_t manager_cores{};
  if (sched_getaffinity(0, sizeof(other_cores), &other_cores) != 0)
    return make_system_error(errno, "cannot list cores");
  if (std::cmp_greater_equal(count, CPU_COUNT(&other_cores))) {
    return make_error(ErrorCode::kInvalidArgument, "--manager-cores {} leaves none of the {} cores", count,
                      CPU_COUNT(&other_cores));
  }
  for (int core = 0; std::cmp_less(CPU_COUNT(&manager_cores), count); ++core) {
    if (CPU_ISSET(core, &other_cores)) CPU_SET(core, &manager_cores);
    CPU_CLR(core, &other_cores);
  }
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(cluster_->get_client_config_path(), Role::kClient));
  DCFS_ASSIGN_OR_RETURN(const auto manager, client->get_loop().run_task([&] {
    return client->get_cluster().call_leader<proto::GetRaftStatus>(kManagerRaftGroup, {}, timeouts::kNoProgressTimeout);
  }));
  for (ServerId id = 0; id < cluster_->get_shape().server_count; ++id) {
    const bool is_member = std::ranges::count(manager.members(), id, &proto::RaftMember::server_id) > 0;
    set_process_affinity(cluster_->get_process(id).pid, is_member ? manager_cores : other_cores);
  }
  if (sched_setaffinity(0, sizeof(other_cores), &other_cores) != 0) return make_system_error(errno, "cannot set cores");
  return {};
}

Result<MountList> ScratchCluster::add_mounts(size_t count) {
  MountList mounts;
  while (mounts.size() < count) {
    const std::string name = fmt::format("mount-{}", mount_processes_.size());
    DCFS_RETURN_IF_ERROR(ensure_directory(mounts.emplace_back(directory_ / name)));
    DCFS_ASSIGN_OR_RETURN(mount_processes_.emplace_back(),
                          start_mount_process(cluster_->get_client_config_path(), mounts.back(),
                                              directory_ / "logs" / (name + ".log"), prepare_benchmark_mount()));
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
