#include "fuse/block_mount.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <cstring>
#include <future>

namespace dcfs::fuse {
namespace {

// Earlier kernels send no SYNCFS, and some send the RELEASE of such a mount synchronously, which can deadlock.
constexpr const char* kMinKernelRelease = "6.18";
// Each other process that starts at the same time can take the free loop device first.
constexpr int kMaxAttachAttemptCount = 1024;

Result<UniqueDescriptor> attach_free_loop_device(int control, int backing_file) {
  const int index = ::ioctl(control, LOOP_CTL_GET_FREE);
  if (index < 0) return make_system_error(errno, "cannot find a free loop device");
  DCFS_ASSIGN_OR_RETURN(UniqueDescriptor device, open_descriptor(fmt::format("/dev/loop{}", index), O_RDWR));
  loop_config config{};
  config.fd = backing_file;
  config.info.lo_flags = LO_FLAGS_AUTOCLEAR;
  if (::ioctl(device.get(), LOOP_CONFIGURE, &config) == 0) return device;
  return make_system_error(errno, fmt::format("cannot attach /dev/loop{}", index));
}

Result<UniqueDescriptor> attach_empty_loop_device() {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor control, open_descriptor("/dev/loop-control", O_RDWR));
  const UniqueDescriptor backing_file(::memfd_create("dcfs-mount", MFD_CLOEXEC));
  for (int attempt = 1;; ++attempt) {
    Result<UniqueDescriptor> device = attach_free_loop_device(control.get(), backing_file.get());
    if (device.is_ok() || attempt == kMaxAttachAttemptCount) return device;
  }
}

// Gives the calling thread a root directory of its own, in which `path` is the block device `device`.
Status enter_root_with_device(const std::filesystem::path& path, int device) {
  const UniqueDescriptor context(::fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (context.get() < 0 || ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return make_system_error(errno, "cannot create a tmpfs");
  }
  const UniqueDescriptor root(::fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  if (root.get() < 0 || ::unshare(CLONE_FS) != 0 || ::fchdir(root.get()) != 0 || ::chroot(".") != 0) {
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

Result<UniqueDescriptor> mount_on_loop_device(const std::filesystem::path& mount_point, const KernelOptions& options,
                                              uint32_t max_read_size) {
  utsname system{};
  if (::uname(&system) != 0 || ::strverscmp(system.release, kMinKernelRelease) < 0) {
    return make_error(ErrorCode::kUnsupported, "Linux {} is older than {}", system.release, kMinKernelRelease);
  }
  if (::geteuid() != 0) return make_error(ErrorCode::kUnsupported, "user {} is not root", ::geteuid());
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor loop_device, attach_empty_loop_device());
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor target, open_descriptor(mount_point, O_PATH));
  DCFS_ASSIGN_OR_RETURN(UniqueDescriptor connection, open_descriptor("/dev/fuse", O_RDWR));
  const std::string data =
      fmt::format("fd={},rootmode={:o},user_id=0,group_id={},default_permissions,allow_other,max_read={},blksize={}",
                  connection.get(), S_IFDIR, ::getgid(), max_read_size, ::getpagesize());
  // The source must be a path of the block device, but `mount -a` recognizes an entry of fstab by it.
  const auto mount_with_source = [&]() -> Status {
    DCFS_RETURN_IF_ERROR(enter_root_with_device(options.source, loop_device.get()));
    if (::fchdir(target.get()) != 0 ||
        ::mount(options.source.c_str(), ".", "fuseblk.dcfs", options.mount_flags, data.c_str()) != 0) {
      return make_system_error(errno, "cannot mount the type fuseblk");
    }
    return {};
  };
  DCFS_RETURN_IF_ERROR(std::async(std::launch::async, mount_with_source).get());
  return connection;
}

// An exit releases its namespaces before its files, and the mounts of a namespace that a file releases after them all.
UniqueDescriptor pin_mount_namespace() {
  return UniqueDescriptor(::open("/proc/thread-self/ns/mnt", O_RDONLY | O_CLOEXEC));
}

}  // namespace dcfs::fuse
