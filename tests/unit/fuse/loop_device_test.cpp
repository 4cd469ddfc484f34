#include "fuse/transport/loop_device.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

namespace dcfs::fuse {
namespace {

// A kernel with bdev_allow_write_mounted=0 needs both for a writable mount.
TEST(LoopDeviceTest, AnEmptyDeviceIsWritableAndHasNoWriter) {
  if (::access("/dev/loop-control", W_OK) != 0) GTEST_SKIP() << "needs a loop device";
  const Result<UniqueDescriptor> device = attach_empty_loop_device();
  ASSERT_TRUE(device.is_ok()) << device.get_status().to_string();
  EXPECT_EQ(::fcntl(device->get(), F_GETFL) & O_ACCMODE, O_RDONLY);
  int is_read_only = 1;
  ASSERT_EQ(::ioctl(device->get(), BLKROGET, &is_read_only), 0);
  EXPECT_EQ(is_read_only, 0);
}

}  // namespace
}  // namespace dcfs::fuse
