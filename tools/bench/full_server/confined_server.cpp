#include "bench/full_server/confined_server.h"

#include <fmt/ranges.h>
#include <sched.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <functional>
#include <set>

#include "bench/full_server/fair_server.h"
#include "bench/full_server/model_drive.h"
#include "bench/process_usage.h"
#include "bench/scratch_cluster.h"
#include "server/server_config.h"

namespace dcfs::bench::full_server {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> list_thread_directories(pid_t process) {
  std::vector<fs::path> directories;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/task", process), error); entry != fs::directory_iterator();
       entry.increment(error)) {
    directories.push_back(entry->path());
  }
  return directories;
}

// Returns an empty string if the thread has ended.
std::string read_thread_file(const fs::path& path) {
  Result<std::string> text = read_text_file(path);
  return text.is_ok() ? *std::move(text) : "";
}

bool is_device_thread(const fs::path& thread_directory) {
  const std::string name = read_thread_file(thread_directory / "comm");
  return name.starts_with("iou-wrk") || name.starts_with(kModelDriveThreadName);
}

// The kernel starts workers on demand, so the threads are scanned repeatedly.
void move_device_threads(const std::stop_token& stop_token, RunState& run, pid_t process, const CoreList& cores) {
  constexpr Duration kScanInterval = 100ms;
  std::set<fs::path> moved_workers;
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kScanInterval)) {
    for (const fs::path& thread : list_thread_directories(process)) {
      if (moved_workers.contains(thread) || !is_device_thread(thread)) continue;
      // Older kernels refuse to move a worker.
      if (const Status status = set_thread_cores(std::stoi(thread.filename()), cores); !status.is_ok()) {
        return run.report_progress("io_uring's workers share the server's cores: " + status.get_message());
      }
      moved_workers.insert(thread);
    }
  }
}

}  // namespace

CoreList list_available_cores() {
  cpu_set_t set{};
  ::sched_getaffinity(0, sizeof(set), &set);
  CoreList cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

Status set_thread_cores(pid_t thread, const CoreList& cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  if (::sched_setaffinity(thread, sizeof(set), &set) == 0 || errno == ESRCH) return {};
  return make_system_error(errno, fmt::format("cannot move a thread to the cores {}", fmt::join(cores, ",")));
}

Result<std::unique_ptr<ConfinedServer>> ConfinedServer::start(const Scenario& scenario, const fs::path& directory,
                                                              uint64_t drive_size, const CoreList& server_cores,
                                                              const CoreList& device_cores) {
  std::vector<std::string> drives;
  while (drives.size() < scenario.options.drive_count) {
    drives.push_back(directory / fmt::format("drive-{}", drives.size()));
  }
  ConfigValues config;
  config.set("id", {std::to_string(kRealServer)});
  config.set("address", {scenario.get_control_address(kRealServer)});
  config.set("servers", {scenario.get_manager_address()});
  config.set("credential", {directory / "server.pem"});
  config.set("directory", {directory / "server"});
  config.set("drives", drives);
  config.set("drive_size", {std::to_string(drive_size)});
  config.set("sparse_drive_files", {"true"});
  config.set("encrypt_piece_traffic", {fmt::to_string(!scenario.options.is_network_trusted)});
  const fs::path config_path = directory / "server.toml";
  DCFS_RETURN_IF_ERROR(config.save(config_path, kServerConfigKeys));
  const bool is_fair = scenario.options.mode == FullServerMode::kFair;
  std::vector<std::string> arguments{"server", "--config", config_path};
  if (is_fair) arguments = {"bench", kFairServerCommand, config_path};

  const CoreList own_cores = list_available_cores();
  DCFS_RETURN_IF_ERROR(set_thread_cores(0, server_cores));
  Result<BackgroundProcess> process = BackgroundProcess::spawn(std::move(arguments), directory / "server.log");
  DCFS_RETURN_IF_ERROR(process);
  std::unique_ptr<ConfinedServer> server(new ConfinedServer(process->get_identity()));
  DCFS_RETURN_IF_ERROR(set_thread_cores(0, own_cores));
  DCFS_RETURN_IF_ERROR(process->wait_until_started(kCallTimeout));
  server->worker_mover_ = std::jthread(move_device_threads, std::ref(scenario.run), server->process_.pid, device_cores);
  if (is_fair) {
    server->model_drive_bytes_ = drives.size() * drive_size;
  } else {
    DCFS_RETURN_IF_ERROR(allocate_drive_files(drives, drive_size));
  }
  return server;
}

ConfinedServer::~ConfinedServer() {
  worker_mover_ = {};
  stop_processes({process_}, SIGKILL);
}

// The server's own threads last as long as it does, and the kernel's workers do not.
ConfinedServer::Usage ConfinedServer::read_usage() const {
  const ProcessUsage total = read_process_usage({process_.pid});
  double cpu_seconds = 0;
  for (const fs::path& thread : list_thread_directories(process_.pid)) {
    if (is_device_thread(thread)) continue;
    cpu_seconds += to_seconds(Duration(std::strtoll(read_thread_file(thread / "schedstat").c_str(), nullptr, 10)));
  }
  return {cpu_seconds, std::max(0.0, total.cpu_seconds - cpu_seconds),
          total.max_resident_size - std::min(total.max_resident_size, model_drive_bytes_), total.max_descriptor_count};
}

}  // namespace dcfs::bench::full_server
