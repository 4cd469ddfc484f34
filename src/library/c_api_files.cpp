// The C functions that take a file, a directory or a read queue.
#include "client/types/posix_types.h"
#include "common/inode_number.h"
#include "library/c_api.h"

using namespace dcfs;
using namespace dcfs::library;

namespace {

Result<ReadQueue::Read> convert_read_request(const ReadQueue& queue, const dcfs_read_request& request) {
  if (request.file == nullptr || &request.file->get_connection() != &queue.get_connection()) {
    return Status(ErrorCode::kBadHandle, "file is NULL or belongs to another client");
  }
  if (request.length > DCFS_MAX_ASYNC_READ_LENGTH) {
    return make_error(ErrorCode::kInvalidArgument, "length is {}, expected at most {}", request.length,
                      DCFS_MAX_ASYNC_READ_LENGTH);
  }
  DCFS_RETURN_IF_ERROR(check_buffer(request.buffer, request.length));
  DCFS_RETURN_IF_ERROR(request.file->check_readable(request.offset, request.length));
  return ReadQueue::Read{.handle = request.file->get_handle(),
                         .offset = static_cast<uint64_t>(request.offset),
                         .buffer = {static_cast<uint8_t*>(request.buffer), request.length},
                         .user_data = request.user_data};
}

}  // namespace

int dcfs_readdir(dcfs_directory* directory, dcfs_directory_entry* entry) {
  return static_cast<int>(call_on_object(directory, [&]() -> Result<int> {
    DCFS_RETURN_IF_ERROR(check_pointer(entry, "entry"));
    DCFS_ASSIGN_OR_RETURN(const auto* next, directory->read_entry());
    if (next == nullptr) return 0;
    *entry = {
        .name = next->name().c_str(), .inode_id = to_inode_number(next->inode_id()), .file_type = next->file_type()};
    return 1;
  }));
}

int dcfs_closedir(dcfs_directory* directory) { return delete_object(directory); }

int dcfs_close(dcfs_file* file) {
  return call_on_object(file, [&] { return std::unique_ptr<dcfs_file>(file)->close(); });
}

ssize_t dcfs_pread(dcfs_file* file, void* buffer, size_t length, int64_t offset) {
  return call_on_object(file, [&]() -> Result<size_t> {
    DCFS_RETURN_IF_ERROR(check_buffer(buffer, length));
    return file->read_at({static_cast<uint8_t*>(buffer), length}, offset);
  });
}

ssize_t dcfs_pwrite(dcfs_file* file, const void* data, size_t length, int64_t offset) {
  return call_on_object(file, [&]() -> Result<size_t> {
    DCFS_RETURN_IF_ERROR(check_buffer(data, length));
    DCFS_RETURN_IF_ERROR(file->write_at({static_cast<const uint8_t*>(data), length}, offset));
    return length;
  });
}

ssize_t dcfs_read(dcfs_file* file, void* buffer, size_t length) {
  return call_on_object(file, [&]() -> Result<size_t> {
    DCFS_RETURN_IF_ERROR(check_buffer(buffer, length));
    return file->read({static_cast<uint8_t*>(buffer), length});
  });
}

ssize_t dcfs_write(dcfs_file* file, const void* data, size_t length) {
  return call_on_object(file, [&]() -> Result<size_t> {
    DCFS_RETURN_IF_ERROR(check_buffer(data, length));
    DCFS_RETURN_IF_ERROR(file->write({static_cast<const uint8_t*>(data), length}));
    return length;
  });
}

int64_t dcfs_lseek(dcfs_file* file, int64_t offset, int whence) {
  return call_on_object(file, [&] { return file->seek(offset, whence); });
}

int dcfs_fsync(dcfs_file* file) {
  return call_on_object(file, [&] { return file->sync(); });
}

int dcfs_fstat(dcfs_file* file, struct stat* status) {
  return call_on_object(file, [&]() -> Status {
    DCFS_RETURN_IF_ERROR(check_pointer(status, "status"));
    DCFS_ASSIGN_OR_RETURN(const proto::Attributes attributes, file->get_attributes());
    *status = make_stat(attributes);
    return {};
  });
}

int dcfs_ftruncate(dcfs_file* file, int64_t size) {
  return call_on_object(file, [&]() -> Status {
    DCFS_RETURN_IF_ERROR(check_size(size));
    return file->set_size(size);
  });
}

int dcfs_flock(dcfs_file* file, int operation) {
  return call_on_object(file, [&] { return file->set_lock(operation); });
}

int dcfs_destroy_read_queue(dcfs_read_queue* queue) { return delete_object(queue); }

int dcfs_submit_reads(dcfs_read_queue* queue, const dcfs_read_request* requests, size_t count) {
  return call_on_object(queue, [&]() -> Status {
    if (count == 0) return {};
    DCFS_RETURN_IF_ERROR(check_pointer(requests, "requests"));
    std::vector<ReadQueue::Read> reads;
    for (const dcfs_read_request& request : std::span(requests, count)) {
      const auto read = convert_read_request(*queue, request);
      if (!read.is_ok()) return read.get_status().add_context(fmt::format("request {}", reads.size()));
      reads.push_back(*read);
    }
    return queue->submit(std::move(reads));
  });
}

ssize_t dcfs_wait_for_reads(dcfs_read_queue* queue, dcfs_read_completion* completions, size_t min_count,
                            size_t max_count, int timeout_ms) {
  return call_on_object(queue, [&]() -> Result<size_t> {
    if (min_count > max_count) {
      return make_error(ErrorCode::kInvalidArgument, "min_count {} exceeds max_count {}", min_count, max_count);
    }
    if (max_count > 0) DCFS_RETURN_IF_ERROR(check_pointer(completions, "completions"));
    const auto timeout = timeout_ms < 0 ? std::nullopt : std::optional<Duration>(timeout_ms * 1ms);
    const std::vector<ReadQueue::FinishedRead> reads = queue->take_finished(min_count, max_count, timeout);
    for (const ReadQueue::FinishedRead& finished : reads) {
      *completions++ = {.user_data = finished.read.user_data, .result = convert_result(finished.copy_to_buffer())};
    }
    return reads.size();
  });
}
