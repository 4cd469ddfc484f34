#pragma once

#include <mutex>

#include "library/connection.h"

namespace dcfs::library {

// An open file description. Thread-safe. Data is copied on the calling thread, so that copies run in parallel and the
// event loop never touches the application's memory.
class File {
 public:
  File(std::shared_ptr<Connection> connection, OpenedFile opened, int flags)
      : connection_(std::move(connection)), opened_(opened), flags_(flags) {}
  // Continues a file that was inherited through fork(). `opened` is the result of its reopen().
  File(std::shared_ptr<Connection> connection, OpenedFile opened, const File& inherited)
      : connection_(std::move(connection)), opened_(opened), flags_(inherited.flags_), position_(inherited.position_) {}

  Connection& get_connection() const { return *connection_; }
  FileHandle get_handle() const { return opened_.handle; }
  Status check_readable(int64_t offset, size_t length) const;
  // Opens the inode of this read-only file on `connection`, whatever its name and permissions are now.
  Result<OpenedFile> reopen(Connection& connection) const;

  Result<size_t> read_at(std::span<uint8_t> buffer, int64_t offset);
  // Returns the offset after the data.
  Result<uint64_t> write_at(std::span<const uint8_t> data, int64_t offset);
  Result<size_t> read(std::span<uint8_t> buffer);
  Status write(std::span<const uint8_t> data);
  Result<int64_t> seek(int64_t offset, int whence);

  Result<proto::Attributes> get_attributes();
  Status set_size(uint64_t size);
  Status set_lock(int operation);
  Status sync();
  Status close();

 private:
  bool is_writable() const;
  Result<size_t> read_parts(std::span<uint8_t> buffer, uint64_t offset);

  const std::shared_ptr<Connection> connection_;
  const OpenedFile opened_;
  const int flags_;
  std::mutex position_mutex_;
  int64_t position_ = 0;
};

}  // namespace dcfs::library
