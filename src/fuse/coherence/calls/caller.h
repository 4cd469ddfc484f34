#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <set>

#include "client/types/file_types.h"
#include "fuse/transport/request.h"
#include "runtime/async/task_scope.h"

namespace dcfs::client {
class RestartLog;
}

namespace dcfs::fuse {

class KernelNotifier;
struct MountState;

// By inode and file handle, the process that has opened it. Its thread may have exited since.
using OpenerProcessIds = std::map<std::pair<InodeId, FileHandle>, uint32_t>;

// By inode and file handle, the owners that have set record locks through it and have not closed it.
using RecordLockOwners = std::map<std::pair<InodeId, FileHandle>, std::set<uint64_t>>;

// Finds the handles of a thread's descriptors of one file. The mount closes a copy of each, which sends a FLUSH.
struct HandleProbe {
  InodeId inode = 0;
  TimePoint deadline;
  std::atomic<uint64_t> closing_thread_id = 0;
  std::vector<FileHandle> handles;
  std::optional<bool> is_complete;  // Unset while it runs.
};

// What LockAttribution has found out about the thread of one request.
struct CallerDescriptors {
  uint64_t thread_id = 0;
  std::optional<uint32_t> process_id;
  bool is_requested = false;
  bool is_listed = false;
  std::optional<std::map<InodeId, size_t>> counts;  // Unset if the table is unreadable.
  OpenerProcessIds later_opens;                     // Those of the process that lasted throughout the listing.
  std::map<InodeId, std::shared_ptr<HandleProbe>> probes;
};

// Decides which processes a lock belongs to, and so whose changes fail after its loss.
//
// A lock belongs to the process that has set it, and to each process with a descriptor of the handle through which it
// was set, as with flock(1). If a HandleProbe cannot tell, any descriptor of the file counts, unless the process has
// itself opened all of them after the loss.
class LockAttribution {
 public:
  // `is_handle_usable` must return false for a handle that was open when a lock on its file was lost.
  LockAttribution(dev_t device, std::function<bool(FileHandle)> is_handle_usable, client::RestartLog& restart_log)
      : device_(device), is_handle_usable_(std::move(is_handle_usable)), restart_log_(restart_log) {}

  // `notifier` must outlive the requests. Without this call, every probe fails.
  void enable_probes(KernelNotifier& notifier, std::shared_ptr<const RecordLockOwners> owners);
  // Loads the opens of a crashed process.
  void recover_later_openers();

  // For an open of a file that has a lost lock.
  void record_open_after_loss(InodeId inode, FileHandle handle, uint32_t process_id);
  // For each close of a descriptor.
  void record_close(InodeId inode, FileHandle handle, uint64_t thread_id);
  void record_release(InodeId inode, FileHandle handle);
  // For each close by a thread of the mount.
  void record_own_close(InodeId inode, FileHandle handle, uint64_t thread_id);

  // Also true if the mount cannot read the descriptor table of the thread. The first call that needs that table has a
  // worker thread list it, and calls return nothing until then. So no renewal waits for a large table.
  std::optional<bool> is_holder(const std::shared_ptr<CallerDescriptors>& caller, const LockHolder& lock);

 private:
  friend class StateSerializer;

  OpenerProcessIds list_later_opens(uint32_t process_id) const;
  Task<> list_caller_descriptors(std::weak_ptr<CallerDescriptors> weak_caller);
  // True also if the probe fails.
  std::optional<bool> has_handle_of_lock(CallerDescriptors& caller, const LockHolder& lock, size_t descriptor_count);
  Task<> run_probe(std::shared_ptr<HandleProbe> probe, uint64_t thread_id, uint32_t process_id);

  const dev_t device_;
  const std::function<bool(FileHandle)> is_handle_usable_;
  client::RestartLog& restart_log_;
  OpenerProcessIds later_openers_;  // Of the handles that were opened after a loss, until their opener closes one.
  KernelNotifier* notifier_ = nullptr;
  std::shared_ptr<const RecordLockOwners> record_lock_owners_;
  std::list<std::shared_ptr<HandleProbe>> running_probes_;
  Semaphore workers_{2};
  Semaphore probe_workers_{8};
  TaskScope listings_;
};

// Describes the thread of `request`, whose locks are those of LockAttribution::is_holder().
Caller make_caller(const Request& request, const MountState& state, FileHandle handle = 0);

}  // namespace dcfs::fuse
