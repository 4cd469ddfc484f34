#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>

#include "fuse/coherence/writes/asynchronous_appends.h"
#include "simulation/fuse/fake_caller_inspector.h"

namespace dcfs::fuse {
namespace {

using enum WritePlacement;

// Another client has extended the file from kOldSize to kSize.
class AppendDetectionTest : public FakeCallerTest {
 protected:
  static constexpr uint64_t kOldSize = 100;
  static constexpr uint64_t kSize = 5000;
  static constexpr uint64_t kPartLength = 1000;

  AppendDetectionTest() { offsets_.add(kSize); }

  // For a request of the maximum length, which then ends with `status`.
  Result<WritePlacement> find_placement(uint64_t offset, int flags = 0, const Status& status = {}) {
    return run_task([&]() -> Task<Result<WritePlacement>> {
      Transfer transfer = make_write(offset, kPartLength, flags);
      AsynchronousAppends::Write write(appends_, offsets_, transfer, /*has_max_length=*/true);
      const auto placement =
          co_await write.find_placement(transfer, Buffer::copy_from(buffer_.substr(0, kPartLength)), kSize, workers_);
      if (!status.is_ok()) write.record_failure(status);
      co_return placement;
    });
  }
  void submit_write(uint64_t offset, int flags) {
    block_.aio_lio_opcode = IOCB_CMD_PWRITE;
    block_.aio_fildes = kDescriptor;
    block_.aio_buf = get_address(buffer_.data());
    block_.aio_nbytes = buffer_.size();
    block_.aio_offset = static_cast<int64_t>(offset);
    block_.aio_rw_flags = flags;
    caller_.set_call(SYS_io_submit, {0, 1, get_address(&block_address_)});
  }

