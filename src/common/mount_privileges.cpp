#include "common/mount_privileges.h"

#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>
#include <vector>

#include "common/files.h"

namespace dcfs {
namespace {

constexpr ino_t kInitialUserNamespaceInode = 0xEFFFFFFD;  // The kernel's PROC_USER_INIT_INO.

constexpr auto kRequiredCapabilities = std::to_array<std::pair<int, std::string_view>>({
    {CAP_SYS_PTRACE, "CAP_SYS_PTRACE"},
    {CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"},
    {CAP_SYS_ADMIN, "CAP_SYS_ADMIN"},
});

bool has_capability(int capability) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return ::syscall(SYS_capget, &header, sets.data()) == 0 &&
         (sets[CAP_TO_INDEX(capability)].effective & CAP_TO_MASK(capability)) != 0;
}

bool is_in_initial_user_namespace() {
  struct stat status{};
  return ::stat("/proc/self/ns/user", &status) != 0 || status.st_ino == kInitialUserNamespaceInode;
}

// A seccomp filter or the kernel's configuration can remove the call.
bool has_process_vm_readv() {
  char byte = 0;
  const iovec segment{&byte, 1};
  return ::process_vm_readv(::getpid(), &segment, 1, &segment, 1, 0) == 1;
}

}  // namespace

bool can_administer_all_namespaces() { return has_capability(CAP_SYS_ADMIN) && is_in_initial_user_namespace(); }

bool has_proc_of_own_pid_namespace() {
  // The field has one id for each PID namespace, from that of /proc down to that of the process.
  const Result<std::string> status = read_text_file("/proc/self/status");
  return status.is_ok() && (status->find("\nNSpid:") == std::string::npos ||
                            status->find(fmt::format("\nNSpid:\t{}\n", ::getpid())) != std::string::npos);
}

Status check_mount_privileges() {
  std::vector<std::string_view> missing;
  for (const auto& [capability, name] : kRequiredCapabilities) {
    if (!has_capability(capability)) missing.push_back(name);
  }
  if (!is_in_initial_user_namespace()) missing.emplace_back("the initial user namespace");
  if (!has_proc_of_own_pid_namespace()) {
    missing.emplace_back("a /proc of its own PID namespace");
  } else if (::access("/proc/self/syscall", F_OK) != 0) {
    missing.emplace_back("a kernel with /proc/PID/syscall");
  }
  if (!has_process_vm_readv()) missing.emplace_back("the system call process_vm_readv");
  if (const auto scope = read_text_file("/proc/sys/kernel/yama/ptrace_scope"); scope.is_ok() && scope->starts_with('3'))
    missing.emplace_back("a kernel.yama.ptrace_scope below 3");
  if (missing.empty()) return {};
  return make_error(ErrorCode::kNotPermitted, "a mount must see and trace its callers, but this process lacks {}",
                    fmt::join(missing, ", "));
}

}  // namespace dcfs
