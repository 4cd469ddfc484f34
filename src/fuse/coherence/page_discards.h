#pragma once

#include <map>

#include "client/file/lease_pin.h"
#include "fuse/coherence/kernel_notifier.h"

namespace dcfs::fuse {

// Tracks the punches and copies that may still discard cached pages.
//
// After the reply, the thread of such a call drops the pages of its range, even dirty ones, and zeroes the hole in a
// partial page. It waits for the reads of those pages, so they cannot be delayed. Instead no other client changes the
// file until a punch has ended, and no handle that can dirty pages is opened until a copy has.
class PageDiscards {
 public:
  explicit PageDiscards(KernelNotifier& notifier) : notifier_(notifier) {}

  // Keep the result during a copy to `inode`.
  std::shared_ptr<void> begin_copy(InodeId inode, pid_t thread);
  // Call one of these just before a reply that reports success. The first is for a copy.
  void record_reply(InodeId inode);
  void record_punch_reply(InodeId inode, pid_t thread, Range hole, std::shared_ptr<client::LeasePin> pin);
  // A request of its thread, or one for which the kernel has locked the inode, shows that a call has ended.
  void record_request(pid_t thread);
  void record_locking_request(InodeId inode);

  Task<> wait_for_copy(InodeId inode);
  // For a read of the pages in `range`. If a punch has lost its pin, they may have later bytes. This then waits for its
  // thread, and fails if that waits for a page.
  Task<Status> check_page_read(InodeId inode, Range range);
  size_t get_call_count() const { return calls_.size(); }

 private:
  struct Call {
    pid_t thread = 0;
    Range hole;
    std::shared_ptr<client::LeasePin> pin;  // Null for a copy.
    bool has_reply = false;
    uint64_t id = 0;
  };

  bool is_running(InodeId inode, uint64_t id) const;
  void end_call(InodeId inode, uint64_t id);
  Task<> detect_end(InodeId inode, uint64_t id, pid_t thread);

  KernelNotifier& notifier_;
  std::map<InodeId, Call> calls_;  // The kernel locks the inode for each.
  uint64_t last_call_id_ = 0;
  Condition call_ended_;
  TaskScope tasks_;
};

}  // namespace dcfs::fuse
