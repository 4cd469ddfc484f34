#include "library/file.h"

#include <sys/file.h>
#include <unistd.h>

#include "client/file/close_unlock.h"
#include "library/read_queue.h"

namespace dcfs::library {
namespace {

// Longer calls are split at multiples of this in the file, which bounds their memory and keeps every block whole.
constexpr size_t kPartSize = 4 * kMiB;
constexpr size_t kMaxPartsInFlight = 8;
constexpr uint32_t kLockWaitMilliseconds = 10'000;

size_t get_part_size(uint64_t offset, size_t length) {
  return length <= kPartSize ? length : kPartSize - offset % kPartSize;
}

Status check_range(int64_t offset, size_t length) {
  if (offset >= 0 && length <= static_cast<uint64_t>(INT64_MAX - offset)) return {};
  return make_error(ErrorCode::kInvalidArgument, "offset {} and length {} are out of range", offset, length);
}

Task<Status> acquire_lock(FileSystem& file_system, proto::SetLock::Request request, bool should_wait) {
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto conflict, co_await file_system.set_lock(request));
    if (!conflict) co_return {};
    if (!should_wait) co_return make_error(ErrorCode::kWouldBlock, "process {} holds the lock", conflict->process_id());
    // As in flock(2), a conversion gives up the old lock while it waits. Otherwise two conversions would deadlock.
    DCFS_CO_RETURN_IF_ERROR(
        co_await file_system.release_locks(request.inode_id(), request.lock().owner(), /*is_flock=*/true));
    request.set_wait_ms(kLockWaitMilliseconds);
  }
}

}  // namespace

Result<OpenedFile> File::reopen(Connection& connection) const {
  if (is_writable()) return Status(ErrorCode::kForked, "a writable file cannot be used after fork()");
  const OpenFlags flags{.is_direct = (flags_ & O_DIRECT) != 0, .may_be_unlinked = true};
  DCFS_ASSIGN_OR_RETURN(const FileHandle handle, connection.run_task([&](FileSystem& file_system) {
    return file_system.open(opened_.inode, flags);
  }));
  return OpenedFile{opened_.inode, handle};
}

bool File::is_writable() const { return (flags_ & O_ACCMODE) != O_RDONLY; }

Status File::check_readable(int64_t offset, size_t length) const {
  if ((flags_ & O_ACCMODE) == O_WRONLY) return {ErrorCode::kBadHandle, "the file is not open for reading"};
  return check_range(offset, length);
}

Result<size_t> File::read_at(std::span<uint8_t> buffer, int64_t offset) {
  DCFS_RETURN_IF_ERROR(check_readable(offset, buffer.size()));
  if (buffer.size() > kPartSize) return read_parts(buffer, offset);
  DCFS_ASSIGN_OR_RETURN(const BufferChain data, connection_->run_task([&](FileSystem& file_system) {
    return file_system.read(opened_.handle, offset, buffer.size());
  }));
  copy_chain(data, buffer);
  return get_total_size(data);
}

// Later parts are fetched while earlier ones are copied.
Result<size_t> File::read_parts(std::span<uint8_t> buffer, uint64_t offset) {
  ReadQueue queue(connection_, kMaxPartsInFlight);
  size_t total_size = buffer.size();  // Falls when a part meets the end of the file.
  size_t submitted_size = 0;
  for (size_t pending_count = 0; pending_count > 0 || submitted_size < total_size;) {
    std::vector<ReadQueue::Read> parts;
    for (; pending_count < kMaxPartsInFlight && submitted_size < total_size; ++pending_count) {
      const size_t length = get_part_size(offset + submitted_size, total_size - submitted_size);
      parts.push_back({opened_.handle, offset + submitted_size, buffer.subspan(submitted_size, length)});
      submitted_size += length;
    }
    DCFS_RETURN_IF_ERROR(queue.submit(std::move(parts)));
    for (const ReadQueue::FinishedRead& finished : queue.take_finished(1, 1, std::nullopt)) {
      DCFS_ASSIGN_OR_RETURN(const size_t size, finished.copy_to_buffer());
      if (size < finished.read.buffer.size()) total_size = std::min(total_size, finished.read.offset - offset + size);
      --pending_count;
    }
  }
  return total_size;
}

