#pragma once

#include <map>
#include <set>

#include "client/file_system.h"
#include "common/scope_exit.h"
#include "fuse/coherence/calls/caller.h"
#include "fuse/transport/request.h"
#include "runtime/async/synchronization.h"

namespace dcfs::fuse {

// The requests for fcntl and flock locks, which hold across mounts.
//
// The kernel derives the owner of a flock or open file description lock from the address of the open file. A later
// open can get that address, and so the same owner, before the RELEASE of the earlier one has been sent or answered.
class LockOperations {
 public:
  explicit LockOperations(FileSystem& file_system) : file_system_(file_system) {}

  Task<Status> test_record_lock(Request& request, InodeId inode, fuse_file_info file, struct flock lock);
  Task<Status> set_record_lock(Request& request, InodeId inode, fuse_file_info file, struct flock lock,
                               int should_wait);
  Task<Status> set_file_lock(Request& request, InodeId inode, fuse_file_info file, int operation);

  void record_open(InodeId inode, FileHandle handle, uint32_t process_id) {
    (*opener_process_ids_)[{inode, handle}] = process_id;
  }
  std::shared_ptr<const OpenerProcessIds> get_openers() const { return opener_process_ids_; }
  std::shared_ptr<const RecordLockOwners> get_record_lock_owners() const { return record_lock_owners_; }
  // Delays the record locks of `owner` until the result is destroyed.
  auto begin_release(InodeId inode, uint64_t owner) {
    return client::ScopeExit([this, entry = releasing_owners_.emplace(inode, owner)] {
      releasing_owners_.erase(entry);
      owner_released_.notify_all();
    });
  }
  // Each close of a descriptor releases its process's record locks.
  Task<Status> release_process_locks(InodeId inode, const fuse_file_info& file);
  // The last close releases the locks that the open file itself owns.
  Task<Status> release_open_file_locks(InodeId inode, const fuse_file_info& file);

 private:
  friend class StateSerializer;

  Task<Status> acquire_lock(Request& request, proto::SetLock::Request change, bool should_wait);
  bool is_owner_in_use(InodeId inode, uint64_t owner) const;

  FileSystem& file_system_;
  // The kernel does not say which locks are open file description locks: their owner is the one that is left at the
  // last close.
  std::shared_ptr<RecordLockOwners> record_lock_owners_ = std::make_shared<RecordLockOwners>();
  std::multiset<std::pair<InodeId, uint64_t>> releasing_owners_;
  std::shared_ptr<OpenerProcessIds> opener_process_ids_ = std::make_shared<OpenerProcessIds>();
  Condition owner_released_;
};

}  // namespace dcfs::fuse
