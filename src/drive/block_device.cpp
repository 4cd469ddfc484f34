#include "drive/block_device.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

#include "common/files.h"
#include "common/log.h"
#include "drive/block_encoding.h"
#include "drive/drive_file.h"
#include "drive/io_ring.h"

namespace dcfs {

namespace drive {

namespace {

// Other sparse drives, and the Raft stores, may share the file system of an existing sparse file.
constexpr double kMinFreeFractionAfterConversion = 0.1;

FileOperation make_transfer(FileOperation::Kind kind, uint64_t offset, BufferChain buffers) {
  if (buffers.size() > IOV_MAX) buffers.resize(IOV_MAX);
  FileOperation operation{kind, offset, std::move(buffers)};
  for (const Buffer& buffer : operation.buffers) operation.vectors.push_back({buffer.data(), buffer.size()});
  return operation;
}

// Before Linux 6.14, direct I/O can complete with EAGAIN while the device's queue is full. ECANCELED means that the
// kernel could not start a worker.
bool is_transient_failure(int64_t result) { return result == -EAGAIN || result == -EINTR || result == -ECANCELED; }

class FileDevice final : public BlockDevice {
 public:
  FileDevice(std::filesystem::path path, std::unique_ptr<IoRing> ring)
      : path_(std::move(path)), ring_(std::move(ring)) {}

  Status initialize(uint64_t create_size, FileAllocation allocation) {
    allocation_ = allocation;
    struct stat opened{};
    if (fstat(descriptor_, &opened) != 0) return make_file_error(errno, "find");
    is_block_device_ = S_ISBLK(opened.st_mode);
    // O_EXCL has claimed a block device. A lock on it would make udev defer its events for as long as the server runs.
    if (!is_block_device_ && flock(descriptor_, LOCK_EX | LOCK_NB) != 0) {
      if (errno != EWOULDBLOCK) return make_file_error(errno, "lock");
      return make_error(ErrorCode::kUnavailable, "the drive {} is in use by another server, or is listed twice",
                        path_.native());
    }
    DCFS_ASSIGN_OR_RETURN(size_, read_size());
    create_size_ = is_block_device_ ? 0 : create_size;
    // An empty file is new, or its creation was interrupted.
    if (size_ == 0) DCFS_RETURN_IF_ERROR(restore_size());
    if (!is_block_device_) allocate_existing_file();
    is_dedicated_ = !is_block_device_ && size_ == create_size;
    // EINVAL means that the file system has no direct I/O. A sync still makes its buffered writes durable.
    if (fcntl(descriptor_, F_SETFL, fcntl(descriptor_, F_GETFL) | O_DIRECT) != 0 && errno != EINVAL) {
      return make_file_error(errno, "enable O_DIRECT on");
    }
    return {};
  }

  uint64_t get_size() const override { return size_; }
  bool is_dedicated() const override { return is_dedicated_; }
  bool is_short_file() const override { return size_ < create_size_; }
  bool has_allocation_failed() const override { return has_allocation_failed_; }
  std::optional<SparseSpace> measure_sparse_space() const override {
    const bool is_sparse = allocation_ == FileAllocation::kSparse || has_allocation_failed_;
    return is_sparse && !is_block_device_ ? measure_file_space(descriptor_) : std::nullopt;
  }
  Status restore_size() override { return is_short_file() ? set_file_size(create_size_) : Status(); }

  Task<Status> undo_writes_after_truncation() override {
    if (is_block_device_ || !has_written_since_check_) co_return Status();
    const Result<uint64_t> size = read_file_size();
    if (!size.is_ok() || *size >= size_ || *size < kBlockSize) co_return Status();
    DCFS_CO_RETURN_IF_ERROR(co_await sync());
    const Buffer first_block = Buffer::allocate(kBlockSize);
    DCFS_CO_RETURN_IF_ERROR(co_await read(0, first_block));
    if (!is_zero(first_block) || ftruncate(descriptor_, 0) == 0) co_return Status();
    co_return make_file_error(errno, "empty");
  }

  Task<Status> read(uint64_t offset, Buffer destination) override {
    return transfer(FileOperation::Kind::kRead, offset, {std::move(destination)});
  }

  Task<Status> write(uint64_t offset, BufferChain source) override {
    // A truncated file that a write has extended again counts as foreign data, so none stays in that state.
    if (is_truncated()) co_return make_truncation_error();
    Status status = co_await transfer(FileOperation::Kind::kWrite, offset, std::move(source));
    if (!is_truncated()) {
      has_written_since_check_ = false;
      co_return status;
    }
    DCFS_CO_RETURN_IF_ERROR(co_await undo_writes_after_truncation());
    co_return make_truncation_error();
  }

  Task<Status> sync() override {
    const auto cancelled_operations = cancelled_operations_;
    for (const auto& operation : cancelled_operations) co_await operation->result.wait();
    const int64_t result = co_await execute({FileOperation::Kind::kSync});
    co_return result < 0 ? make_file_error(static_cast<int>(-result), "sync") : Status();
  }

