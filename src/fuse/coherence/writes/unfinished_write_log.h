#pragma once

#include <map>
#include <memory>
#include <optional>

#include "client/types/file_types.h"
#include "common/ids.h"

namespace dcfs::client {
class RestartLog;
}

namespace dcfs::fuse {

// Keeps each write call that may send a further request in the restart log. Its earlier parts can be committed, so the
// successor of a crashed mount would otherwise take that request for a new call, and tear a block or split an append.
class UnfinishedWriteLog {
 public:
  struct Write {
    InodeId inode = 0;
    uint64_t thread_id = 0;
    FileHandle handle = 0;
    uint64_t next_offset = 0;                           // Of the next request.
    std::optional<uint64_t> append_end = std::nullopt;  // Of an append: the file offset behind its bytes.
  };
  // The record is erased with the last copy, which must not outlive the restart log.
  using Record = std::shared_ptr<const void>;

  explicit UnfinishedWriteLog(client::RestartLog& log) : log_(log) {}

  // Loads the records of earlier processes.
  void recover_writes();
  Record add_write(const Write& write);
  // For each write request. Returns the recovered call that it continues.
  std::optional<Write> take_recovered_write(InodeId inode, uint64_t thread_id, FileHandle handle, uint64_t offset);
  // Both discard the recovered calls that no request can continue any more.
  void end_call(InodeId inode, uint64_t thread_id);
  void close_handle(FileHandle handle);

 private:
  struct RecoveredWrite {
    Write write;
    Record record;
  };

  Record make_record(uint64_t number);

  client::RestartLog& log_;
  uint64_t last_number_ = 0;
  std::map<std::tuple<InodeId, uint64_t, FileHandle>, RecoveredWrite> recovered_writes_;  // With the thread id.
};

}  // namespace dcfs::fuse
