#pragma once

#include <map>
#include <memory>

#include "client/types/file_types.h"
#include "fuse/transport/request.h"
#include "runtime/async/task_scope.h"

namespace dcfs::client {
class RestartLog;
}

namespace dcfs::fuse {

struct MountState;

// By inode and file handle, the process that has opened it. Its thread may have exited since.
using OpenerProcessIds = std::map<std::pair<InodeId, FileHandle>, uint32_t>;

// What LockAttribution has found out about the thread of one request.
struct CallerDescriptors {
  uint64_t thread_id = 0;
  std::optional<uint32_t> process_id;
  bool is_requested = false;
  bool is_listed = false;
  std::optional<std::map<InodeId, size_t>> counts;  // Unset if the table is unreadable.
  OpenerProcessIds later_opens;                     // Those of the process that lasted throughout the listing.
};

// Decides which processes a lock belongs to, and so whose changes fail after its loss.
//
// Any descriptor of the locked file may be a copy of the one through which the lock was set, as with flock(1). So a
// lock belongs to the process that has set it, and to each process that has the file open on this mount. The only
// exception is a process that has itself opened all its descriptors of the file after the loss.
class LockAttribution {
 public:
  // `is_handle_usable` must return false for a handle that was open when a lock on its file was lost.
  LockAttribution(dev_t device, std::function<bool(FileHandle)> is_handle_usable, client::RestartLog& restart_log)
      : device_(device), is_handle_usable_(std::move(is_handle_usable)), restart_log_(restart_log) {}

  // Loads the opens of a crashed process.
  void recover_later_openers();

  // For an open of a file that has a lost lock.
  void record_open_after_loss(InodeId inode, FileHandle handle, uint32_t process_id);
  // For each close of a descriptor.
  void record_close(InodeId inode, FileHandle handle, uint64_t thread_id);
  void record_release(InodeId inode, FileHandle handle);

  // Also true if the mount cannot read the descriptor table of the thread. The first call that needs that table has a
  // worker thread list it, and calls return nothing until then. So no renewal waits for a large table.
  std::optional<bool> is_holder(const std::shared_ptr<CallerDescriptors>& caller, const LockHolder& lock);

 private:
  friend class StateSerializer;

  OpenerProcessIds list_later_opens(uint32_t process_id) const;
  Task<> list_caller_descriptors(std::weak_ptr<CallerDescriptors> weak_caller);

  const dev_t device_;
  const std::function<bool(FileHandle)> is_handle_usable_;
  client::RestartLog& restart_log_;
  OpenerProcessIds later_openers_;  // Of the handles that were opened after a loss, until their opener closes one.
  Semaphore workers_{2};
  TaskScope listings_;
};

// Describes the thread of `request`, whose locks are those of LockAttribution::is_holder().
Caller make_caller(const Request& request, const MountState& state, FileHandle handle = 0);

}  // namespace dcfs::fuse