  Task<Status> allocate(uint64_t offset, uint64_t length) override {
    return change_allocation(FileOperation::Kind::kAllocate, offset, length);
  }

  Task<Status> discard(uint64_t offset, uint64_t length) override {
    return is_block_device_ ? discard_device_range(offset, length)
                            : change_allocation(FileOperation::Kind::kDiscard, offset, length);
  }
  bool can_discard() const override { return can_discard_; }
  bool needs_discards() const override { return is_block_device_; }

  Status check_identity() override {
    DCFS_ASSIGN_OR_RETURN(const uint64_t size, read_size());
    if (size >= size_) {
      has_written_since_check_ = false;
      return {};
    }
    return make_error(ErrorCode::kIoError, "the size of the drive {} changed from {} to {} bytes", path_.native(),
                      size_, size);
  }

 private:
  // Records an operation whose task ends before it has a result.
  struct CancellationGuard {
    ~CancellationGuard() {
      std::erase_if(device.cancelled_operations_, [](const auto& other) { return other->result.is_ready(); });
      if (!operation->result.is_ready()) device.cancelled_operations_.push_back(operation);
    }

    FileDevice& device;
    std::shared_ptr<FileOperation> operation;
  };

  Status make_file_error(int error_number, std::string_view action) const {
    return {
        ErrorCode::kIoError,
        make_system_error(error_number, fmt::format("cannot {} the drive {}", action, path_.native())).get_message()};
  }

  bool is_truncated() const {
    struct stat opened{};
    return !is_block_device_ && fstat(descriptor_, &opened) == 0 && std::cmp_less(opened.st_size, size_);
  }

  Status make_truncation_error() const {
    return make_error(ErrorCode::kIoError, "the size of the drive {} changed to less than {} bytes", path_.native(),
                      size_);
  }

  Result<uint64_t> read_size() const {
    if (!is_block_device_) return read_file_size();
    uint64_t size = 0;
    if (ioctl(descriptor_, BLKGETSIZE64, &size) != 0) return make_file_error(errno, "get the size of");
    return size;
  }

  // Fails if the path no longer names the open file, whose contents would be gone at the next start.
  Result<uint64_t> read_file_size() const {
    struct stat opened{};
    struct stat named{};
    if (fstat(descriptor_, &opened) != 0 || stat(path_.c_str(), &named) != 0) return make_file_error(errno, "find");
    if (opened.st_dev != named.st_dev || opened.st_ino != named.st_ino) {
      return make_error(ErrorCode::kAlreadyExists, "the drive {} was replaced by another file", path_.native());
    }
    if (S_ISREG(opened.st_mode)) return static_cast<uint64_t>(opened.st_size);
    return make_error(ErrorCode::kInvalidArgument, "the drive {} is neither a regular file nor a block device",
                      path_.native());
  }

  Status allocate_unless_sparse(uint64_t size, double min_free_fraction) const {
    if (allocation_ == FileAllocation::kSparse) return {};
    return allocate_file(descriptor_, size, min_free_fraction)
        .add_context(fmt::format("cannot allocate {} for the drive {}", format_size(size), path_.native()));
  }

  void allocate_existing_file() {
    const Status status = allocate_unless_sparse(size_, kMinFreeFractionAfterConversion);
    has_allocation_failed_ = !status.is_ok();
    if (has_allocation_failed_) DCFS_LOG_WARNING("{}; it stays sparse", status.get_message());
  }

  Status set_file_size(uint64_t size) {
    if (Status status = allocate_unless_sparse(size, /*min_free_fraction=*/0); !status.is_ok()) {
      std::ignore = ftruncate(descriptor_, static_cast<off_t>(size_));  // Frees the blocks beyond the end of the file.
      return status;
    }
    if (ftruncate(descriptor_, static_cast<off_t>(size)) != 0 || fsync(descriptor_) != 0) {
      return make_file_error(errno, "set the size of");
    }
    size_ = size;
    return sync_directory(std::filesystem::absolute(path_).parent_path());
  }

  // An operation that fails transiently without end counts as hung, like one that never completes.
  Task<int64_t> execute(FileOperation operation) {
    while (true) {
      const auto shared_operation = std::make_shared<FileOperation>(std::move(operation));
      ring_->start_operation(shared_operation);
      const CancellationGuard guard{*this, shared_operation};
      const int64_t result = co_await shared_operation->result.wait();
      if (!is_transient_failure(result)) co_return result;
      if (shared_operation->is_retry) co_await sleep_for(IoRing::kRetryDelay);
      operation = *shared_operation;
      operation.result = {};
      operation.start_time = get_time();
      operation.is_retry = true;
    }
  }

