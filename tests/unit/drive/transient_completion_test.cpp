// Completions that show no fault of the device are not reported as errors.
#include <dlfcn.h>
#include <liburing.h>
#include <sys/eventfd.h>

#include "common/files.h"
#include "drive/block_device.h"
#include "runtime/async/event_loop.h"
#include "support/test_pieces.h"

namespace {

std::function<void(io_uring_sqe&)> change_entry;

}  // namespace

// Interposes the function of liburing, to apply `change_entry` to each submission.
extern "C" int io_uring_submit(io_uring* ring) {
  for (unsigned index = ring->sq.sqe_head; change_entry && index != ring->sq.sqe_tail; ++index) {
    change_entry(ring->sq.sqes[index & *ring->sq.kring_mask]);
  }
  return reinterpret_cast<decltype(&io_uring_submit)>(dlsym(RTLD_NEXT, "io_uring_submit"))(ring);
}

namespace dcfs {
namespace {

class TransientCompletionTest : public testing::Test {
 protected:
  void TearDown() override {
    change_entry = nullptr;
    std::filesystem::remove(path_);
  }

  void expect_round_trip() {
    EventLoop("drive-test").run_task([&]() -> Task<> {
      const auto device = *open_block_device(path_, kMiB);
      const Buffer written = Buffer::allocate(4 * kBlockSize);
      const Buffer read = Buffer::allocate(written.size());
      for (size_t index = 0; index < written.size(); ++index) written.data()[index] = index % 251;
      EXPECT_TRUE(is_success(co_await device->write(kBlockSize, {written})));
      EXPECT_TRUE(is_success(co_await device->sync()));
      EXPECT_TRUE(is_success(co_await device->read(kBlockSize, read)));
      EXPECT_TRUE(read.get_string_view() == written.get_string_view());
    });
  }

  const std::filesystem::path path_ = fmt::format("/dev/shm/dcfs-completion-test-{}", getpid());
};

TEST_F(TransientCompletionTest, AnOperationThatGetsEagainIsSubmittedAgain) {
  const UniqueDescriptor empty_counter(eventfd(0, EFD_NONBLOCK));
  uint64_t value = 0;
  int submission_count = 0;
  change_entry = [&](io_uring_sqe& entry) {
    if (++submission_count % 3 == 0) return;
    io_uring_prep_read(&entry, empty_counter.get(), &value, sizeof(value), 0);
    entry.flags = 0;
    entry.rw_flags = RWF_NOWAIT;
  };
  expect_round_trip();
  EXPECT_EQ(submission_count, 9);
}

TEST_F(TransientCompletionTest, ATransferOfLessThanABlockIsContinued) {
  int transfer_count = 0;
  change_entry = [&](io_uring_sqe& entry) {
    if (entry.opcode != IORING_OP_READV && entry.opcode != IORING_OP_WRITEV) return;
    std::bit_cast<iovec*>(entry.addr)->iov_len = 512;
    ++transfer_count;
  };
  expect_round_trip();
  EXPECT_EQ(transfer_count, 64);
}

}  // namespace
}  // namespace dcfs
