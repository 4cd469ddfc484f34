#include "fuse/upgrade/upgrade_request.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/fsuid.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <array>

#include "cluster/access/team_credentials.h"
#include "common/mount_privileges.h"
#include "common/scope_exit.h"
#include "fuse/procfs/thread_inspection.h"
#include "fuse/upgrade/request_gate.h"

namespace dcfs::fuse {
namespace {

// Null-terminated, and empty on success.
using ErrorMessage = std::array<char, 2048>;
// All releases must agree on it.
constexpr uint32_t kUpgradeCommand = _IOR(0xDC, 0xF5, ErrorMessage);

Status check_caller_privileges(const fuse_in_header& request) {
  const uint64_t capabilities = get_capabilities(::gettid(), ::geteuid(), ::getegid());
  if (request.uid != ::geteuid() || (capabilities & ~get_capabilities(request.pid, ::geteuid(), ::getegid())) != 0) {
    return make_error(ErrorCode::kNotPermitted, "the caller needs the mount's user id {} and capabilities {:#x}",
                      ::geteuid(), capabilities);
  }
  for (const char* name : {"mnt", "pid", "user"}) {
    std::error_code error;
    const auto caller_namespace =
        std::filesystem::read_symlink(fmt::format("/proc/{}/ns/{}", request.pid, name), error);
    if (error == std::errc::permission_denied) {
      return make_error(ErrorCode::kNotPermitted,
                        "the mount lacks CAP_SYS_PTRACE, so it can inspect only a caller with exactly its own group id "
                        "{}, capabilities {:#x} and user namespace. Run the command like the mount, or through setpriv",
                        ::getegid(), capabilities);
    }
    if (error || caller_namespace != std::filesystem::read_symlink(fmt::format("/proc/self/ns/{}", name), error)) {
      return make_error(ErrorCode::kNotPermitted, "the caller must be in the {} namespace of the mount's process {}",
                        name, ::getpid());
    }
  }
  return {};
}

// A mount squashes only user 0, so root opens its directory as another user with the same capabilities.
Result<UniqueDescriptor> open_mount_point(const std::filesystem::path& mount_point) {
  Result<UniqueDescriptor> directory = open_descriptor(mount_point, O_RDONLY | O_DIRECTORY);
  if (directory.get_code() != ErrorCode::kPermissionDenied || ::geteuid() != 0) return directory;
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
  if (::syscall(SYS_capget, &header, capabilities.data()) != 0) return directory;
  const int is_dumpable = ::prctl(PR_GET_DUMPABLE);
  // A change of the user id also changes the effective capabilities and the dumpable flag.
  const auto set_user_id = [&](uid_t user_id) {
    ::setfsuid(user_id);
    ::syscall(SYS_capset, &header, capabilities.data());
    ::prctl(PR_SET_DUMPABLE, is_dumpable);
  };
  set_user_id(kSquashedId);
  const client::ScopeExit restore_user_id([&] { set_user_id(0); });
  return open_descriptor(mount_point, O_RDONLY | O_DIRECTORY);
}

}  // namespace

Status request_upgrade(const std::filesystem::path& mount_point) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor directory, open_mount_point(mount_point));
  const std::string context = "cannot upgrade " + mount_point.string();
  ErrorMessage message{};
  if (::ioctl(directory.get(), kUpgradeCommand, message.data()) != 0) {
    if (errno != ENOTTY && errno != ENOSYS) return make_system_error(errno, context);
    return make_error(ErrorCode::kUnsupported,
                      "{}: it is not a dcfs mount, or one of release 0.3.0 or earlier, which needs an unmount",
                      context);
  }
  message.back() = '\0';
  if (message.front() == '\0') return {};
  return make_error(ErrorCode::kIoError, "{}, which keeps its present program: {}", context, message.data());
}

bool is_upgrade_request(std::string_view request) {
  return read_request_field<fuse_in_header>(request).opcode == FUSE_IOCTL &&
         read_request_field<fuse_ioctl_in>(request, sizeof(fuse_in_header)).cmd == kUpgradeCommand;
}

// The caller cannot exit or call execve(2) before the reply, so its thread id is not reused meanwhile.
Result<UniqueDescriptor> open_caller_executable(const fuse_in_header& request, dev_t mount_device) {
  if (!has_proc_of_own_pid_namespace()) {
    return Status(ErrorCode::kNotPermitted,
                  "the mount cannot identify the caller: its /proc is of another PID namespace");
  }
  DCFS_RETURN_IF_ERROR(check_caller_privileges(request));
  DCFS_ASSIGN_OR_RETURN(UniqueDescriptor file, open_descriptor(fmt::format("/proc/{}/exe", request.pid), O_PATH));
  struct statx status{};
  if (::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) {
    return make_system_error(errno, "cannot stat the new program");
  }
  if (makedev(status.stx_dev_major, status.stx_dev_minor) == mount_device) {
    return Status(ErrorCode::kInvalidArgument, "the new program is a file of this mount; copy it to a local directory");
  }
  return file;
}

std::string make_upgrade_reply(const Status& status) {
  std::string reply(sizeof(fuse_ioctl_out) + sizeof(ErrorMessage), '\0');
  status.get_message().copy(reply.data() + sizeof(fuse_ioctl_out), sizeof(ErrorMessage) - 1);
  return reply;
}

}  // namespace dcfs::fuse
