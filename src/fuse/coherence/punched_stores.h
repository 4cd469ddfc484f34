#pragma once

#include <map>
#include <set>

#include "client/file_system.h"
#include "fuse/coherence/kernel_notifier.h"

namespace dcfs::fuse {

// Reports the stores that a punch discards although they have followed it.
//
// Pages show the hole before the thread of the call drops them, and nothing can keep a mapping from storing to them in
// between. But the kernel counts the dirty pages that each thread drops.
class PunchedStores {
 public:
  PunchedStores(FileSystem& file_system, KernelNotifier& notifier) : file_system_(file_system), notifier_(notifier) {}

  // Call it before the punch, and keep the result until `thread` has left the call.
  Task<std::shared_ptr<void>> watch_punch(InodeId inode, pid_t thread, Range hole);
  // For a reply with pages that can become dirty.
  void record_page_reply(InodeId inode, FileHandle handle, Range range);
  // Waits until the losses of the punches that have ended are recorded.
  Task<> wait_for_checks(InodeId inode);

 private:
  struct Punch {
    pid_t thread = 0;
    Range hole;
    uint64_t cancelled_bytes = 0;  // Of its thread, before the call.
    bool has_writable_pages = false;
    bool has_dirtying_reader = false;  // One of them was read through a handle that may dirty pages.
  };

  Task<> check_punch(std::multiset<InodeId>::iterator check, Punch punch);

  FileSystem& file_system_;
  KernelNotifier& notifier_;
  std::multimap<InodeId, Punch> punches_;
  std::multiset<InodeId> checked_inodes_;
  Condition check_ended_;
  TaskScope tasks_;
};

}  // namespace dcfs::fuse
