#include "bench/faults/mount_control.h"

#include <sys/mount.h>

#include <csignal>
#include <fstream>
#include <regex>
#include <thread>

#include "admin/local/mount_process.h"

namespace dcfs::bench {
namespace {

namespace fs = std::filesystem;

void detach_mounts(const std::vector<fs::path>& mount_points) {
  for (const fs::path& path : mount_points) {
    if (::umount2(path.c_str(), MNT_DETACH) == 0) continue;  // Root needs no fusermount3.
    std::ignore = std::system(fmt::format("fusermount3 -uzq {:?}", path.string()).c_str());
  }
}

}  // namespace

MountControl::~MountControl() {
  stop_processes(processes_, SIGTERM);
  detach_mounts(dead_mount_points_);
}

Status MountControl::add_client() {
  mounts_.push_back(config_path_.parent_path() / fmt::format("client-{}", processes_.size()));
  processes_.emplace_back();
  return start_daemon(mounts_.size() - 1);
}

Status MountControl::pause_client(size_t index) {
  DCFS_RETURN_IF_ERROR(check_running(index));
  fault_log_.begin_outage({.client = index, .may_fail_operations = true, .is_client_alive = true});
  send_signal(processes_[index], SIGSTOP);
  return {};
}

Status MountControl::kill_client(size_t index) {
  DCFS_RETURN_IF_ERROR(check_running(index));
  fault_log_.begin_outage({.client = index, .may_fail_operations = true});
  killed_clients_.insert(index);
  if (restarts_mounts_) {
    send_signal(processes_[index], SIGKILL);  // Waiting for the exit would prolong an outage of the servers.
  } else {
    stop_processes({processes_[index]}, SIGKILL);
    dead_mount_points_.push_back(fs::read_symlink(mounts_[index]));
  }
  return {};
}

Status MountControl::restore_client(size_t index) {
  if (killed_clients_.erase(index) > 0) {
    DCFS_RETURN_IF_ERROR(restarts_mounts_ ? wait_for_successor(index) : start_daemon(index));
  } else {
    DCFS_RETURN_IF_ERROR(check_running(index));
    send_signal(processes_[index], SIGCONT);
  }
  fault_log_.end_outage(index);
  return {};
}

Status MountControl::check_running(size_t index) const {
  if (is_process_running(processes_[index])) return {};
  return make_error(ErrorCode::kInternal, "the mount daemon of client {} ended by itself", index);
}

Status MountControl::start_daemon(size_t index) {
  const fs::path directory = config_path_.parent_path();
  const fs::path mount_point = directory / fmt::format("mount-{}", start_count_++);
  DCFS_RETURN_IF_ERROR(ensure_directory(mount_point));
  std::vector<std::string> options = prepare_benchmark_mount();
  if (!restarts_mounts_) options.emplace_back("norestart");
  DCFS_ASSIGN_OR_RETURN(processes_[index],
                        start_mount_process(config_path_, mount_point, get_log_path(index), options));
  std::error_code error;
  fs::create_symlink(mount_point, directory / "new-link", error);
  if (!error) fs::rename(directory / "new-link", mounts_[index], error);
  return error ? make_system_error(error.value(), fmt::format("cannot link to {}", mount_point.string())) : Status();
}

Status MountControl::wait_for_successor(size_t index) {
  const std::regex pattern(R"(process (\d+) has restarted the mount)");
  const auto deadline = std::chrono::steady_clock::now() + 1min;
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(20ms)) {
    std::ifstream log(get_log_path(index));
    pid_t last_pid = 0;
    std::smatch match;
    for (std::string line; std::getline(log, line);) {
      if (line.find("restarted") != std::string::npos && std::regex_search(line, match, pattern))
        last_pid = std::stoi(match[1]);
    }
    if (last_pid == 0 || last_pid == processes_[index].pid) continue;
    processes_[index] = identify_process(last_pid);
    return {};
  }
  return make_error(ErrorCode::kInternal, "the mount daemon of client {} was not restarted", index);
}

fs::path MountControl::get_log_path(size_t index) const {
  return config_path_.parent_path() / fmt::format("logs/client-{}.log", index);
}

}  // namespace dcfs::bench
