#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/ids.h"
#include "common/units.h"
#include "proto/metadata.pb.h"
#include "runtime/async/task.h"

namespace dcfs {

namespace client {
class RangeLock;
}

using FileHandle = uint64_t;

// The lock owner of a write for which the kernel names none.
inline constexpr uint64_t kUnknownLockOwner = 0;

// Whose lock one is, for Caller::holds_lock.
struct LockHolder {
  InodeId inode = 0;
  uint32_t process_id = 0;
  bool is_lost = false;
  uint64_t owner = 0;  // These two are those of proto::FileLock. LockTable sets them only for Caller::holds_lock.
  bool is_flock = false;

  auto operator<=>(const LockHolder&) const = default;
};

// Who asks for a change. The change fails if the caller has lost a lock and has not released it since.
struct Caller {
  // Empty if all locks of the client are the caller's. It never blocks, and returns nothing while it is finding out.
  std::function<std::optional<bool>(const LockHolder&)> holds_lock = {};
  FileHandle handle = 0;                    // If set, the change fails once writes through it do.
  std::function<bool()> is_cancelled = {};  // Optional. Withdraws a change that its shard has not logged.
};

// For a read of pages. True if no mapping can store to them.
using LoadPredicate = std::function<Task<bool>()>;

struct NewInode {
  uint32_t mode = 0;  // With the file type.
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  std::string symlink_target;
  uint64_t device_number = 0;
  proto::Preconditions preconditions;       // On the directory.
  std::vector<proto::Extent> extents = {};  // Of a regular file.
};

struct OpenFlags {
  bool is_writable = false;
  bool is_append = false;        // Writes ignore their offset and go to the end of the file.
  bool is_direct = false;        // Reads bypass the data cache and read-ahead.
  bool is_synchronous = false;   // Each write is durable when it returns.
  bool may_dirty_pages = false;  // The kernel may map its cached pages shared and writable.
  bool is_executed = false;      // The kernel runs the file as a program, so other clients cannot change it.
  bool truncate = false;
  bool must_clear_set_id = false;  // When it truncates. The caller lacks CAP_FSETID.
  bool may_be_unlinked = false;    // Another client has the file open, such as the parent of a forked process.
};

// For a read that is one part of a larger call.
struct FileReadOptions {
  uint64_t thread_id = 0;
  bool has_max_length = false;  // The caller makes no longer reads, so the thread probably continues this one.
  // Receives a range lock on the last block, if the file reaches it, from the moment of its contents. If the file ends
  // there, the range lock also keeps it from growing. The read must end on a block boundary.
  client::RangeLock* last_block_lock = nullptr;
};

// Identifies a period in which a file is not truncated, and each extension waits for this client's size watch.
struct SizeEpoch {
  SessionId session_id = 0;
  uint64_t session_expiry_count = 0;
  uint64_t truncation_count = 0;

  bool operator==(const SizeEpoch&) const = default;
};

// If it is set, the data of a write only gives its length. This returns the bytes, once the write has memory for them.
using DataLoader = std::function<Task<Buffer>()>;

struct FileWriteOptions {
  bool is_synchronous = false;     // Like the flag of the handle, for this write only.
  bool must_clear_set_id = false;  // The writer lacks CAP_FSETID.
  bool must_start_at_end = false;  // The write fails unless its offset equals the size of the file.
  DataLoader load_data = {};
  // The epoch in which the kernel chose that offset. While it lasts, the write also succeeds if its whole range is a
  // hole: an append is then concurrent with all extensions beyond its offset, and is ordered before them.
  std::optional<SizeEpoch> offset_epoch = std::nullopt;
};

// Whether attributes must reflect what other clients have buffered, which makes those clients commit it. With kIgnored,
// link counts and times can also omit a change of an entry that this client has in flight.
enum class RemoteWrites : uint8_t { kIncluded, kIgnored };

struct CreatedFile {
  proto::Attributes attributes;
  FileHandle handle = 0;
};

struct DirectoryPage {
  std::vector<proto::ReadDirectory::Entry> entries;
  bool is_last = false;
};

}  // namespace dcfs
