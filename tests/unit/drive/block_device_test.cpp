#include "drive/block_device.h"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "runtime/async/event_loop.h"
#include "support/test_pieces.h"

namespace dcfs {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kDriveSize = 64 * kMiB;

// The parameter is the parent directory: the kernel completes I/O on /dev/shm in worker threads, and on a disk by
// interrupt.
class FileDrive : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override { fs::create_directory(directory_); }
  void TearDown() override {
    close_drive();
    fs::remove_all(directory_);
  }

  template <typename T>
  T run(Task<T> task) {
    return loop_.run_task([&] { return std::move(task); });
  }

  void close_drive() {
    loop_.run_function([&] {
      store_.reset();
      device_.reset();
    });
  }

  Task<Status> open_device(uint64_t create_size) {
    DCFS_CO_ASSIGN_OR_RETURN(device_, open_block_device(path_, create_size));
    co_return Status();
  }

  Task<Status> open_store(uint64_t create_size) {
    DCFS_CO_RETURN_IF_ERROR(co_await open_device(create_size));
    if (create_size > 0) DCFS_CO_RETURN_IF_ERROR(co_await PieceStore::format(*device_, {"cluster", 1, 1}));
    DCFS_CO_ASSIGN_OR_RETURN(store_, co_await PieceStore::open(*device_, 0));
    co_return Status();
  }

  // Returns the result of check_device() after `damage_file` has run on a drive in use.
  Status check_after(const std::function<void()>& damage_file) {
    EXPECT_TRUE(is_success(run(open_store(kDriveSize))));
    EXPECT_TRUE(is_success(run(store_->check_device())));
    damage_file();
    return run(store_->check_device());
  }

  const fs::path directory_ = fs::path(GetParam()) / fmt::format("dcfs-drive-test-{}", getpid());
  const fs::path path_ = directory_ / "drive";
  EventLoop loop_{"drive-test"};
  std::unique_ptr<BlockDevice> device_;
  std::unique_ptr<PieceStore> store_;
};

TEST_P(FileDrive, ConcurrentlyWrittenPiecesSurviveReopening) {
  ASSERT_TRUE(is_success(run(open_store(kDriveSize))));
  std::vector<TestPiece> pieces;
  std::vector<Task<Status>> writes;
  for (StripeId stripe = 0; stripe < 600; ++stripe) {
    pieces.push_back(make_test_piece(stripe, stripe % 21 == 0 ? 256 : 1 + stripe % 3));
    writes.push_back(write_test_piece(*store_, pieces.back()));
  }
  for (const Status& status : run(when_all(std::move(writes)))) ASSERT_TRUE(is_success(status));
  close_drive();
  ASSERT_TRUE(is_success(run(open_store(0))));
  for (const TestPiece& piece : pieces) ASSERT_TRUE(is_success(run(verify_test_piece(*store_, piece))));
}

TEST_P(FileDrive, FormattingLeavesALargeFileSparse) {
  ASSERT_TRUE(is_success(run(open_store(4096 * kGiB))));
  struct stat file{};
  ASSERT_EQ(stat(path_.c_str(), &file), 0);
  EXPECT_LT(file.st_blocks * 512, 8 * kMiB);
}

TEST_P(FileDrive, AllocatesAndDiscardsTheSpaceOfARange) {
  ASSERT_TRUE(is_success(run(open_device(kDriveSize))));
  const auto get_allocated_bytes = [&] {
    struct stat file{};
    EXPECT_EQ(stat(path_.c_str(), &file), 0);
    EXPECT_EQ(file.st_size, kDriveSize);
    return static_cast<uint64_t>(file.st_blocks) * 512;
  };
  ASSERT_TRUE(is_success(run(device_->allocate(kMiB, kMiB))));
  EXPECT_GE(get_allocated_bytes(), kMiB);
  ASSERT_TRUE(is_success(run(device_->discard(kMiB, kMiB))));
  EXPECT_LT(get_allocated_bytes(), kMiB / 2);
}

TEST_P(FileDrive, OpeningIsExclusiveAndCreatesOnlyOnRequest) {
  EXPECT_EQ(run(open_device(0)).get_code(), ErrorCode::kNotFound);
  ASSERT_TRUE(is_success(run(open_device(kDriveSize))));
  EXPECT_EQ(run(PieceStore::read_identity(*device_)).get_code(), ErrorCode::kNotFound);
  EXPECT_NE(run(open_device(kDriveSize)).get_message().find("in use"), std::string::npos);
}

