#pragma once

#include <list>
#include <map>
#include <set>
#include <unordered_map>

#include "client/file_system.h"
#include "fuse/coherence/calls/read_calls.h"
#include "fuse/coherence/kernel_notifier.h"
#include "fuse/coherence/pages/page_discards.h"
#include "fuse/coherence/pages/page_truncations.h"
#include "fuse/coherence/sizes/padded_pages.h"
#include "fuse/coherence/writes/append_offsets.h"
#include "fuse/procfs/thread_inspection.h"
#include "fuse/transport/channel.h"

namespace dcfs::fuse {

// Keeps the kernel's cached size of each open file equal to the client's.
//
// The kernel uses that size, without a request, for page faults, appends, asynchronous reads, splice(2) and FIONREAD.
// It may apply or discard any reply, so this tracks bounds, and notifies the kernel only if they allow a wrong size.
class CachedSizes {
 public:
  CachedSizes(FileSystem& file_system, Channel& channel, KernelNotifier& notifier)
      : file_system_(file_system),
        channel_(channel),
        notifier_(notifier),
        page_discards_(notifier, file_system.get_restart_log()) {}

  // The optional `listener` gets each size just before the kernel does.
  void set_size_listener(std::function<void(InodeId, uint64_t)> listener) { size_listener_ = std::move(listener); }
  // Returns the size that the kernel should have, if the file is open.
  std::optional<uint64_t> get_size(InodeId inode) const { return file_system_.get_known_size(inode); }
  // Differs from get_size() while reads through the page cache depend on an earlier size.
  std::optional<uint64_t> get_target_size(InodeId inode) const;
  // True if the kernel's size may exceed get_size(), which only a reply that it applies corrects.
  bool may_need_lowering(InodeId inode) const;

  // Makes the kernel's size equal to get_size(). It can stay larger until this mount's own changes of the file pause.
  Task<> update(InodeId inode);
  // Makes it at least get_size(), and returns that value, which can have grown since. If it `precedes_reply` to a
  // request for attributes, that reply can still lower a larger size.
  Task<std::optional<uint64_t>> increase_kernel_size(InodeId inode, bool precedes_reply = false);
  // The same for get_target_size(), so it waits for no read through the page cache.
  Task<std::optional<uint64_t>> raise_to_target(InodeId inode, bool precedes_reply = false);
  // The supervisor may have raised the kernel's size of an open file.
  void record_unknown_size(InodeId inode);
  // KernelCache::raise_size(). A raise can wait for threads that wait for the pages of `range`. This then returns
  // early, and the pages are written back up to the old size and dropped before the size grows.
  Task<Status> raise_for_pages(InodeId inode, Range range, uint64_t data_end, bool is_writable);
  // Waits for a lowering that continues in the background, unless its next attempts fail too.
  Task<> wait_for_lowering(InodeId inode);
  // True until the kernel's size is at most get_target_size(), and no reply that has been sent can raise it above that.
  bool may_be_larger(InodeId inode) const;
  // KernelCache::lower_size().
  Task<Result<bool>> lower_for_pages(InodeId inode, Range range);
  // Call it before the reply to a truncation to `size`. The kernel would zero the rest of that page in place, while a
  // read that has used the old size may be copying it.
  Task<> drop_truncated_page(InodeId inode, uint64_t size);
  // Keep the result during a truncation, an allocation or a copy by `thread`. The kernel discards all other replies
  // with attributes until that call ends.
  std::shared_ptr<void> record_resizing_request(InodeId inode, pid_t thread, bool is_truncation = false);
  // Returns the `shrink_count` for a write that has just arrived. The kernel raises no size for an asynchronous write
  // that was within the size at its submission, so the mount does if the size may have been lowered since.
  uint64_t get_shrink_count(InodeId inode) const;
  static constexpr uint64_t kSynchronousCall = UINT64_MAX;
  // Call it just before the reply to a write, an allocation or a copy, after which `thread` raises the kernel's size to
  // the end of `range`.
  Task<> prepare_write_reply(InodeId inode, pid_t thread, Range range, uint64_t shrink_count = kSynchronousCall);
  // Keep the result during a read of `range` into the page cache.
  std::shared_ptr<void> record_page_request(InodeId inode, pid_t thread, Range range);
  // Call it just before its reply, whose data ends at `data_end`.
  void record_page_reply(InodeId inode, pid_t thread, Range range, uint64_t data_end);
  // True if a read of pages that end at or before `offset` is in progress.
  bool has_page_request_before(InodeId inode, uint64_t offset) const;
  // `thread` may be starting a read through the page cache.
  void record_page_reader(InodeId inode, pid_t thread);
  // Waits until no notification is in flight that could undo the next reply.
  Task<> wait_for_notifications(InodeId inode);

