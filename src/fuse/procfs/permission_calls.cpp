#include "fuse/procfs/permission_calls.h"

#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "common/files.h"
#include "common/inode_number.h"

namespace dcfs::fuse {
namespace {

UniqueDescriptor open_target(uint64_t thread_id, const PermissionCall& call, std::string path) {
  std::string link = call.directory_descriptor == AT_FDCWD ? "cwd" : fmt::format("fd/{}", call.directory_descriptor);
  if (path.starts_with('/')) link = "root";
  for (const std::string_view prefix : {"/proc/self/fd/", "/proc/thread-self/fd/", "/dev/fd/"}) {
    if (!path.starts_with(prefix)) continue;
    path.erase(0, path.find_first_not_of('/', prefix.size()));
    link = "fd";
  }
  const bool is_absolute = path.starts_with('/');
  UniqueDescriptor start(::open(fmt::format("/proc/{}/{}", thread_id, link).c_str(), O_PATH | O_CLOEXEC));
  if (path.empty()) return start;
  const open_how options{.flags = static_cast<uint64_t>(O_PATH | O_CLOEXEC | (call.follows_symlink ? 0 : O_NOFOLLOW)),
                         .mode = 0,
                         .resolve = static_cast<uint64_t>(is_absolute ? RESOLVE_IN_ROOT : 0)};
  int descriptor = -1;
  do {
    descriptor = static_cast<int>(::syscall(SYS_openat2, start.get(), path.c_str(), &options, sizeof(options)));
  } while (descriptor < 0 && errno == EAGAIN);  // A rename or a mount has raced with "..".
  return UniqueDescriptor(descriptor);
}

}  // namespace

std::optional<PermissionCall> parse_permission_call(const SystemCall& call) {
  if (call.is_32_bit) return std::nullopt;
  const std::array<uint64_t, 6>& arguments = call.arguments;
  switch (call.number) {
#ifdef SYS_access
    case SYS_access:
      return PermissionCall{.access = static_cast<int>(arguments[1]), .path_address = arguments[0]};
#endif
    case SYS_faccessat:
    case SYS_faccessat2:
      return PermissionCall{.access = static_cast<int>(arguments[2]),
                            .directory_descriptor = static_cast<int>(arguments[0]),
                            .path_address = arguments[1],
                            .follows_symlink = call.number == SYS_faccessat || !(arguments[3] & AT_SYMLINK_NOFOLLOW)};
    case SYS_chdir:
    case SYS_chroot:
      return PermissionCall{.access = X_OK, .path_address = arguments[0]};
    case SYS_fchdir:
      return PermissionCall{.access = X_OK, .directory_descriptor = static_cast<int>(arguments[0])};
    default:
      return std::nullopt;
  }
}

int find_required_access(uint64_t thread_id, const PermissionCall& call, dev_t device, const proto::Attributes& inode) {
  const std::string path = call.path_address == 0 ? "" : read_thread_path(thread_id, call.path_address);
  const UniqueDescriptor target = open_target(thread_id, call, path);
  struct statx status{};
  if (::statx(target.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != device) {
    return 0;
  }
  if (to_inode_id(status.stx_ino) != inode.inode_id()) return S_ISDIR(inode.mode()) ? X_OK : 0;
  const bool ends_with_dot = std::filesystem::path(path.substr(0, path.find_last_not_of('/') + 1)).filename() == ".";
  return call.access | (ends_with_dot ? X_OK : 0);
}

}  // namespace dcfs::fuse
