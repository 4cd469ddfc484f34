#include "drive/io_ring.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

namespace dcfs::drive {
namespace {

// Far more than the kernel's queues hold.
constexpr int kOperationCount = 1000;

std::shared_ptr<FileOperation> start_read(IoRing& ring) {
  const Buffer buffer = Buffer::allocate(1);
  const auto operation = std::make_shared<FileOperation>(
      FileOperation{FileOperation::Kind::kRead, 0, {buffer}, {{buffer.data(), buffer.size()}}});
  ring.start_operation(operation);
  return operation;
}

// An empty pipe stands in for the hung drive.
TEST(IoRing, AHungFileBlocksNeitherAnotherFileNorItsOwnDestruction) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const UniqueDescriptor write_end(descriptors[1]);
  std::weak_ptr<FileOperation> hung_operation;
  EventLoop loop("ring-test");
  loop.run_task([&]() -> Task<> {
    const auto hung_ring = *IoRing::create(UniqueDescriptor(descriptors[0]));
    const auto healthy_ring = *IoRing::create(*open_descriptor("/dev/zero", O_RDONLY));
    for (int index = 0; index < kOperationCount; ++index) hung_operation = start_read(*hung_ring);
    std::vector<std::shared_ptr<FileOperation>> reads(kOperationCount);
    for (auto& read : reads) read = start_read(*healthy_ring);
    for (const auto& read : reads) EXPECT_EQ(co_await read->result.wait(), 1);
  });
  EXPECT_FALSE(hung_operation.expired()) << "the kernel still refers to the buffer";

  ASSERT_TRUE(write_fully(write_end.get(), std::string(kOperationCount, 'x')).is_ok());
  pollfd read_end_closed{.fd = write_end.get()};
  ASSERT_EQ(poll(&read_end_closed, 1, 60'000), 1);
  EXPECT_TRUE(hung_operation.expired());
}

}  // namespace
}  // namespace dcfs::drive