  // These are for CachedReads. The first needs a file that the kernel has cached.
  std::shared_ptr<ReadCalls> get_read_calls(InodeId inode);
  // Returns null unless get_read_calls() has been called.
  std::shared_ptr<ReadCalls> find_read_calls(InodeId inode) const;
  // ReadCalls::add_call().
  std::shared_ptr<void> add_read_call(InodeId inode, pid_t thread, FileHandle handle, uint64_t end);
  // Any request of `thread` but a READ of pages shows that its call has ended.
  void end_read_call(pid_t thread);
  // Returns the number of files with ReadCalls::has_recent_call(), and starts to look for the ends of those calls.
  size_t check_recent_read_calls();
  // Tries to lower the kernel's size to get_target_size(), and waits for the threads that may then zero a page.
  Task<> finish_lowering(InodeId inode);
  // True if the kernel's size is at most `size`, and no page or thread depends on a smaller one.
  bool is_reachable_by_raise(InodeId inode, uint64_t size) const;
  // The pages from `offset` on are those of get_target_size(), and must be dropped before the size changes.
  void record_outdated_pages(InodeId inode, uint64_t offset);
  // Drops the pages from `offset` on, and waits until no reader can combine one of them with a later size.
  Task<> drop_pages_of_readers(InodeId inode, uint64_t offset);
  // Runs update() in the background.
  void start_update(InodeId inode) { size_tasks_.spawn(update(inode)); }

  // Call it just before each reply to `thread` with `attributes`. Sets their size to get_target_size(): a smaller one
  // would make the kernel drop dirty pages. So can any change of its size, which `raised_size`, from
  // increase_kernel_size() just before, avoids.
  void prepare_reply(proto::Attributes& attributes, pid_t thread, std::optional<uint64_t> raised_size = std::nullopt);
  // Like prepare_reply(), for SETATTR, whose reply the kernel never discards. Send it without a further suspension.
  Task<> prepare_unconditional_reply(proto::Attributes& attributes, pid_t thread);
  // Call it just before the reply to SETATTR, LINK or CREATE. The kernel applies their size when `thread` next runs,
  // whatever has happened since, and discards the pages beyond it, even dirty ones. So increase_kernel_size() waits for
  // that.
  void record_unversioned_reply(InodeId inode, pid_t thread, bool holds_inode_lock);
  // A request for which the kernel has locked the inode shows that the replies under that lock have been applied.
  void record_locking_request(InodeId inode);
  // A request shows that its thread has applied such a reply.
  void record_request(pid_t thread);
  PageTruncations& get_page_truncations() { return page_truncations_; }
  PageDiscards& get_page_discards() { return page_discards_; }
  // A write has succeeded, and the kernel believes that it ended at `end`. If it `may_append`, so may its next part.
  void record_write(InodeId inode, uint64_t end, bool may_append = false);
  // Call it before the reply to a failed write that ends at `end`. The kernel may not count the earlier parts of its
  // call.
  Task<> record_failed_write(InodeId inode, uint64_t end = 0);
  // Keep the result while a writable handle of `inode` exists.
  std::shared_ptr<void> register_writer(InodeId inode);
  bool has_writer(InodeId inode) const;
  // For an open whose handle may dirty pages. Waits until the kernel has applied the replies with attributes that were
  // sent without a writer, and so may drop pages. Keep the result, which counts as a writer, until register_writer().
  Task<std::shared_ptr<void>> wait_for_unprotected_replies(InodeId inode);
  // The result is valid while the file is open.
  const AppendOffsets& get_append_offsets(InodeId inode) const { return files_.at(inode)->append_offsets; }
  // Returns FileWriteOptions::offset_epoch for a request at `offset` that arrives now.
  std::optional<SizeEpoch> get_offset_epoch(InodeId inode, uint64_t offset) const;
  // Outdated append offsets only make more writes ambiguous, and removing them needs the inode's lock.
  void set_pruning_suspended(bool is_suspended);
  // Loads the threads that may not have applied the replies of an earlier program.
  void recover_threads();
  // Count the kernel's references: one for each reply with an entry, after prepare_reply(). The second returns true if
  // none is left, so that the kernel has evicted the inode.
  void add_reference(InodeId inode);
  bool remove_references(InodeId inode, uint64_t count);

