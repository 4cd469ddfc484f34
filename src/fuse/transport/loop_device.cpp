#include "fuse/transport/loop_device.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

namespace dcfs::fuse {
namespace {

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

}  // namespace

Result<UniqueDescriptor> attach_loop_device(int backing_file) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor control, open_descriptor("/dev/loop-control", O_RDWR));
  for (int attempt = 1;; ++attempt) {
    Result<UniqueDescriptor> device = attach_free_loop_device(control.get(), backing_file);
    if (device.is_ok() || attempt == kMaxAttachAttemptCount) return device;
  }
}

Result<UniqueDescriptor> attach_empty_loop_device() {
  const UniqueDescriptor backing_file(::memfd_create("dcfs-mount", MFD_CLOEXEC));
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor device, attach_loop_device(backing_file.get()));
  // Without CONFIG_BLK_DEV_WRITE_MOUNTED, the kernel mounts no device that is open for writing.
  return open_descriptor(fmt::format("/proc/thread-self/fd/{}", device.get()), O_RDONLY);
}

}  // namespace dcfs::fuse
