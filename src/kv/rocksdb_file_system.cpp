#include "kv/rocksdb_file_system.h"

#include <array>
#include <utility>

namespace dcfs::raft {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;

IOStatus make_stopped_error() { return IOStatus::IOError("the store has stopped after an error"); }

class ReadableFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  ReadableFile(std::unique_ptr<FSRandomAccessFile> file, FailStopFileSystem& file_system)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), file_system_(file_system) {}

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& options, Slice* result, char* buffer,
                IODebugContext* context) const override {
    IOStatus status = target()->Read(offset, size, options, result, buffer, context);
    file_system_.record_error(status);
    return status;
  }

 private:
  FailStopFileSystem& file_system_;
};

class WritableFile final : public rocksdb::FSWritableFile {
 public:
  WritableFile(std::unique_ptr<FSWritableFile> file, const std::string& path, FailStopFileSystem& file_system)
      : file_(std::move(file)), path_(path), is_write_ahead_log_(path.ends_with(".log")), file_system_(file_system) {}

  using FSWritableFile::Append;
  IOStatus Append(const Slice& data, const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    {
      const std::scoped_lock lock(buffer_mutex_);
      buffer_.append(data.data(), data.size());
    }
    return is_write_ahead_log_ ? IOStatus() : write_buffer(&FSWritableFile::Flush);
  }
  IOStatus Flush(const IOOptions& /*options*/, IODebugContext* /*context*/) override { return {}; }
  IOStatus Sync(const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    return write_buffer(&FSWritableFile::Sync);
  }
  IOStatus Close(const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    return write_buffer(&FSWritableFile::Close);
  }
  bool IsSyncThreadSafe() const override { return true; }

 private:
  std::string take_buffer() {
    const std::scoped_lock lock(buffer_mutex_);
    return std::exchange(buffer_, {});
  }

  IOStatus write_buffer(IOStatus (FSWritableFile::*finish)(const IOOptions&, IODebugContext*)) {
    const std::scoped_lock lock(file_mutex_);
    const std::string bytes = take_buffer();
    if (file_system_.get_error().ok()) file_system_.record_error(file_->Append(bytes, {}, nullptr));
    if (file_system_.get_error().ok()) file_system_.record_error((*file_.*finish)({}, nullptr));
    if (file_system_.get_error().ok() && !bytes.empty()) file_system_.get_verifier().record_append(path_, bytes);
    return {};
  }

  std::mutex file_mutex_;
  const std::unique_ptr<FSWritableFile> file_;
  const std::string path_;
  const bool is_write_ahead_log_;
  FailStopFileSystem& file_system_;
  std::mutex buffer_mutex_;  // Never held during I/O.
  std::string buffer_;
};

}  // namespace

void FailStopFileSystem::record_error(const rocksdb::Status& status) {
  if (status.ok()) return;
  std::call_once(error_flag_, [&] {
    error_ = status;
    has_error_ = true;
  });
}

// No checksum covers the format version, and RocksDB aborts if it decodes compressed blocks under a wrong one.
IOStatus FailStopFileSystem::check_table_footer(const std::string& path, const rocksdb::FSRandomAccessFile& file) {
  constexpr uint64_t kVersionDistanceFromEnd = 12;
  constexpr std::array<char, 4> kExpectedBytes{kTableFormatVersion};
  uint64_t size = 0;
  IOStatus status = target()->GetFileSize(path, {}, &size, nullptr);
  std::array<char, kExpectedBytes.size()> buffer{};
  Slice actual;
  if (status.ok() && size >= kVersionDistanceFromEnd) {
    status = file.Read(size - kVersionDistanceFromEnd, buffer.size(), {}, &actual, buffer.data(), nullptr);
  }
  if (!status.ok() || actual == Slice(kExpectedBytes.data(), kExpectedBytes.size())) return status;
  return IOStatus::Corruption(path, "the footer has an unexpected format version");
}

IOStatus FailStopFileSystem::NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                                 std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                                 IODebugContext* context) {
  IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
  if (status.ok() && path.ends_with(".sst")) status = check_table_footer(path, **file);
  record_error(status);
  if (status.ok()) *file = std::make_unique<ReadableFile>(std::move(*file), *this);
  return status;
}

IOStatus FailStopFileSystem::NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                             std::unique_ptr<rocksdb::FSWritableFile>* file, IODebugContext* context) {
  if (has_error_) return make_stopped_error();
  verifier_.remove_file(path);
  IOStatus status = target()->NewWritableFile(path, options, file, context);
  record_error(status);
  if (status.ok()) *file = std::make_unique<WritableFile>(std::move(*file), path, *this);
  return status;
}

IOStatus FailStopFileSystem::RenameFile(const std::string& source, const std::string& destination,
                                        const IOOptions& options, IODebugContext* context) {
  if (has_error_) return make_stopped_error();
  IOStatus status;
  verifier_.rename_file(source, destination, [&] {
    status = target()->RenameFile(source, destination, options, context);
    return status.ok();
  });
  return status;
}

IOStatus FailStopFileSystem::DeleteFile(const std::string& path, const IOOptions& options, IODebugContext* context) {
  if (has_error_) return make_stopped_error();
  verifier_.remove_file(path);
  return target()->DeleteFile(path, options, context);
}

}  // namespace dcfs::raft