 private:
  friend class StateSerializer;

  using LateWrites = std::multimap<pid_t, Range>;

  struct PageRead {
    pid_t thread = 0;
    Range range;
  };

  struct File {
    explicit File(uint64_t size) : min_size(size), max_size(size), append_offsets(size) {}
    void add_possible_size(uint64_t size);
    pid_t get_reading_thread(Range range) const;
    void remove_finished_lowering_threads();
    bool is_resizing_thread_blocked() const { return resizing_thread != 0 && is_waiting_for_page(resizing_thread); }
    uint64_t get_size_upper_bound() const { return may_exceed_max_size ? UINT64_MAX : max_size; }

    uint64_t min_size;
    uint64_t max_size;
    AppendOffsets append_offsets;
    std::optional<SizeEpoch> epoch;  // Of the last size that the kernel was given.
    uint64_t min_epoch_offset = 0;   // An append below it may have read a size that the file has not had in `epoch`.
    uint32_t writer_count = 0;
    uint32_t opening_writer_count = 0;  // These have no handle yet, and so no write call.
    bool is_pruning_append_offsets = false;
    uint64_t reference_count = 0;
    uint64_t lowering_count = 0;
    uint64_t running_lowering_count = 0;
    uint64_t pending_lowering_count = 0;
    uint64_t lowering_attempt_count = 0;
    uint64_t shrink_count = 1;           // Grows with each reply that may lower the kernel's size.
    bool may_get_earlier_write = false;  // A write call from before the last of them may still send a request.
    uint32_t resizing_request_count = 0;
    uint32_t truncation_request_count = 0;  // These resizing requests also block write-backs.
    pid_t resizing_thread = 0;   // Of the last such request, from its reply until another request locks the inode.
    pid_t shrinking_thread = 0;  // It may not have applied the smaller size in its reply to SETATTR yet.
    std::unordered_map<pid_t, Range> last_writes;  // By thread, from prepare_write_reply().
    LateWrites late_writes;  // Those that end beyond a lowered size, until their threads have used the reply.
    Condition lowering_attempt_ended;
    bool may_exceed_max_size = false;  // No lowering to it has been confirmed.
    std::set<pid_t> replied_threads;   // They may not have applied their unversioned reply yet.
    pid_t locking_thread = 0;          // The one of them that keeps the inode locked until then.
    // By thread, the size to which its reply may have lowered the kernel's. It then zeroes the rest of that page.
    std::map<pid_t, uint64_t> zeroing_offsets;
    std::set<pid_t> lowering_threads;  // Those of them for which a raise waits.
    bool is_raise_waiting_for_threads = false;
    Condition raise_progressed;
    // The kernel may have zeroed cached bytes from this offset, because they were read before a raise.
    std::optional<uint64_t> zeroed_offset;
    uint64_t zeroed_reply_count = 0;
    std::list<PageRead> page_reads;
    PaddedPages padded_pages;
    std::shared_ptr<ReadCalls> read_calls;
    std::optional<Future<bool>> may_proceed;  // Of the latest lower_size().
    Semaphore store_mutex{1};                 // Locked while a notification that raises the size is in flight.
    Semaphore update_mutex{1};
    Semaphore notification_mutex{1};
  };