  const std::string buffer_ = std::string(2 * kPartLength, 'a');
  iocb block_{};
  const uint64_t block_address_ = get_address(&block_);
  AppendOffsets offsets_{kOldSize};
  AsynchronousAppends appends_;
};

TEST_F(AppendDetectionTest, AnUntracedWriteIsAmbiguousOnlyAtAPossibleCachedSize) {
  EXPECT_EQ(*find_placement(kOldSize), kUnknown);
  EXPECT_EQ(*find_placement(kSize), kUnknown);
  EXPECT_EQ(*find_placement(kOldSize + 1), kAtOffset);
  EXPECT_EQ(*find_placement(kOldSize, O_APPEND), kAtEnd);
}

TEST_F(AppendDetectionTest, TheFlagOfASynchronousCallDecides) {
  const iovec vector{const_cast<char*>(buffer_.data()), kPartLength};
  caller_.set_call(SYS_pwritev2, {kDescriptor, get_address(&vector), 1, 0, 0, RWF_APPEND});
  EXPECT_EQ(*find_placement(kOldSize), kAtEnd);
  caller_.set_call(SYS_pwritev2, {kDescriptor, get_address(&vector), 1, kOldSize});
  EXPECT_EQ(*find_placement(kOldSize), kAtOffset);
}

TEST_F(AppendDetectionTest, ALaterCallOnAnotherFileDecidesNothing) {
  caller_.add_descriptor(1, kInode + 1);
  for (const int64_t number : {SYS_write, SYS_sendfile, SYS_io_getevents}) {
    caller_.set_call(number, {1, get_address(buffer_.data()), buffer_.size()});
    EXPECT_EQ(*find_placement(kOldSize), kUnknown) << number;
  }
}

TEST_F(AppendDetectionTest, SendfileNeverAppends) {
  caller_.set_call(SYS_sendfile, {kDescriptor});
  EXPECT_EQ(*find_placement(kOldSize), kAtOffset);
}

TEST_F(AppendDetectionTest, ASubmissionDecidesForAllOfItsParts) {
  submit_write(kOldSize, 0);
  EXPECT_EQ(*find_placement(kOldSize), kAtOffset);
  submit_write(0, RWF_APPEND);
  EXPECT_EQ(*find_placement(kOldSize), kAtEnd);
  caller_.set_call(SYS_io_getevents, {});
  EXPECT_EQ(*find_placement(kOldSize + kPartLength), kAtEnd);
  EXPECT_EQ(*find_placement(kOldSize + 2 * kPartLength), kAtOffset);
}

TEST_F(AppendDetectionTest, TheNoAppendFlagOfASubmissionOverridesTheDescriptor) {
  submit_write(kOldSize, kNoAppendFlag);
  EXPECT_EQ(*find_placement(kOldSize, O_APPEND), kAtOffset);
  EXPECT_EQ(*find_placement(kOldSize + kPartLength, O_APPEND), kAtOffset);
  submit_write(kOldSize, 0);
  EXPECT_EQ(*find_placement(kOldSize, O_APPEND), kAtEnd);
}

TEST_F(AppendDetectionTest, AnAppendWhoseSubmissionIsGoneIsUnconfirmed) {
  caller_.add_descriptor(1, kInode + 1);
  for (const int64_t number : {SYS_write, SYS_io_getevents}) {
    caller_.set_call(number, {1, get_address(buffer_.data()), buffer_.size()});
    EXPECT_EQ(*find_placement(kOldSize, O_APPEND), supports_no_append_flag() ? kUnconfirmedAppend : kAtEnd) << number;
  }
}

TEST_F(AppendDetectionTest, APlainWriteOfA32BitProgramAppends) {
  constexpr int64_t k32BitWriteNumber = 4;
  caller_.set_call(k32BitWriteNumber, {kDescriptor});
  EXPECT_EQ(*find_placement(kOldSize, O_APPEND), kAtEnd);
}

TEST_F(AppendDetectionTest, ThePartAfterAFailedAmbiguousOneFailsUnlessTheCallIsRepeated) {
  const Status failure(ErrorCode::kIoError, "the size has changed");
  EXPECT_EQ(*find_placement(kOldSize, 0, failure), kUnknown);
  EXPECT_EQ(find_placement(kOldSize + kPartLength).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(*find_placement(kOldSize, 0, failure), kUnknown);
  offsets_.remove_below(kSize);
  EXPECT_EQ(*find_placement(kOldSize), kAtOffset);
  EXPECT_EQ(*find_placement(kOldSize + kPartLength), kAtOffset);
}

TEST(AppendOffsetsTest, KeepsTheSizesSinceTheStartOfAGeneration) {
  AppendOffsets offsets(0);
  for (uint64_t size = 10; size <= 10'000; size += 10) offsets.add(size);
  const uint64_t generation = offsets.mark_current(10'000, 10'000);
  EXPECT_TRUE(offsets.contains(0));
  offsets.remove_outdated(generation);
  EXPECT_FALSE(offsets.has_offset_outside(10'000, 10'000));

  const uint64_t next_generation = offsets.mark_current(10'000, 10'000);
  offsets.add(5);
  offsets.remove_outdated(next_generation);
  EXPECT_TRUE(offsets.contains(5) && offsets.contains(10'000) && offsets.is_within_bounds(10));
  EXPECT_FALSE(offsets.contains(0) || offsets.contains(10));
}

TEST(AppendOffsetsTest, KeepsATruncatedEndWhileTheKernelMayHaveThatSize) {
  AppendOffsets offsets(0);
  // This pruning waits for the inode's lock, which the truncated write releases after its reply.
  const uint64_t generation = offsets.mark_current(0, 0);
  offsets.add_truncated_end(100);
  offsets.remove_outdated(generation);
  offsets.add(500);
  offsets.remove_outdated(offsets.mark_current(0, 500));
  EXPECT_TRUE(offsets.is_truncated_end(100));
  offsets.remove_outdated(offsets.mark_current(500, 500));
  EXPECT_FALSE(offsets.is_truncated_end(100));
}

}  // namespace
}  // namespace dcfs::fuse
