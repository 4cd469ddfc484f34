#pragma once

#include <memory>
#include <set>

#include "client/file_system.h"

namespace dcfs::fuse {

// The kernel discards a reply with attributes if an asynchronous call on the inode has completed since the request,
// even a read. So a refresh of its attributes that has failed delays the replies to direct reads, and the start of
// writes, while it is repeated.
class ReadReplyDelays {
 public:
  // The delay lasts until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> begin_delay(InodeId inode) {
    return {nullptr, [this, entry = inodes_.insert(inode)](void*) {
              inodes_.erase(entry);
              delay_ended_.notify_all();
            }};
  }
  bool is_delayed(InodeId inode) const { return inodes_.contains(inode); }
  Task<> wait_for_delay_end(InodeId inode) {
    const TimePoint deadline = get_time() + kMaxDelay;
    while (is_delayed(inode) && co_await delay_ended_.wait_until(deadline)) {
    }
  }

 private:
  // The refresh may wait for a recall, and that for the call of the delayed read.
  static constexpr Duration kMaxDelay = 250ms;

  std::multiset<InodeId> inodes_;
  Condition delay_ended_;
};

}  // namespace dcfs::fuse
