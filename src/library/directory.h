#pragma once

#include <mutex>

#include "library/connection.h"

namespace dcfs::library {

// A listing in progress. Thread-safe.
class Directory {
 public:
  Directory(std::shared_ptr<Connection> connection, InodeId inode)
      : connection_(std::move(connection)), inode_(inode) {}

  Connection& get_connection() const { return *connection_; }
  // Returns null at the end. The entry is valid until the next call.
  Result<const proto::ReadDirectory::Entry*> read_entry();

 private:
  const std::shared_ptr<Connection> connection_;
  const InodeId inode_;
  std::mutex mutex_;
  DirectoryPage page_;
  size_t next_index_ = 0;
  std::string last_name_;
};

}  // namespace dcfs::library
