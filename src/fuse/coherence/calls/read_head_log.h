#pragma once

#include <map>
#include <memory>

#include "client/types/file_types.h"
#include "cluster/files/file_range.h"
#include "common/buffer.h"
#include "common/ids.h"

namespace dcfs::client {
class RestartLog;
}

namespace dcfs::fuse {

// Keeps the head of each split read in the restart log: the bytes of the split block that the caller has received. The
// successor of a crashed mount compares them with the current block before it returns the rest.
class ReadHeadLog {
 public:
  struct Position {
    auto operator<=>(const Position&) const = default;

    InodeId inode = 0;
    uint64_t thread_id = 0;
    FileHandle handle = 0;
    uint64_t offset = 0;  // Where the head ends.
  };
  // The record is erased with the last copy, which must not outlive the restart log.
  using Record = std::shared_ptr<const void>;
  struct RecoveredHead {
    Buffer bytes;
    Record record;
    bool is_stalled = false;
  };

  explicit ReadHeadLog(client::RestartLog& log) : log_(log) {}

  // Loads the records of earlier processes.
  void recover_heads();
  Record add_head(const Position& position, const Buffer& bytes);
  // For a call that may still continue, but no longer locks its block. It counts as recovered for the thread's next
  // request only.
  void keep_stalled_head(const Position& position, RecoveredHead head);
  // Returns an empty head if none ends at `position`.
  RecoveredHead take_recovered_head(const Position& position);
  // Both discard the recovered heads that no request can continue any more.
  void end_call(InodeId inode, uint64_t thread_id);
  void close_handle(FileHandle handle);

 private:
  Record make_record(uint64_t number);

  client::RestartLog& log_;
  uint64_t last_number_ = 0;
  std::map<Position, RecoveredHead> recovered_heads_;
};

}  // namespace dcfs::fuse
