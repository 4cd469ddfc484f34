#include "bench/faults/system_call_recorder.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <array>

#include "bench/faults/fault_log.h"
#include "bench/history/write_pattern.h"

namespace dcfs::bench {
namespace {

using history::Operation;
using history::OperationType;

constexpr uint32_t kWriteIdsPerClient = (1U << 24) - 1;
constexpr mode_t kMode = 0755;

// Calls `call`, which returns a negative value and sets errno on failure.
bool time_call(Operation& operation, const auto& call) {
  operation.start_time = get_history_time();
  operation.error = call() < 0 ? errno : 0;
  operation.end_time = get_history_time();
  return operation.error == 0;
}

// Asks only the kernel, not the mount daemon.
int get_inode(int descriptor, InodeId& inode) {
  struct statx attributes{};
  const int result = ::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &attributes);
  inode = attributes.stx_ino;
  return result;
}

// For errors that are never a valid answer, whatever the state of the namespace.
void mark_as_failure(Operation& operation, std::string_view context) {
  operation.error_message = make_system_error(std::exchange(operation.error, EIO), context).get_message();
}

std::vector<iovec> split_buffer(std::span<uint8_t> buffer, size_t vector_count) {
  std::vector<iovec> vectors;
  const size_t vector_size = divide_round_up(buffer.size(), vector_count);
  for (size_t offset = 0; offset < buffer.size(); offset += vector_size) {
    vectors.push_back({&buffer[offset], std::min(vector_size, buffer.size() - offset)});
  }
  return vectors;
}

}  // namespace

std::string SystemCallRecorder::make_unique_name() { return fmt::format("{}-{}", client_, ++last_id_); }

RecordedFile SystemCallRecorder::record_open(Operation& operation, const auto& open_file) {
  RecordedFile file{.handle = ++last_id_};
  const bool is_open = time_call(operation, [&] {
    file.descriptor = UniqueDescriptor(open_file());
    return file.is_open() ? get_inode(file.descriptor.get(), file.inode) : -1;
  });
  operation.inode = file.inode;
  return is_open ? std::move(file) : RecordedFile();
}

RecordedFile SystemCallRecorder::open_fixed_directory(const std::filesystem::path& path) {
  Operation& operation = add_operation(OperationType::kOpen, {});
  RecordedFile directory = record_open(operation, [&] {
    return ::mkdir(path.c_str(), kMode) == 0 || errno == EEXIST ? ::open(path.c_str(), O_RDONLY | O_DIRECTORY) : -1;
  });
  if (!directory.is_open()) mark_as_failure(operation, path.string());
  return directory;
}

RecordedFile SystemCallRecorder::open_fixed_file(const std::filesystem::path& path, int flags) {
  Operation& operation = add_operation(OperationType::kOpen, {});
  RecordedFile file = record_open(operation, [&] { return ::open(path.c_str(), flags, kMode); });
  if (!file.is_open()) mark_as_failure(operation, path.string());
  return file;
}

void SystemCallRecorder::assume_contents(const RecordedFile& file, history::WriteId write_id, uint64_t size) {
  for (const OperationType type : {OperationType::kWrite, OperationType::kSync}) {
    Operation& operation = add_operation(type, file);
    operation.client = UINT32_MAX;
    operation.end_time = operation.start_time;
    operation.write_id = write_id;
    operation.length = size;
  }
}

bool SystemCallRecorder::write(const RecordedFile& file, uint64_t offset, uint64_t length, BufferShape shape) {
  Operation& operation = add_operation(OperationType::kWrite, file);
  operation.offset = offset;
  operation.length = length;
  return record_write(operation, file, shape);
}

bool SystemCallRecorder::append(const RecordedFile& file, uint64_t length) {
  Operation& operation = add_operation(OperationType::kAppend, file);
  operation.length = length;
  return record_write(operation, file, {});
}

bool SystemCallRecorder::record_write(Operation& operation, const RecordedFile& file, BufferShape shape) {
  operation.write_id = client_ * kWriteIdsPerClient + ++last_id_ % kWriteIdsPerClient + 1;
  const std::span<uint8_t> buffer = get_buffer(operation.length, shape);
  history::fill_write_data(operation.write_id, buffer);
  const std::vector<iovec> vectors = split_buffer(buffer, shape.vector_count);
  return time_call(operation, [&]() -> ssize_t {
    const ssize_t size = ::pwritev(file.descriptor.get(), vectors.data(), static_cast<int>(vectors.size()),
                                   static_cast<off_t>(operation.offset));
    if (size < 0 || std::cmp_equal(size, buffer.size())) return size;
    operation.size = size;
    operation.error_message = fmt::format("a short count of {} bytes", size);
    errno = EIO;
    return -1;
  });
}

std::optional<uint64_t> SystemCallRecorder::read(const RecordedFile& file, uint64_t offset, uint64_t length,
                                                 bool is_file_complete, BufferShape shape) {
  Operation& operation = add_operation(OperationType::kRead, file);
  operation.offset = offset;
  operation.length = length;
  operation.is_file_complete = is_file_complete;
  const std::span<uint8_t> buffer = get_buffer(length, shape);
  const std::vector<iovec> vectors = split_buffer(buffer, shape.vector_count);
  ssize_t size = 0;
  const auto read_vectors = [&] {
    size =
        ::preadv(file.descriptor.get(), vectors.data(), static_cast<int>(vectors.size()), static_cast<off_t>(offset));
    return size;
  };
  if (!time_call(operation, read_vectors)) return std::nullopt;
  operation.runs = history::decode_read_data(offset, buffer.first(size));
  return size;
}