  std::shared_ptr<File> find_file(InodeId inode) const;
  // ReadCalls::lock_exclusively(), if the file has had such calls.
  Task<std::shared_ptr<void>> exclude_read_calls(InodeId inode, File& file);
  static Task<> wait_for_shrinking_thread(std::shared_ptr<File> file);
  // Call it just before the kernel is given get_size().
  void update_epoch(InodeId inode, File& file);
  // Removes the earlier sizes from the append offsets, and clears `min_epoch_offset`, once no write call that has read
  // such a size can be in progress.
  void start_pruning_append_offsets(InodeId inode, const std::shared_ptr<File>& file);
  Task<> prune_append_offsets(InodeId inode, std::shared_ptr<File> file);
  void record_replied_inode(InodeId inode, pid_t thread);
  // Waits for the earlier replies and notifications that could raise the kernel's size above `file.max_size` after a
  // lowering.
  static Task<> wait_for_late_sizes(File& file);
  // Makes may_be_larger() true until the result is destroyed.
  static std::shared_ptr<void> record_pending_lowering(const std::shared_ptr<File>& file);
  // Waits until no thread can zero the bytes below `data_end` in the pages of `range`, which are being read. If one
  // waits for a page and those are writable, it fails, even for a page fault.
  Task<Status> wait_for_zeroing_threads(InodeId inode, File& file, Range range, uint64_t data_end, bool is_writable);
  // Empties `file.lowering_threads`.
  static Task<> wait_for_lowering_threads(File& file);
  // For a read of the pages in `range` that blocks a thread which will change the size or zero one of them. Returns
  // kInterrupted if it belongs to a read or splice call. A page fault must be answered, because it would raise SIGBUS.
  Task<Status> interrupt_page_read(InodeId inode, const File& file, Range range);
  Task<> drop_zeroed_pages(InodeId inode, File& file);
  Task<> lower_after_write(InodeId inode, std::shared_ptr<File> file, LateWrites::iterator write);
  void record_shrink(InodeId inode, const std::shared_ptr<File>& file);
  Task<> wait_for_earlier_writes(InodeId inode, std::shared_ptr<File> file);
  void start_lowering(InodeId inode, const std::shared_ptr<File>& file);
  // Sets `may_proceed` once it has succeeded or continues in the background.
  Task<> lower_size(InodeId inode, std::shared_ptr<File> file, Future<bool> may_proceed);

  FileSystem& file_system_;
  Channel& channel_;
  KernelNotifier& notifier_;
  std::unordered_map<InodeId, std::shared_ptr<File>> files_;  // The regular files that the kernel has cached.
  std::unordered_map<pid_t, InodeId> replied_inodes_;  // By thread, from its unversioned reply until its next request.
  std::unordered_map<pid_t, InodeId> unprotected_replies_;  // The same, for all replies about files without a writer.
  std::unordered_map<pid_t, std::weak_ptr<ReadCalls>> reading_threads_;
  std::function<void(InodeId, uint64_t)> size_listener_;
  PageTruncations page_truncations_;
  PageDiscards page_discards_;
  bool is_pruning_suspended_ = false;
  TaskScope size_tasks_;
  TaskScope pruning_tasks_;
};

}  // namespace dcfs::fuse
