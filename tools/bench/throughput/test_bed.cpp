#include "bench/throughput/test_bed.h"

#include <iterator>
#include <sstream>

#include "admin/bootstrap.h"
#include "bench/scratch_cluster.h"
#include "client/client_runtime.h"
#include "server/server_config.h"

namespace dcfs::bench {
namespace {

// Parity, and a margin for imbalance, the manager's reserve and the space credit that the mounts hold.
constexpr double kRawBytesPerFileByte = 2.5;
// A drive's counters reach the manager with its server's next heartbeat.
constexpr Duration kCounterDelay = 1200ms;

Result<std::string> run_shell_command(const std::string& command) {
  FILE* pipe = popen(command.c_str(), "r");
  if (pipe == nullptr) return make_system_error(errno, fmt::format("cannot run `{}`", command));
  Result<std::string> output = read_to_end(fileno(pipe));
  if (const int status = pclose(pipe); status != 0) {
    return make_error(ErrorCode::kInternal, "`{}` ended with wait status {}", command, status);
  }
  return output;
}

Result<std::vector<pid_t>> list_processes(const std::string& command) {
  DCFS_ASSIGN_OR_RETURN(const std::string output, run_shell_command(command));
  std::istringstream stream(output);
  return std::vector<pid_t>(std::istream_iterator<pid_t>(stream), {});
}

class ExternalTestBed final : public TestBed {
 public:
  explicit ExternalTestBed(const ThroughputOptions& options) : options_(options) {}

  Result<MountList> remount() override {
    DCFS_RETURN_IF_ERROR(run_shell_command("exec >&2\n" + options_.remount_command));
    return MountList(options_.mounts.begin(), options_.mounts.end());
  }
  Result<std::vector<pid_t>> list_servers() override { return list_processes(options_.server_pids_command); }
  Result<std::vector<pid_t>> list_mount_daemons() override { return list_processes(options_.mount_pids_command); }
  std::optional<uint64_t> count_fetched_bytes() override { return std::nullopt; }

 private:
  const ThroughputOptions& options_;
};

uint64_t sum_client_reads(const proto::GetClusterStatus::Drive& drive) {
  if (std::cmp_less(drive.read_bytes_size(), kTrafficClassCount)) return 0;
  return drive.read_bytes(static_cast<int>(TrafficClass::kClientRead)) +
         drive.read_bytes(static_cast<int>(TrafficClass::kReadAhead));
}

class ScratchTestBed final : public TestBed {
 public:
  explicit ScratchTestBed(const ThroughputOptions& options) : options_(options) {}

  Status start(uint64_t stored_bytes) {
    LocalClusterShape shape = options_.shape;
    if (shape.drive_size == 0) {
      const uint64_t drive_count = uint64_t{shape.server_count} * shape.drives_per_server;
      shape.drive_size = align_up(kMinDriveSize + kRawBytesPerFileByte * stored_bytes / drive_count, kMiB);
    }
    DCFS_ASSIGN_OR_RETURN(scratch_, ScratchCluster::create(options_.directory, shape, options_.settings));
    scratch_->keep_logs(options_.log_directory);
    if (!options_.has_sparse_drives) DCFS_RETURN_IF_ERROR(scratch_->allocate_drives(shape.drive_size));
    const std::filesystem::path config_path = scratch_->get_cluster().get_client_config_path();
    if (options_.memory_limit != 0) {
      DCFS_ASSIGN_OR_RETURN(ConfigValues config, ConfigValues::load(config_path, kClientConfigKeys));
      config.set("memory_limit", {std::to_string(options_.memory_limit)});
      DCFS_RETURN_IF_ERROR(config.save(config_path, kClientConfigKeys));
    }
    DCFS_ASSIGN_OR_RETURN(client_, ClientRuntime::create(config_path, Role::kClient));
    return {};
  }

  Result<MountList> remount() override {
    scratch_->unmount_all();
    return scratch_->add_mounts(options_.mount_count);
  }

  Result<std::vector<pid_t>> list_servers() override {
    std::vector<pid_t> processes(options_.shape.server_count);
    for (ServerId id = 0; id < processes.size(); ++id) processes[id] = scratch_->get_cluster().get_process(id).pid;
    return processes;
  }

  Result<std::vector<pid_t>> list_mount_daemons() override {
    std::vector<pid_t> processes;
    for (const ProcessIdentity& process : scratch_->get_mount_processes()) {
      if (is_process_running(process)) processes.push_back(process.pid);
    }
    return processes;
  }

  std::optional<uint64_t> count_fetched_bytes() override {
    std::this_thread::sleep_for(kCounterDelay);
    const auto status = client_->get_loop().run_task([&] { return get_cluster_status(client_->get_cluster(), 5s); });
    if (!status.is_ok()) return std::nullopt;
    uint64_t bytes = 0;
    for (const auto& server : status->servers()) {
      for (const auto& drive : server.drives()) bytes += sum_client_reads(drive);
    }
    return bytes;
  }

 private:
  const ThroughputOptions& options_;
  std::unique_ptr<ScratchCluster> scratch_;
  std::unique_ptr<ClientRuntime> client_;
};

}  // namespace

Result<std::unique_ptr<TestBed>> TestBed::create(const ThroughputOptions& options, uint64_t stored_bytes) {
  if (!options.mounts.empty()) return std::unique_ptr<TestBed>(std::make_unique<ExternalTestBed>(options));
  auto test_bed = std::make_unique<ScratchTestBed>(options);
  DCFS_RETURN_IF_ERROR(test_bed->start(stored_bytes));
  return std::unique_ptr<TestBed>(std::move(test_bed));
}

}  // namespace dcfs::bench