  // io_uring has no discard before Linux 6.12. The worker thread's descriptor keeps the exclusive claim, so nobody can
  // open the device and write to the range before a cancelled discard has ended.
  Task<Status> discard_device_range(uint64_t offset, uint64_t length) {
    const auto descriptor = std::make_shared<UniqueDescriptor>(fcntl(descriptor_, F_DUPFD_CLOEXEC, 0));
    if (descriptor->get() < 0) co_return make_file_error(errno, "discard blocks of");
    const auto operation = std::make_shared<FileOperation>(FileOperation::Kind::kDiscard);
    const auto result = std::make_shared<int>(0);
    const CancellationGuard guard{*this, operation};
    Executor::get_current().submit_blocking(
        [descriptor, result, range = std::array{offset, length}] {
          if (ioctl(descriptor->get(), BLKDISCARD, range.data()) != 0) *result = -errno;
          *descriptor = UniqueDescriptor();
        },
        [operation, result] { operation->result.set(*result); });
    co_await operation->result.wait();
    co_return *result < 0 ? make_file_error(-*result, "discard blocks of") : Status();
  }

  // Not every file system supports it, and a write reports any other error.
  Task<Status> change_allocation(FileOperation::Kind kind, uint64_t offset, uint64_t length) {
    if (is_block_device_) co_return Status();
    const int64_t result = co_await execute({.kind = kind, .offset = offset, .length = length});
    if (kind == FileOperation::Kind::kDiscard && result == -EOPNOTSUPP) can_discard_ = false;
    if (result != -ENOSPC && result != -EDQUOT) co_return Status();
    co_return Status(ErrorCode::kNoSpace,
                     make_file_error(static_cast<int>(-result), "allocate space for").get_message());
  }

  Task<Status> transfer(FileOperation::Kind kind, uint64_t offset, BufferChain buffers) {
    const std::string_view action = kind == FileOperation::Kind::kRead ? "read" : "write";
    const uint64_t length = get_total_size(buffers);
    // tmpfs accepts unaligned direct I/O, and would hide the error.
    for (const Buffer& buffer : buffers) {
      DCFS_CHECK((offset | buffer.size() | reinterpret_cast<uintptr_t>(buffer.data())) % kBlockSize == 0);
    }
    for (uint64_t position = 0; position < length;) {
      const int64_t result =
          co_await execute(make_transfer(kind, offset + position, slice_chain(buffers, position, length - position)));
      has_written_since_check_ |= kind == FileOperation::Kind::kWrite;
      if (result < 0) {
        const Status error = make_file_error(static_cast<int>(-result), action);
        const bool lacks_space = kind == FileOperation::Kind::kWrite && (result == -ENOSPC || result == -EDQUOT);
        co_return lacks_space ? Status(ErrorCode::kNoSpace, error.get_message()) : error;
      }
      if (result == 0) {
        co_return make_error(ErrorCode::kIoError, "cannot {} the drive {}: short transfer at offset {}", action,
                             path_.native(), offset + position);
      }
      // A short transfer continues at a block boundary if it has passed one.
      const uint64_t boundary = align_down(position + result, kBlockSize);
      position = boundary > position ? boundary : position + result;
    }
    co_return Status();
  }

  std::filesystem::path path_;
  std::unique_ptr<IoRing> ring_;
  const int descriptor_ = ring_->get_descriptor();
  uint64_t size_ = 0;
  uint64_t create_size_ = 0;
  bool is_block_device_ = false;
  bool is_dedicated_ = false;
  FileAllocation allocation_ = FileAllocation::kSparse;
  bool can_discard_ = true;
  bool has_allocation_failed_ = false;
  bool has_written_since_check_ = false;  // Since the file last had its size.
  std::vector<std::shared_ptr<FileOperation>> cancelled_operations_;
};

}  // namespace

}  // namespace drive

Result<std::unique_ptr<BlockDevice>> open_block_device(const std::filesystem::path& path, uint64_t create_size,
                                                       FileAllocation allocation) {
  // Without O_CREAT, O_EXCL refuses a block device that is mounted, and has no effect on a regular file.
  int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC | O_EXCL);
  if (descriptor < 0 && errno == EBUSY) {
    return make_error(ErrorCode::kUnavailable, "the drive {} is mounted or in use, or is listed twice", path.native());
  }
  // A missing device must not become a file in memory.
  const bool is_device_path = path.native().starts_with("/dev/") && !path.native().starts_with("/dev/shm/");
  if (descriptor < 0 && errno == ENOENT && create_size > 0 && !is_device_path) {
    descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC | O_CREAT, S_IRUSR | S_IWUSR);
  }
  if (descriptor < 0) {
    const int error_number = errno;
    return make_system_error(error_number, fmt::format("cannot open the drive {}", path.native()));
  }
  DCFS_ASSIGN_OR_RETURN(auto ring, drive::IoRing::create(UniqueDescriptor(descriptor)));
  auto device = std::make_unique<drive::FileDevice>(path, std::move(ring));
  DCFS_RETURN_IF_ERROR(device->initialize(create_size, allocation));
  return std::unique_ptr<BlockDevice>(std::move(device));
}

}  // namespace dcfs
