#pragma once

#include <map>
#include <memory>

#include "client/types/file_types.h"
#include "fuse/transport/request.h"

namespace dcfs::client {
class RestartLog;
}

namespace dcfs::fuse {

struct MountState;

// By inode and file handle, the process that has opened it. Its thread may have exited since.
using OpenerProcessIds = std::map<std::pair<InodeId, FileHandle>, uint32_t>;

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

  // Also true if the mount cannot read the descriptor table of the thread.
  bool is_holder(uint64_t thread_id, const LockHolder& lock) const;

 private:
  friend class StateSerializer;

  const dev_t device_;
  const std::function<bool(FileHandle)> is_handle_usable_;
  client::RestartLog& restart_log_;
  OpenerProcessIds later_openers_;  // Of the handles that were opened after a loss, until their opener closes one.
};

// Describes the thread of `request`, whose locks are those of LockAttribution::is_holder().
Caller make_caller(const Request& request, const MountState& state, FileHandle handle = 0);

}  // namespace dcfs::fuse