TEST_P(FileDrive, ReopensAtOnceAfterCancelledWrites) {
  ASSERT_TRUE(is_success(run(open_device(kDriveSize))));
  const auto cancel_writes = [&]() -> Task<Status> {
    const Buffer block = Buffer::allocate_zeroed(16 * kBlockSize);
    TaskScope writes;
    // More than the ring holds.
    for (uint64_t index = 0; index < 1000; ++index) {
      writes.spawn([&, index]() -> Task<> { std::ignore = co_await device_->write(index * block.size(), {block}); });
    }
    co_await yield_now();
    writes.cancel();
    device_.reset();
    co_return co_await open_device(0);
  };
  EXPECT_TRUE(is_success(run(cancel_writes())));
}

TEST_P(FileDrive, ShortReadIsAnError) {
  ASSERT_TRUE(is_success(run(open_device(kDriveSize))));
  fs::resize_file(path_, kBlockSize + 100);
  EXPECT_EQ(run(device_->read(0, Buffer::allocate(2 * kBlockSize))).get_code(), ErrorCode::kIoError);
}

TEST_P(FileDrive, DetectsTruncation) {
  EXPECT_FALSE(check_after([&] { fs::resize_file(path_, kDriveSize / 2); }).is_ok());
  close_drive();
  EXPECT_EQ(run(open_store(0)).get_code(), ErrorCode::kCorruption);
}