Result<uint64_t> File::write_at(std::span<const uint8_t> data, int64_t offset) {
  if (!is_writable()) return Status(ErrorCode::kBadHandle, "the file is not open for writing");
  DCFS_RETURN_IF_ERROR(check_range(offset, data.size()));
  FileWriteOptions options{.must_clear_set_id = !connection_->get_identity().is_root()};
  uint64_t position = offset;
  while (!data.empty()) {
    // An append is atomic only if it is one request.
    const size_t length = flags_ & O_APPEND ? data.size() : get_part_size(position, data.size());
    WritePayload part(connection_->get_copy_budget(), data.first(length));
    options.load_data = part.make_loader();
    const auto write_part = [&](FileSystem& file_system) {
      return file_system.write(opened_.handle, position, std::move(part.get_data()), options);
    };
    DCFS_ASSIGN_OR_RETURN(const uint64_t written_offset, connection_->run_task(write_part, &part));
    position = written_offset + length;
    data = data.subspan(length);
  }
  return position;
}

Result<size_t> File::read(std::span<uint8_t> buffer) {
  const std::lock_guard lock(position_mutex_);
  DCFS_ASSIGN_OR_RETURN(const size_t size, read_at(buffer, position_));
  position_ += static_cast<int64_t>(size);
  return size;
}

Status File::write(std::span<const uint8_t> data) {
  const std::lock_guard lock(position_mutex_);
  DCFS_ASSIGN_OR_RETURN(position_, write_at(data, position_));
  return {};
}

Result<int64_t> File::seek(int64_t offset, int whence) {
  const std::lock_guard lock(position_mutex_);
  int64_t position = whence == SEEK_CUR ? position_ : 0;
  if (whence == SEEK_END) {
    DCFS_ASSIGN_OR_RETURN(const proto::Attributes attributes, get_attributes());
    position = static_cast<int64_t>(attributes.size());
  } else if (whence != SEEK_SET && whence != SEEK_CUR) {
    return make_error(ErrorCode::kInvalidArgument, "whence {} is not SEEK_SET, SEEK_CUR or SEEK_END", whence);
  }
  if (__builtin_add_overflow(position, offset, &position) || position < 0) {
    return make_error(ErrorCode::kInvalidArgument, "offset {} leads to a position that is out of range", offset);
  }
  return position_ = position;
}

Result<proto::Attributes> File::get_attributes() {
  return connection_->run_task([&](FileSystem& file_system) { return file_system.get_attributes(opened_.inode); });
}

Status File::set_size(uint64_t size) {
  if (!is_writable()) return {ErrorCode::kInvalidArgument, "the file is not open for writing"};
  return connection_->run_path_task(
      [&](PathOperations& paths) { return paths.set_size(opened_.inode, size, {}, {.handle = opened_.handle}); });
}

Status File::set_lock(int operation) {
  const int type = operation & ~LOCK_NB;
  if (type != LOCK_SH && type != LOCK_EX && type != LOCK_UN) {
    return make_error(ErrorCode::kInvalidArgument, "lock operation {:#x} is not supported", operation);
  }
  proto::SetLock::Request request;
  request.set_inode_id(opened_.inode);
  proto::FileLock& lock = *request.mutable_lock();
  lock.set_type(type == LOCK_UN   ? proto::FileLock::UNLOCKED
                : type == LOCK_SH ? proto::FileLock::SHARED
                                  : proto::FileLock::EXCLUSIVE);
  lock.mutable_range()->set_end(UINT64_MAX);
  lock.set_owner(opened_.handle);
  lock.set_process_id(getpid());
  lock.set_is_flock(true);
  return connection_->run_task(
      [&](FileSystem& file_system) { return acquire_lock(file_system, std::move(request), !(operation & LOCK_NB)); });
}

Status File::sync() {
  return connection_->run_task([&](FileSystem& file_system) { return file_system.sync(opened_.handle); });
}

Status File::close() {
  return connection_->run_task([&](FileSystem& file_system) -> Task<Status> {
    const TimePoint start_time = get_time();
    const Status close_status = co_await file_system.close(opened_.handle);
    co_return co_await client::wait_for_unlock(
        close_status, start_time, file_system.release_locks(opened_.inode, opened_.handle, /*is_flock=*/true));
  });
}

}  // namespace dcfs::library
