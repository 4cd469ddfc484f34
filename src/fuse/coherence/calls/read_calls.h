#pragma once

#include <map>

#include "fuse/coherence/kernel_notifier.h"
#include "fuse/procfs/thread_inspection.h"
#include "fuse/transport/channel.h"

namespace dcfs::fuse {

// The end of a file in one version.
struct TailVersion {
  uint64_t get_block_offset() const { return align_down(size, kBlockSize); }

  uint64_t size = 0;
  std::optional<Future<Result<Buffer>>> block;  // The bytes from that offset, if a call may read them.
};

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
  // True if a call may read the last block of the tail or of a file of `size` bytes, or beyond it.
  bool depends_on_size(uint64_t size = UINT64_MAX) const;
  // The version of the file's end that the calls may return. It is valid unless is_empty().
  const TailVersion& get_tail() const { return tail_; }
  // Changes with each tail.
  uint64_t get_tail_id() const { return tail_id_; }
  // Returns the size of that tail, unless there is no call or a change has overtaken them.
  std::optional<uint64_t> get_fixed_size() const;
  // Makes `tail` the version of the present calls, and fixes its size.
  void set_tail(TailVersion tail);
  // Unsets get_fixed_size() unless depends_on_size().
  void release_size_if_independent(uint64_t size) { is_size_fixed_ &= depends_on_size(size); }
  // Replaces its block with that of a later version of the same size.
  void update_tail_block(Buffer block);

  // For a change of the kernel's size to `size` or more. Unsets get_fixed_size(), and admits no call until the result
  // is destroyed.
  Task<std::shared_ptr<void>> lock_exclusively(uint64_t size);
  // New changes wait briefly until the result is destroyed. There is one admission at a time.
  Task<std::shared_ptr<void>> begin_admission();
  bool is_locked_exclusively() const { return exclusive_lock_count_ > 0; }
  Task<> wait_until_unlocked();
  // Adds the call of `thread`, which reads at most up to `end`. Its GETATTR has its reply once the result is destroyed.
  std::shared_ptr<void> add_call(pid_t thread, FileHandle handle, uint64_t end);
  void remove_call(pid_t thread);
  void remove_calls_of_handle(FileHandle handle);
  // Keep the result during a READ of pages by `thread`, for any file.
  std::shared_ptr<void> record_page_request(pid_t thread);

  // True if a call began within the last 5 s. An upgrade waits for those, because its next program knows no call.
  bool has_recent_call() const;
  // Waits until depends_on_size() is false. After a timeout, it forgets the calls.
  Task<> wait_until_independent(uint64_t size);
  // The same for the tail's size, but it returns once a call sleeps and `may_wait_for_caller` is true.
  Task<> wait_until_independent_or_blocked(std::function<bool()> may_wait_for_caller);
  // Waits for the calls that read the tail's block, until each has lasted 2 s. It is for a write that holds the
  // inode's lock. If that `is_append`, it changes no byte of the block, so it overtakes the calls that may wait for it.
  Task<> wait_for_young_calls(bool is_append);
  // Waits briefly until each call has been checked for its end.
  Task<> remove_ended_calls();

  bool is_checking_calls() const { return check_user_count_ > 0; }

  Semaphore tail_mutex{1};        // Orders the changes of the tail during the calls.
  bool is_tail_changing = false;  // No READ may be answered.
  // The last block that was fetched, with its FileTail::location, until a handle is closed.
  std::optional<std::pair<std::string, Future<Result<Buffer>>>> fetched_block;

 private:
  struct Call {
    uint64_t id = 0;
    FileHandle handle = 0;
    TimePoint start_time = get_time();
    uint64_t end = 0;
    bool has_reply = false;
    bool has_read_size = false;          // Its thread has slept or computed since the reply.
    bool may_wait_for_lock = false;      // At the last check, its untraced thread slept as it would in a later call.
    std::optional<uint64_t> read_count;  // get_finished_read_count() during the call.
    std::optional<Duration> initial_cpu_time;  // Of the thread, when it was first seen runnable.
    uint64_t started_request_count = 0;
    uint64_t finished_request_count = 0;
  };

  bool depends_on_size(const Call& call, uint64_t size) const;
  Call* find_call(pid_t thread, uint64_t id);
  // Runs check_calls_periodically() until the result is destroyed.
  std::shared_ptr<void> begin_checks();
  Task<> check_calls_periodically();
  Task<bool> has_call_ended(pid_t thread, Call call, ThreadStatus status);

  const InodeId inode_;
  Channel& channel_;
  KernelNotifier& notifier_;
  std::map<pid_t, Call> calls_;
  uint64_t last_call_id_ = 0;
  TailVersion tail_;
  uint64_t tail_id_ = 0;
  bool is_size_fixed_ = false;
  size_t exclusive_lock_count_ = 0;
  Semaphore admission_mutex_{1};
  uint64_t finished_admission_count_ = 0;
  size_t check_user_count_ = 0;
  uint64_t started_check_count_ = 0;
  uint64_t finished_check_number_ = 0;
  bool has_blocked_call_ = false;  // At that check, one that depended on the size was sleeping.
  Condition changed_;
  TaskScope checks_;
};

}  // namespace dcfs::fuse
