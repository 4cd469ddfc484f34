#include "admin/local/background_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <sstream>

#include "common/pointer_array.h"

namespace dcfs {
namespace {

constexpr int kReportDescriptor = 3;
constexpr char kReportVariable[] = "DCFS_REPORT_START";
constexpr std::string_view kSuccessReport = "started";
constexpr Duration kStopTimeout = 10s;

uint64_t read_start_time(pid_t pid) {
  const auto text = read_text_file(fmt::format("/proc/{}/stat", pid));
  if (!text.is_ok()) return 0;
  // Field 2, the command name, may contain spaces.
  std::istringstream fields(text->substr(text->rfind(')') + 1));
  std::string skipped;
  for (int field = 3; field < 22; ++field) fields >> skipped;
  uint64_t start_time = 0;
  fields >> start_time;
  return start_time;
}

// Returns an invalid descriptor if the process is gone.
UniqueDescriptor open_process(const ProcessIdentity& process) {
  UniqueDescriptor descriptor(static_cast<int>(::syscall(SYS_pidfd_open, process.pid, 0)));
  return read_start_time(process.pid) == process.start_time ? std::move(descriptor) : UniqueDescriptor();
}

bool wait_readable(const UniqueDescriptor& descriptor, Duration timeout) {
  pollfd entry{.fd = descriptor.get(), .events = POLLIN};
  return ::poll(&entry, 1, static_cast<int>(std::max(timeout, 0ns) / 1ms)) > 0;
}

bool wait_for_exit(const ProcessIdentity& process, Duration timeout) {
  const UniqueDescriptor descriptor = open_process(process);
  return descriptor.get() < 0 || wait_readable(descriptor, timeout);
}

// The protocol of sd_notify(3), for units of Type=notify.
void notify_service_manager() {
  constexpr std::string_view kMessage = "READY=1";
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  const UniqueDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ::sendto(socket.get(), kMessage.data(), kMessage.size(), 0, reinterpret_cast<const sockaddr*>(&address),
           offsetof(sockaddr_un, sun_path) + length);
}

std::filesystem::path& get_executable_path() {
  static std::filesystem::path path = std::filesystem::read_symlink("/proc/self/exe");
  return path;
}

}  // namespace

void BackgroundProcess::set_executable_path(const std::filesystem::path& path) { get_executable_path() = path; }

Result<BackgroundProcess> BackgroundProcess::spawn(std::vector<std::string> arguments,
                                                   const std::filesystem::path& log_path) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor log, open_descriptor(log_path, O_WRONLY | O_CREAT | O_APPEND));
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "cannot create a pipe");
  BackgroundProcess process;
  process.report_pipe_ = UniqueDescriptor(pipe_ends[0]);
  const UniqueDescriptor write_end(pipe_ends[1]);

  arguments.insert(arguments.begin(), get_executable_path());
  std::vector<std::string> environment{fmt::format("{}=1", kReportVariable)};
  for (char** variable = environ; *variable != nullptr; ++variable) environment.emplace_back(*variable);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, log.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log.get(), STDERR_FILENO);
  posix_spawn_file_actions_adddup2(&actions, write_end.get(), kReportDescriptor);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, kReportDescriptor + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  sigset_t no_signals;
  sigemptyset(&no_signals);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  const int error = posix_spawn(&process.identity_.pid, arguments[0].c_str(), &actions, &attributes,
                                make_pointer_array(arguments).data(), make_pointer_array(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_system_error(error, fmt::format("cannot run {}", arguments[0]));
  process.identity_.start_time = read_start_time(process.identity_.pid);
  return process;
}

Status BackgroundProcess::wait_until_started(Duration timeout) {
  if (!wait_readable(report_pipe_, timeout)) {
    return make_error(ErrorCode::kTimeout, "process {} did not start within {}", identity_.pid,
                      format_duration(timeout));
  }
  DCFS_ASSIGN_OR_RETURN(const std::string report, read_to_end(report_pipe_.get()));
  if (report == kSuccessReport) return {};
  return {ErrorCode::kInternal,
          report.empty() ? fmt::format("process {} ended during start-up", identity_.pid) : report};
}

void report_start(const Status& status) {
  static bool is_pending = std::getenv(kReportVariable) != nullptr;
  if (status.is_ok()) notify_service_manager();
  if (!std::exchange(is_pending, false)) return;
  // Not earlier: autofs blocks every process group but that of mount(8) until the file system is mounted.
  ::setsid();
  const UniqueDescriptor pipe(kReportDescriptor);
  static_cast<void>(write_fully(pipe.get(), status.is_ok() ? kSuccessReport : status.get_message()));
}

void skip_start_report() { ::unsetenv(kReportVariable); }

ProcessIdentity identify_process(pid_t pid) { return {.pid = pid, .start_time = read_start_time(pid)}; }

bool is_process_running(const ProcessIdentity& process) { return !wait_for_exit(process, 0s); }

void send_signal(const ProcessIdentity& process, int signal_number) {
  const UniqueDescriptor descriptor = open_process(process);
  if (descriptor.get() >= 0) ::syscall(SYS_pidfd_send_signal, descriptor.get(), signal_number, nullptr, 0);
}

void stop_processes(const std::vector<ProcessIdentity>& processes, int signal_number) {
  for (const int next_signal : {signal_number, SIGKILL}) {
    for (const ProcessIdentity& process : processes) {
      send_signal(process, next_signal);
      send_signal(process, SIGCONT);
    }
    const auto deadline = std::chrono::steady_clock::now() + kStopTimeout;
    for (const ProcessIdentity& process : processes) {
      const bool has_ended = wait_for_exit(process, deadline - std::chrono::steady_clock::now());
      if (has_ended && process.pid > 0) ::waitpid(process.pid, nullptr, WNOHANG);
    }
  }
}

}  // namespace dcfs