bool SystemCallRecorder::truncate(const RecordedFile& file, uint64_t size) {
  Operation& operation = add_operation(OperationType::kTruncate, file);
  operation.size = size;
  return time_call(operation, [&] { return ::ftruncate(file.descriptor.get(), static_cast<off_t>(size)); });
}

std::optional<uint64_t> SystemCallRecorder::get_size(const RecordedFile& file) {
  Operation& operation = add_operation(OperationType::kGetSize, file);
  struct stat attributes{};
  if (!time_call(operation, [&] { return ::fstat(file.descriptor.get(), &attributes); })) return std::nullopt;
  return operation.size = attributes.st_size;
}

bool SystemCallRecorder::sync(const RecordedFile& file) {
  return time_call(add_operation(OperationType::kSync, file), [&] { return ::fsync(file.descriptor.get()); });
}

bool SystemCallRecorder::close(RecordedFile& file) {
  return time_call(add_operation(OperationType::kSync, file), [&] { return ::close(file.descriptor.release()); });
}

RecordedFile SystemCallRecorder::create_file(const RecordedFile& directory, const std::string& name) {
  return record_open(add_operation(OperationType::kCreateFile, directory, name), [&] {
    return ::openat(directory.descriptor.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL, kMode);
  });
}

bool SystemCallRecorder::create_directory(const RecordedFile& directory, const std::string& name) {
  const int parent = directory.descriptor.get();
  const auto create_and_open = [&] {
    return ::mkdirat(parent, name.c_str(), kMode) == 0 ? ::openat(parent, name.c_str(), O_PATH) : -1;
  };
  return record_open(add_operation(OperationType::kCreateDirectory, directory, name), create_and_open).is_open();
}

RecordedFile SystemCallRecorder::look_up(const RecordedFile& directory, const std::string& name, int flags) {
  return record_open(add_operation(OperationType::kLookup, directory, name),
                     [&] { return ::openat(directory.descriptor.get(), name.c_str(), flags); });
}

bool SystemCallRecorder::link(InodeId inode, const RecordedFile& source, const std::string& source_name,
                              const RecordedFile& target, const std::string& target_name) {
  Operation& operation = add_operation(OperationType::kLink, target, target_name);
  operation.inode = inode;
  return time_call(operation, [&] {
    return ::linkat(source.descriptor.get(), source_name.c_str(), target.descriptor.get(), target_name.c_str(), 0);
  });
}

bool SystemCallRecorder::remove(const RecordedFile& directory, const std::string& name, bool is_directory) {
  const OperationType type = is_directory ? OperationType::kRemoveDirectory : OperationType::kUnlink;
  return time_call(add_operation(type, directory, name), [&] {
    return ::unlinkat(directory.descriptor.get(), name.c_str(), is_directory ? AT_REMOVEDIR : 0);
  });
}

bool SystemCallRecorder::rename(const RecordedFile& source, const std::string& source_name, const RecordedFile& target,
                                const std::string& target_name, bool is_exchange) {
  Operation& operation =
      add_operation(is_exchange ? OperationType::kExchange : OperationType::kRename, source, source_name);
  operation.target = {target.inode, target_name};
  return time_call(operation, [&] {
    return ::renameat2(source.descriptor.get(), source_name.c_str(), target.descriptor.get(), target_name.c_str(),
                       is_exchange ? RENAME_EXCHANGE : 0);
  });
}

// The directories are small, so one call and one request return all of their entries.
bool SystemCallRecorder::list(const RecordedFile& directory) {
  Operation& operation = add_operation(OperationType::kList, directory);
  const std::span<uint8_t> buffer = get_buffer(kBlockSize, {});
  const int descriptor = directory.descriptor.get();
  ssize_t size = 0;
  const auto read_entries = [&] {
    size = ::lseek(descriptor, 0, SEEK_SET) == 0 ? ::getdents64(descriptor, buffer.data(), buffer.size()) : -1;
    return size;
  };
  if (!time_call(operation, read_entries)) return false;
  for (ssize_t offset = 0; offset < size;) {
    const auto* entry = reinterpret_cast<const dirent64*>(&buffer[offset]);
    if (entry->d_name[0] != '.') operation.listing[entry->d_name] = entry->d_ino;
    offset += entry->d_reclen;
  }
  return true;
}

Operation& SystemCallRecorder::add_operation(OperationType type, const RecordedFile& file) {
  Operation& operation = operations_.emplace_back();
  operation.type = type;
  operation.client = client_;
  operation.inode = file.inode;
  operation.handle = file.handle;
  return operation;
}

Operation& SystemCallRecorder::add_operation(OperationType type, const RecordedFile& directory,
                                             const std::string& name) {
  Operation& operation = add_operation(type, directory);
  operation.inode = 0;
  operation.entry = {directory.inode, name};
  return operation;
}

std::span<uint8_t> SystemCallRecorder::get_buffer(uint64_t length, BufferShape shape) {
  memory_.resize(std::max<size_t>(memory_.size(), length + 2 * kBlockSize));
  const auto address = reinterpret_cast<uintptr_t>(memory_.data());
  return std::span(memory_).subspan(align_up(address, kBlockSize) - address + shape.misalignment, length);
}

}  // namespace dcfs::bench