// An extended file would count as foreign data if the server stopped before its next check.
TEST_P(FileDrive, AWriteDoesNotExtendATruncatedFile) {
  ASSERT_TRUE(is_success(run(open_device(kDriveSize))));
  fs::resize_file(path_, 0);
  EXPECT_EQ(run(device_->write(kMiB, {Buffer::allocate_zeroed(kBlockSize)})).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(fs::file_size(path_), 0);
}

TEST_P(FileDrive, WritesThatRaceWithATruncationLeaveTheFileEmpty) {
  ASSERT_TRUE(is_success(run(open_device(kDriveSize))));
  loop_.run_task([&]() -> Task<> {
    TaskScope writes;
    for (uint64_t offset = kMiB; offset < 9 * kMiB; offset += kMiB) {
      writes.spawn([&, offset]() -> Task<> {
        std::ignore = co_await device_->write(offset, {Buffer::allocate_zeroed(kBlockSize)});
      });
    }
    // The writes have started, and the kernel gets them in a later turn.
    writes.spawn([&]() -> Task<> { co_return fs::resize_file(path_, 0); });
    co_await writes.join();
  });
  EXPECT_EQ(fs::file_size(path_), 0);
}

TEST_P(FileDrive, KeepsAShorterImageThatReplacesItsContentsAfterAWrite) {
  ASSERT_TRUE(is_success(run(open_device(kDriveSize))));
  ASSERT_TRUE(is_success(run(device_->write(kMiB, {Buffer::allocate_zeroed(kBlockSize)}))));
  std::ofstream(path_).seekp(kMiB) << "image";
  EXPECT_TRUE(is_success(run(device_->undo_writes_after_truncation())));
  EXPECT_EQ(fs::file_size(path_), kMiB + 5);
}

TEST_P(FileDrive, RestoresTheSizeOfATruncatedFileOnlyOnRequest) {
  ASSERT_TRUE(is_success(run(open_device(kDriveSize / 2))));
  close_drive();
  ASSERT_TRUE(is_success(run(open_device(kDriveSize))));
  EXPECT_EQ(fs::file_size(path_), kDriveSize / 2);
  EXPECT_TRUE(is_success(device_->restore_size()));
  EXPECT_EQ(device_->get_size(), kDriveSize);
  EXPECT_TRUE(is_success(device_->check_identity()));
}

TEST_P(FileDrive, KeepsWorkingWhenItGrows) {
  EXPECT_TRUE(is_success(check_after([&] { fs::resize_file(path_, 2 * kDriveSize); })));
}

TEST_P(FileDrive, FindsTheSecondSuperblockAfterItHasGrown) {
  ASSERT_TRUE(is_success(run(open_store(kDriveSize))));
  close_drive();
  fs::resize_file(path_, 2 * kDriveSize);
  std::fstream(path_).seekp(100) << "damage";
  EXPECT_TRUE(is_success(run(open_store(0))));
}

TEST_P(FileDrive, FindsTheSecondSuperblockAfterItHasGrownAndLostTheFirst) {
  for (const uint64_t piece_count : {0, 3}) {
    fs::remove(path_);
    ASSERT_TRUE(is_success(run(open_store(kDriveSize))));
    for (StripeId stripe = 0; stripe < piece_count; ++stripe) {
      ASSERT_TRUE(is_success(run(write_test_piece(*store_, make_test_piece(stripe, 1)))));
    }
    close_drive();
    fs::resize_file(path_, 2 * kDriveSize);
    std::fstream(path_) << std::string(kBlockSize, '\0');
    ASSERT_TRUE(is_success(run(open_device(0))));
    ASSERT_TRUE(is_success(run(PieceStore::read_identity(*device_)).get_status()));
    close_drive();
    ASSERT_TRUE(is_success(run(open_store(0))));
    EXPECT_EQ(store_->get_statistics().piece_count, piece_count);
    close_drive();
  }
}

TEST_P(FileDrive, TheFirstSuperblockDoesNotClaimAnotherProgramsData) {
  ASSERT_TRUE(is_success(run(open_store(kDriveSize))));
  const auto read_identity_after = [&](uint64_t offset, std::string_view bytes) {
    close_drive();
    std::fstream(path_).seekp(static_cast<std::streamoff>(offset)) << bytes;
    EXPECT_TRUE(is_success(run(open_device(0))));
    return run(PieceStore::read_identity(*device_)).get_code();
  };
  EXPECT_EQ(read_identity_after(2 * kBlockSize + 512, "a torn write"), ErrorCode::kOk);
  EXPECT_EQ(read_identity_after(kBlockSize, "\xfc\x4e\x2b\xa9"), ErrorCode::kAlreadyExists);
  EXPECT_EQ(read_identity_after(kBlockSize, "none"), ErrorCode::kOk);
  EXPECT_EQ(read_identity_after(64 * kKiB + 64, "_BHRfS_M"), ErrorCode::kAlreadyExists);
}

TEST_P(FileDrive, AJournalThatAnUnknownProgramHasOverwrittenIsNotSalvaged) {
  ASSERT_TRUE(is_success(run(open_store(kDriveSize))));
  for (const StripeId stripe : {1, 2})
    ASSERT_TRUE(is_success(run(write_test_piece(*store_, make_test_piece(stripe, 1)))));
  close_drive();
  std::fstream(path_).seekp(kBlockSize) << "the header of an unknown format";
  EXPECT_EQ(run(open_store(0)).get_code(), ErrorCode::kCorruption);
}

TEST_P(FileDrive, TheLastSuperblockDoesNotClaimAnotherProgramsData) {
  ASSERT_TRUE(is_success(run(open_store(kDriveSize))));
  ASSERT_TRUE(is_success(run(write_test_piece(*store_, make_test_piece(1, 1)))));
  const auto read_identity_after = [&](uint64_t offset, std::string_view bytes) {
    close_drive();
    std::fstream(path_).seekp(static_cast<std::streamoff>(offset)) << bytes;
    EXPECT_TRUE(is_success(run(open_device(0))));
    return run(PieceStore::read_identity(*device_)).get_code();
  };
  EXPECT_EQ(read_identity_after(0, "damage to the first copy"), ErrorCode::kOk);
  for (const auto& [offset, magic] : {std::pair(0, "\xfc\x4e\x2b\xa9"), {512, "LABELONE"}, {4086, "SWAPSPACE2"}}) {
    EXPECT_EQ(read_identity_after(offset, magic), ErrorCode::kAlreadyExists) << offset;
    EXPECT_EQ(read_identity_after(offset, "none"), ErrorCode::kOk) << offset;
  }
  EXPECT_EQ(read_identity_after(kBlockSize + 100, "damage to the journal"), ErrorCode::kOk);
  EXPECT_EQ(read_identity_after(kMiB + kKiB, "the first partition"), ErrorCode::kAlreadyExists);
}

TEST_P(FileDrive, DetectsRemoval) {
  EXPECT_FALSE(check_after([&] { fs::remove(path_); }).is_ok());
}

TEST_P(FileDrive, DetectsReplacementByACopy) {
  EXPECT_FALSE(check_after([&] {
                 fs::copy_file(path_, directory_ / "copy");
                 fs::rename(directory_ / "copy", path_);
               }).is_ok());
}

TEST_P(FileDrive, DetectsOverwriting) {
  EXPECT_FALSE(check_after([&] { std::fstream(path_) << "other data"; }).is_ok());
}

INSTANTIATE_TEST_SUITE_P(FileSystems, FileDrive, testing::Values("/dev/shm", testing::TempDir()));

}  // namespace
}  // namespace dcfs
