#include "fuse/upgrade/inherited_mount.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <boost/algorithm/string.hpp>
#include <csignal>
#include <fstream>
#include <sstream>

#include "client/upgrade/state_archive.h"
#include "common/pointer_array.h"
#include "common/scope_exit.h"
#include "fuse/supervisor/supervisor_process.h"
#include "fuse/upgrade/mount_dependencies.h"

namespace dcfs::fuse {
namespace {

// Its value is the version of the state, a space, and the descriptor of the memfd.
constexpr char kStateVariable[] = "DCFS_MOUNT_STATE";

class MountSerializer : public client::StateArchive<MountSerializer> {
 public:
  void transfer_record(InheritedMount& mount) {
    transfer(mount.lineage_id, mount.is_dry_run, mount.channel, mount.supervisor_id,
             mount.supervisor_lifetime_descriptor, mount.upgrade_request_id, mount.deferred_requests,
             mount.client_state, mount.tables, mount.page_records_descriptor);
  }
  void transfer_record(ChannelState& channel) {
    transfer(channel.connection_descriptor, channel.init_request, channel.max_page_count, channel.mount_path,
             channel.mount_device, channel.is_block_mount, channel.loop_descriptor,
             channel.backing_connection_descriptor, channel.restart_memory_descriptor);
  }
};

Result<UniqueDescriptor> create_memory_file(std::string_view contents) {
  UniqueDescriptor file(::memfd_create("dcfs-upgrade", MFD_CLOEXEC));
  if (file.get() < 0) return make_system_error(errno, "cannot create a memfd");
  DCFS_RETURN_IF_ERROR(write_fully(file.get(), contents));
  return file;
}

std::string get_descriptor_path(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

void set_close_on_exec_for_all() { ::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC); }

Result<std::string> read_command_line() { return read_text_file("/proc/self/cmdline"); }

// The arguments of execve(2).
struct Invocation {
  static Result<Invocation> create(InheritedMount mount, Result<std::string> command_line = read_command_line()) {
    Invocation invocation;
    const std::string state = MountSerializer().save(mount);
    if (state.size() > INT_MAX) {
      return make_error(ErrorCode::kOutOfRange, "the mount's state has {} bytes, above {}", state.size(), INT_MAX);
    }
    DCFS_ASSIGN_OR_RETURN(invocation.state_file, create_memory_file(state));
    DCFS_RETURN_IF_ERROR(command_line);
    std::istringstream stream(*std::move(command_line));
    for (std::string argument; std::getline(stream, argument, '\0');) invocation.arguments.push_back(argument);
    invocation.variables = {
        fmt::format("{}={} {}", kStateVariable, client::kStateVersion, invocation.state_file.get())};
    for (char** variable = environ; *variable != nullptr; ++variable) {
      std::string filtered = remove_paths_through_mount(*variable, mount.channel.mount_device);
      if (!filtered.empty()) invocation.variables.push_back(std::move(filtered));
    }
    return invocation;
  }

  UniqueDescriptor state_file;
  std::vector<std::string> arguments;
  std::vector<std::string> variables;
};

}  // namespace

sigset_t make_stop_signal_set() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : kStopSignals) sigaddset(&signals, signal_number);
  return signals;
}

Result<std::optional<InheritedMount>> take_inherited_mount() {
  const char* value = std::getenv(kStateVariable);
  if (value == nullptr) return std::optional<InheritedMount>();
  uint64_t version = 0;
  int descriptor = -1;
  std::istringstream(value) >> version >> descriptor;
  if (version == 0 || version > client::kStateVersion) {
    return make_error(ErrorCode::kUnsupported, "the mount's state has version {}, and this program supports 1 to {}",
                      version, client::kStateVersion);
  }
  ::unsetenv(kStateVariable);
  const UniqueDescriptor file(descriptor);
  std::ostringstream state;
  if (!(state << std::ifstream(get_descriptor_path(descriptor)).rdbuf())) {
    return make_error(ErrorCode::kIoError, "cannot read the mount's state from descriptor {}", descriptor);
  }
  InheritedMount mount;
  MountSerializer().load(state.view(), mount);
  set_close_on_exec_for_all();
  // The kernel has named the process after the descriptor of its executable.
  ::prctl(PR_SET_NAME, program_invocation_short_name);
  return std::optional(std::move(mount));
}

