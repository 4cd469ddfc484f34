#pragma once

#include <sys/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

// glibc wraps these system calls only from 2.36, and clients run on 2.34.
namespace dcfs::fuse::mount_calls {

inline int fsopen(const char* type, unsigned flags) { return static_cast<int>(::syscall(SYS_fsopen, type, flags)); }
inline int fsconfig(int context, unsigned command, const char* key, const void* value, int auxiliary) {
  return static_cast<int>(::syscall(SYS_fsconfig, context, command, key, value, auxiliary));
}
inline int fsmount(int context, unsigned flags, unsigned attributes) {
  return static_cast<int>(::syscall(SYS_fsmount, context, flags, attributes));
}

}  // namespace dcfs::fuse::mount_calls
