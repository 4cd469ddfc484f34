#pragma once

#include <map>

#include "client/types/page_filter.h"
#include "fuse/coherence/kernel_notifier.h"
#include "fuse/transport/channel.h"

namespace dcfs::fuse {

// The calls that may be reading one file through the page cache, and the size that the kernel keeps for them.
//
// This is a reader-writer lock on the kernel's size. A call holds it from the reply to its GETATTR until its thread has
// left. A change of the size waits for the calls, but a call can wait for a lease whose holder waits for that change.
// So the change overtakes them after a short time, and CachedReads restores the size if their result depends on it.
class ReadCalls : public std::enable_shared_from_this<ReadCalls> {
 public:
  ReadCalls(InodeId inode, Channel& channel, KernelNotifier& notifier)
      : inode_(inode), channel_(channel), notifier_(notifier) {}

  bool is_empty() const { return calls_.empty(); }
  bool contains(pid_t thread) const { return calls_.contains(thread); }
  // The version of the file's end that the calls may return. It is valid unless is_empty().
  const FileTail& get_tail() const { return tail_; }
  // Changes with each tail.
  uint64_t get_tail_id() const { return tail_id_; }
  // Returns the size of that tail, unless there is no call or a change has overtaken them.
  std::optional<uint64_t> get_fixed_size() const;
  // Makes `tail` the version of the present calls, and fixes its size.
  void set_tail(FileTail tail);

  // For a change of the kernel's size. Waits until get_fixed_size() is unset, and admits no call until the result is
  // destroyed.
  Task<std::shared_ptr<void>> lock_exclusively();
  // New changes wait briefly until the result is destroyed. There is one admission at a time.
  Task<std::shared_ptr<void>> begin_admission();
  bool is_locked_exclusively() const { return exclusive_lock_count_ > 0; }
  Task<> wait_until_unlocked();
  // Adds the call of `thread`, whose GETATTR has its reply once the result is destroyed.
  std::shared_ptr<void> add_call(pid_t thread, FileHandle handle, FileTail tail);
  void remove_call(pid_t thread);
  void remove_calls_of_handle(FileHandle handle);
  // Keep the result during a READ of pages by `thread`, for any file.
  std::shared_ptr<void> record_page_request(pid_t thread);

  // Waits until all calls have ended, and forgets those that have not after a timeout.
  Task<> wait_until_empty();
  // Waits briefly until all calls have ended, or one of them sleeps, perhaps for the page that the caller is reading.
  Task<> wait_until_empty_or_blocked();

  Semaphore tail_mutex{1};        // Orders the changes of the tail during the calls.
  bool is_tail_changing = false;  // No READ may be answered.

 private:
  struct Call {
    uint64_t id = 0;
    FileHandle handle = 0;
    bool has_reply = false;
    std::optional<uint64_t> read_count;        // get_finished_read_count() during the call.
    std::optional<Duration> initial_cpu_time;  // Of the thread, when it was first seen runnable.
    uint64_t started_request_count = 0;
    uint64_t finished_request_count = 0;
  };

  Call* find_call(pid_t thread, uint64_t id);
  // Runs check_calls_periodically() until the result is destroyed.
  std::shared_ptr<void> begin_checks();
  Task<> check_calls_periodically();
  Task<bool> has_call_ended(pid_t thread, Call call);

  const InodeId inode_;
  Channel& channel_;
  KernelNotifier& notifier_;
  std::map<pid_t, Call> calls_;
  uint64_t last_call_id_ = 0;
  FileTail tail_;
  uint64_t tail_id_ = 0;
  bool is_size_fixed_ = false;
  size_t exclusive_lock_count_ = 0;
  Semaphore admission_mutex_{1};
  uint64_t finished_admission_count_ = 0;
  size_t check_user_count_ = 0;
  uint64_t started_check_count_ = 0;
  uint64_t last_blocked_check_number_ = 0;  // Of the last check that has found a sleeping call.
  Condition changed_;
  TaskScope checks_;
};

}  // namespace dcfs::fuse