Task<Status> run_dry_run(int executable, InheritedMount mount) {
  mount.is_dry_run = true;
  DCFS_CO_ASSIGN_OR_RETURN(Invocation invocation, Invocation::create(std::move(mount)));
  DCFS_CO_ASSIGN_OR_RETURN(const UniqueDescriptor output, create_memory_file(""));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, invocation.state_file.get(), invocation.state_file.get());
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDERR_FILENO);
  pid_t process_id = 0;
  const int error =
      posix_spawn(&process_id, get_descriptor_path(executable).c_str(), &actions, nullptr,
                  make_pointer_array(invocation.arguments).data(), make_pointer_array(invocation.variables).data());
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) co_return make_system_error(error, "cannot run the new program");
  std::optional<int> wait_status;
  const client::ScopeExit kill_if_cancelled([&] {
    if (wait_status) return;
    ::kill(process_id, SIGKILL);
    reap_child_in_background(process_id);
  });
  wait_status = co_await wait_for_child(process_id);
  if (wait_status == 0) co_return Status();
  DCFS_CO_ASSIGN_OR_RETURN(const std::string message, read_text_file(get_descriptor_path(output.get())));
  co_return make_error(ErrorCode::kIoError, "the dry run of the new program ended with wait status {:#x}: {}",
                       *wait_status, boost::trim_copy(message));
}

Status execute_successor(int executable, InheritedMount mount) {
  std::vector<int> descriptors = mount.channel.list_descriptors();
  descriptors.push_back(mount.supervisor_lifetime_descriptor);
  DCFS_ASSIGN_OR_RETURN(Invocation invocation, Invocation::create(std::move(mount)));
  descriptors.push_back(invocation.state_file.get());
  set_close_on_exec_for_all();
  for (const int descriptor : descriptors) ::fcntl(descriptor, F_SETFD, 0);
  // These signals stay pending until the next program has installed its handlers.
  const sigset_t stop_signals = make_stop_signal_set();
  sigset_t previous_mask;
  pthread_sigmask(SIG_BLOCK, &stop_signals, &previous_mask);
  ::execve(get_descriptor_path(executable).c_str(), make_pointer_array(invocation.arguments).data(),
           make_pointer_array(invocation.variables).data());
  Status status = make_system_error(errno, "cannot execute the new program");
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  set_close_on_exec_for_all();
  return status;
}

Status enable_restart(const RestartMemory& memory, InheritedMount mount) {
  DCFS_ASSIGN_OR_RETURN(std::string command_line, read_command_line());
  const std::string state = MountSerializer().save(mount, command_line);
  RestartMemory::Header& header = memory.get_header();
  header.mount_size = state.copy(header.mount.data(), header.mount.size());
  if (header.mount_size < state.size()) {
    return make_error(ErrorCode::kOutOfRange, "the mount's arguments need {} bytes, above {}", state.size(),
                      header.mount.size());
  }
  header.is_restartable = true;
  return {};
}

Status spawn_successor(const RestartMemory& memory, int lifetime_reader, int page_records) {
  InheritedMount mount;
  std::string command_line;
  MountSerializer().load({memory.get_header().mount.data(), memory.get_header().mount_size}, mount, command_line);
  // The pipe hangs up again if the successor ends before it has replaced this supervisor.
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor lifetime_writer,
                        open_descriptor(get_descriptor_path(lifetime_reader), O_WRONLY));
  mount.supervisor_id = ::getpid();
  mount.supervisor_lifetime_descriptor = lifetime_writer.get();
  mount.page_records_descriptor = page_records;
  std::vector<int> descriptors = mount.channel.list_descriptors();
  DCFS_ASSIGN_OR_RETURN(Invocation invocation, Invocation::create(std::move(mount), command_line));
  descriptors.insert(descriptors.end(), {lifetime_writer.get(), page_records, invocation.state_file.get()});
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int descriptor : descriptors) posix_spawn_file_actions_adddup2(&actions, descriptor, descriptor);
  const sigset_t stop_signals = make_stop_signal_set();
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &stop_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  const int error =
      posix_spawn(nullptr, "/proc/self/exe", &actions, &attributes, make_pointer_array(invocation.arguments).data(),
                  make_pointer_array(invocation.variables).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error == 0 ? Status() : make_system_error(error, "cannot run /proc/self/exe");
}

}  // namespace dcfs::fuse
