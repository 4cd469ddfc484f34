#include "fuse/supervisor/unmount_probe.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include "fuse/transport/notifications.h"

namespace dcfs::fuse {

UnmountProbe::UnmountProbe(int device, int end_pipe) {
  std::promise<int> opened;
  std::future<int> descriptor = opened.get_future();
  thread_ = std::async(std::launch::async, [device, end_pipe, opened = std::move(opened)]() mutable {
    opened.set_value(::open("/proc/thread-self/wchan", O_RDONLY | O_CLOEXEC));
    for (pollfd end{.fd = end_pipe}; ::poll(&end, 1, kInterval / 1ms) <= 0;) invalidate_attributes(device, /*inode=*/0);
  });
  wait_channel_ = UniqueDescriptor(descriptor.get());
}

bool UnmountProbe::is_unmount_blocked() const {
  std::array<char, 64> buffer{};
  const ssize_t size = ::pread(wait_channel_.get(), buffer.data(), buffer.size(), 0);
  const std::string_view function(buffer.data(), std::max<ssize_t>(size, 0));
  // The compiler can have inlined the first into the second.
  return function.starts_with("fuse_notify") || function.starts_with("fuse_dev_do_write");
}

}  // namespace dcfs::fuse
