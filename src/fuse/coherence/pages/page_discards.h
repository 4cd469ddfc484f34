#pragma once

#include <map>

#include "client/file/lease_pin.h"
#include "common/buffer.h"
#include "fuse/coherence/kernel_notifier.h"

namespace dcfs::fuse {

// Tracks the punches and copies that may still discard cached pages.
//
// After the reply, the thread of such a call drops the pages of its range, even dirty ones, and zeroes the hole in a
// partial page. It waits for the reads of those pages, so they cannot be delayed. Instead no other client changes the
// file until a punch has ended, and no handle that can dirty pages is opened until a copy has.
class PageDiscards {
 public:
  PageDiscards(KernelNotifier& notifier, client::RestartLog& log) : notifier_(notifier), log_(log) {}

  // Loads the calls that had their reply when an earlier process crashed.
  void recover_calls();
  // Keep the result during a copy to `inode`.
  std::shared_ptr<void> begin_copy(InodeId inode, pid_t thread);
  // Call one of these just before a reply that reports success. The first is for a copy.
  void record_reply(InodeId inode);
  void record_punch_reply(InodeId inode, pid_t thread, Range hole, std::shared_ptr<client::LeasePin> pin);
  // A request of its thread, or one for which the kernel has locked the inode, shows that a call has ended.
  void record_request(pid_t thread);
  void record_locking_request(InodeId inode);

  // Also waits for a recovered punch.
  Task<> wait_for_copy(InodeId inode);
  // True if a punch that has lost its pin could erase a later write in the pages of `data`, or the stores to them.
  bool may_erase_later_write(InodeId inode, uint64_t offset, const BufferChain& data, bool is_writable) const;
  // For such a read of `range`, which then needs another attempt. Waits for the thread of the punch, and fails if that
  // waits for a page.
  Task<Status> check_page_read(InodeId inode, Range range);
  size_t get_call_count() const { return calls_.size(); }

 private:
  struct Call {
    bool is_unpinned_punch_in(Range range) const { return hole.overlaps(range) && !(pin && pin->is_valid()); }

    pid_t thread = 0;
    Range hole;
    std::shared_ptr<client::LeasePin> pin;  // Null for a copy, and for a recovered punch.
    bool has_reply = false;
    uint64_t id = 0;
  };

  bool is_running(InodeId inode, uint64_t id) const;
  void end_call(InodeId inode, uint64_t id);
  Task<> detect_end(InodeId inode, uint64_t id, pid_t thread);

  KernelNotifier& notifier_;
  client::RestartLog& log_;
  std::map<InodeId, Call> calls_;  // The kernel locks the inode for each.
  uint64_t last_call_id_ = 0;
  Condition call_ended_;
  TaskScope tasks_;
};

}  // namespace dcfs::fuse
