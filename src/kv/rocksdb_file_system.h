#pragma once

#include <rocksdb/file_system.h>

#include <atomic>
#include <mutex>

#include "kv/file_verifier.h"

namespace dcfs::raft {

inline constexpr uint32_t kTableFormatVersion = 5;

// The files of one RocksDB database, and its first error. Thread-safe.
//
// After an error no file changes any more, so the directory is what a crash at that moment would have left, and can be
// opened again. RocksDB is not told that a write to a file failed, because it aborts if it uses such a file again:
// a caller must check get_error() before it relies on a result.
//
// Appends to a write-ahead log stay in memory until its next sync, so a database write does not wait for the disk.
class FailStopFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  FailStopFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  rocksdb::Status get_error() const { return has_error_ ? error_ : rocksdb::Status(); }
  // Does nothing if `status` is OK or an error is already recorded.
  void record_error(const rocksdb::Status& status);
  FileVerifier& get_verifier() { return verifier_; }

  const char* Name() const override { return "FailStopFileSystem"; }
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus RenameFile(const std::string& source, const std::string& destination,
                               const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override;

 private:
  rocksdb::IOStatus check_table_footer(const std::string& path, const rocksdb::FSRandomAccessFile& file);

  FileVerifier verifier_;
  std::once_flag error_flag_;
  rocksdb::Status error_;  // Constant once `has_error_` is set.
  std::atomic<bool> has_error_ = false;
};

}  // namespace dcfs::raft
