#include "fuse/transport/block_mount.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <cstring>
#include <future>

#include "fuse/transport/mount_calls.h"

namespace dcfs::fuse {
namespace {

// Changes the root directory of the calling thread to one in which `path` is the block device `device`.
Status enter_root_with_device(const std::filesystem::path& path, int device) {
  const UniqueDescriptor context(mount_calls::fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (context.get() < 0 || mount_calls::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return make_system_error(errno, "cannot create a tmpfs");
  }
  const UniqueDescriptor root(mount_calls::fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  if (root.get() < 0 || ::fchdir(root.get()) != 0 || ::chroot(".") != 0) {
    return make_system_error(errno, "cannot change the root directory of a thread");
  }
  std::error_code ignored_error;  // mknod(2) reports it.
  std::filesystem::create_directories(path.parent_path(), ignored_error);
  struct stat status{};
  if (::fstat(device, &status) != 0 || ::mknod(path.c_str(), S_IFBLK | S_IRUSR | S_IWUSR, status.st_rdev) != 0) {
    return make_system_error(errno, "cannot create a device node");
  }
  return {};
}

}  // namespace

bool is_kernel_at_least(const char* version) {
  utsname system{};
  return ::uname(&system) == 0 && ::strverscmp(system.release, version) >= 0;
}

bool kernel_sends_syncfs() { return is_kernel_at_least("6.18"); }

Result<UniqueDescriptor> mount_on_block_device(int device, const std::filesystem::path& mount_point,
                                               const KernelOptions& options, uint32_t max_read_size) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor target, open_descriptor(mount_point, O_PATH));
  DCFS_ASSIGN_OR_RETURN(UniqueDescriptor connection, open_descriptor("/dev/fuse", O_RDWR));
  const std::string data =
      fmt::format("fd={},rootmode={:o},user_id=0,group_id={},default_permissions,allow_other,max_read={},blksize={}",
                  connection.get(), S_IFDIR, ::getgid(), max_read_size, ::getpagesize());
  const auto mount_with_source = [&](const std::string& source, bool creates_source) -> Status {
    if (::unshare(CLONE_FS) != 0) return make_system_error(errno, "cannot unshare the directories of a thread");
    if (creates_source) DCFS_RETURN_IF_ERROR(enter_root_with_device(source, device));
    if (::fchdir(target.get()) != 0 ||
        ::mount(source.c_str(), ".", "fuseblk.dcfs", options.mount_flags, data.c_str()) != 0) {
      return make_system_error(errno, errno == EBUSY ? "cannot mount the type fuseblk, which before Linux 6.18 needs "
                                                       "the kernel parameter bdev_allow_write_mounted=1"
                                                     : "cannot mount the type fuseblk");
    }
    return {};
  };
  // The source must be a path of the block device, but `mount -a` recognizes an entry of fstab by it.
  if (std::async(std::launch::async, mount_with_source, options.source, true).get().is_ok()) return connection;
  // The device's own path needs neither CAP_MKNOD nor CAP_SYS_CHROOT.
  std::error_code ignored_error;  // mount(2) reports it.
  const std::string path = std::filesystem::read_symlink(fmt::format("/proc/thread-self/fd/{}", device), ignored_error);
  DCFS_RETURN_IF_ERROR(std::async(std::launch::async, mount_with_source, path, false).get());
  return connection;
}

// An exit releases its namespaces before its files, and the mounts of a namespace that a file releases after them all.
UniqueDescriptor pin_mount_namespace() {
  return UniqueDescriptor(::open("/proc/thread-self/ns/mnt", O_RDONLY | O_CLOEXEC));
}

}  // namespace dcfs::fuse
