#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "common/files.h"
#include "common/units.h"

namespace dcfs {

// Names one process, even after its pid has been reused.
struct ProcessIdentity {
  pid_t pid = 0;
  uint64_t start_time = 0;  // Field 22 of /proc/PID/stat.
};

// A `dcfs` subcommand that outlives its parent. Once started, it has its own session.
class BackgroundProcess {
 public:
  // Makes spawn() run `path` instead of this process's executable. Call it before starting any thread.
  static void set_executable_path(const std::filesystem::path& path);
  // Runs this executable with `arguments`, and appends its output to `log_path`.
  static Result<BackgroundProcess> spawn(std::vector<std::string> arguments, const std::filesystem::path& log_path);

  const ProcessIdentity& get_identity() const { return identity_; }
  // Returns what the process passes to report_start(), or an error if it ends first or `timeout` passes.
  Status wait_until_started(Duration timeout);

 private:
  ProcessIdentity identity_;
  UniqueDescriptor report_pipe_;
};

// Tells systemd of a successful start, and the parent of a BackgroundProcess the result of the first call.
void report_start(const Status& status);
// For a process whose previous program has reported to the parent. Call it before starting any thread.
void skip_start_report();

ProcessIdentity identify_process(pid_t pid);
bool is_process_running(const ProcessIdentity& process);
// Does nothing if the process has ended.
void send_signal(const ProcessIdentity& process, int signal_number);
// Sends `signal_number`, and SIGKILL if that is not enough. Returns once the processes have ended.
void stop_processes(const std::vector<ProcessIdentity>& processes, int signal_number);

}  // namespace dcfs
