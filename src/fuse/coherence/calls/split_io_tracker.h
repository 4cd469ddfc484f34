#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "client/file_system.h"
#include "cluster/files/file_range.h"
#include "common/scope_exit.h"
#include "fuse/coherence/calls/call_continuation.h"
#include "fuse/coherence/calls/read_head_log.h"
#include "fuse/coherence/writes/unfinished_write_log.h"

namespace dcfs::fuse {

// Keeps blocks atomic, and the parts of an append adjacent, when the kernel splits a system call into requests.
//
// A write that is known to continue, or that has the maximum length, is acknowledged only in whole blocks: it takes the
// rest of its last block from the caller's memory or from the next request, or else returns a short count. A read keeps
// the rest of its last block for the thread's next request. Any other request that may continue, and each append that
// does, locks its range (client/file/range_locks.h) until the thread has evidently left the call.
class SplitIoTracker {
  struct Split;

 public:
  // A request from its arrival until its reply. The parts of an asynchronous call are in the mount together, among
  // those of the thread's other calls, and only the order of arrival tells which one continues which.
  class InFlightRequest {
   public:
    InFlightRequest(SplitIoTracker& calls, InodeId inode, uint64_t thread_id, Range range, bool is_write);
    InFlightRequest(const InFlightRequest&) = delete;
    InFlightRequest& operator=(const InFlightRequest&) = delete;
    ~InFlightRequest();

    // Returns at most `max_length` of the bytes that the call writes after this request.
    using NextBytesReader = std::function<Task<Result<Buffer>>(uint64_t max_length)>;

    // Required for a write whose call is known to continue.
    void set_next_bytes_reader(NextBytesReader reader) { read_next_bytes_ = std::move(reader); }
    void set_spliced_bytes(SplicedBytes bytes) { spliced_bytes_ = std::move(bytes); }
    // If the request continues a copy, this writes the locked block with the start of `payload`, and unlocks it. The
    // request may then wait for the source.
    void complete_copied_block(FileHandle handle, const Buffer& payload);
    // For a write at its offset, on arrival. Lets the request that ends there complete its last block with `payload`.
    void offer_first_bytes(FileHandle handle, const Buffer& payload);

    // Of a write that has failed: the bytes at its start that were written all the same.
    uint64_t get_written_length() const { return written_length_; }
    // Of a read. Keep the result until the reply, because the successor of a crash repeats the request.
    ReadHeadLog::Record get_head_record() const { return head_record_; }

   private:
    friend class StateSerializer;
    friend SplitIoTracker;

    void inherit_split(std::unique_ptr<Split> split);

    SplitIoTracker& calls_;
    const std::pair<InodeId, uint64_t> caller_;  // With the thread id.
    const uint64_t id_;
    const Range range_;
    const bool is_write_;
    // Requests in progress that meet this one inside a block.
    InFlightRequest* previous_ = nullptr;
    InFlightRequest* next_ = nullptr;
    Condition previous_finished_;
    Condition next_arrived_;
    NextBytesReader read_next_bytes_;
    SplicedBytes spliced_bytes_;
    FileHandle offered_handle_ = 0;
    Buffer offered_bytes_;
    std::unique_ptr<Split> split_;
    ReadHeadLog::Record head_record_;
    uint64_t written_length_ = 0;
    bool is_asynchronous_ =
        false;                     // It, or a request that it continues, was in progress together with an adjacent one.
    bool has_stored_end_ = false;  // Of a write: its bytes in its last block are buffered, or in a split.
    Status previous_failure_;      // Of the write that ended where this one starts, and did not store its end.
  };

  // Makes the kernel send a request under the lock of an inode, which leads to record_inode_lock(). Returns false if
  // the mount cannot do that.
  using LockRequester = std::function<Task<bool>(InodeId)>;

  // `is_channel_delaying` tells whether a request may be on its way from the kernel to the event loop.
  explicit SplitIoTracker(FileSystem& file_system, LockRequester request_inode_lock = nullptr,
                          std::function<bool()> is_channel_delaying = nullptr);
  // Ends all calls. Destroy it before FileSystem::disconnect(), which then commits their last bytes.
  ~SplitIoTracker();

  // Like those of FileSystem, for one request of `call`. Without `arrival`, the request arrives now.
  Task<Result<BufferChain>> read(FileHandle handle, uint64_t offset, uint64_t length, CallContinuation call,
                                 InFlightRequest* in_flight_request = nullptr);
  Task<Result<uint64_t>> write(FileHandle handle, uint64_t offset, Buffer data, CallContinuation call,
                               FileWriteOptions options = {}, InFlightRequest* in_flight_request = nullptr,
                               Caller caller = {});
  Task<Status> close(FileHandle handle);
  // The thread's call on `inode` does not count as ended while the result exists. Keep it while one of its requests is
  // in the mount but outside read() and write(), because the thread then sleeps as it would in another call.
  auto record_pending_request(InodeId inode, uint64_t thread_id) {
    return client::ScopeExit(
        [this, entry = pending_requests_.emplace(inode, thread_id)] { pending_requests_.erase(entry); });
  }
  // Spans a request that waits for the range locks of writes while the kernel has locked `inode` exclusively for it. No
  // other thread's write can continue before its reply.
  auto record_exclusive_request(InodeId inode, uint64_t thread_id) {
    return client::ScopeExit(
        [this, entry = exclusive_requests_.emplace(inode, thread_id)] { exclusive_requests_.erase(entry); });
  }
  // Spans a read into the page cache, whose pages are locked until its reply.
  auto record_page_read(InodeId inode, Range range) {
    return client::ScopeExit([this, entry = page_reads_.emplace(inode, range)] { page_reads_.erase(entry); });
  }
  // False once its thread has sent another request for that inode.
  bool is_latest(const InFlightRequest& in_flight_request) const;
  // Tells that the thread's last read or write of `inode` does not continue.
  void end_call(InodeId inode, uint64_t thread_id);
  // For a request that has `inode` locked exclusively. A write that still expects a part has then returned a short
  // count, so this ends it.
  void end_aborted_writes(InodeId inode);
  // A thread that was killed between two requests sends nothing further.
  void end_calls_of_exited_threads();
  // True if a call on the file is between two requests, and so may keep a range locked.
  bool has_split_call(InodeId inode) const { return splits_.lower_bound({inode}) != splits_.lower_bound({inode + 1}); }
  // For a mount that reads no further request: writes the last bytes of the calls that now return a short count.
  Task<> complete_all_writes();
  // Tells that no append of another thread to `inode` continues.
  void end_other_appends(InodeId inode, uint64_t thread_id);
  // For a request that has `inode` locked exclusively. Ends the appends that have no request in progress.
  void record_inode_lock(InodeId inode);

 private:
  friend class StateSerializer;

  struct Key {
    InodeId inode = 0;
    uint64_t thread_id = 0;
    FileHandle handle = 0;
    bool is_write = false;

    auto operator<=>(const Key&) const = default;
  };

  // A write that has not stored its bytes in the block at which its call may have been split.
  struct FailedPart {
    uint64_t end = 0;
    uint64_t request_id = 0;
    bool is_asynchronous = false;
    Status status;
    FileHandle handle = 0;  // If set, the record lasts until the thread's next request or the close of this handle.
    UnfinishedWriteLog::Record restart_record = nullptr;
  };
  // An append whose range lock has timed out while its thread may still have been in the call.
  struct StalledAppend {
    uint64_t request_end = 0;  // The kernel's offset.
    uint64_t file_end = 0;
    UnfinishedWriteLog::Record restart_record = nullptr;
  };

  // Removes and returns the split that the request continues, or else returns a new one.
  Task<std::unique_ptr<Split>> take_split(const Key& key, InFlightRequest& in_flight_request);
  // Leaves `split` for the next request.
  void store_split(const Key& key, std::unique_ptr<Split> split, InFlightRequest& in_flight_request);
  bool is_blocked_by_exclusive_request(const Key& key, const CallContinuation& call) const;
  // True if requests wait for the range lock of `key`, and `call.thread_id` is blocked outside its system call or on
  // one of those requests.
  Task<bool> is_blocked_outside_call(Key key, CallContinuation call);
  // Returns the split that this request has left, or null.
  Split* find_split(const Key& key, uint64_t request_id) const;
  // If the thread of a copy is blocked before its next part, and the range lock must end or others wait for it, this
  // writes the rest of that block and releases the lock. Returns true if the split should stay, because the thread may
  // wait in that call.
  Task<bool> complete_block_of_blocked_copy(Key key, uint64_t request_id, bool blocks_own_page, bool must_unlock);
  Task<> erase_split_after_call(Key key, uint64_t request_id, CallContinuation call, uint64_t length);
  Task<Result<uint64_t>> write_request(Key key, InFlightRequest& in_flight_request, Buffer data, CallContinuation call,
                                       FileWriteOptions options, Caller caller);
  // Keeps the next part of an asynchronous call, which the kernel sends all the same, from writing half a block.
  void record_failed_part(const Key& key, InFlightRequest& in_flight_request, const CallContinuation& call,
                          const Status& status);
  void store_failed_part(const Key& key, FailedPart part);
  Task<> erase_failed_part_after_call(std::pair<InodeId, uint64_t> caller, uint64_t request_id, CallContinuation call,
                                      uint64_t length);
  // Writes the unbuffered bytes of `split` together with the rest of their block. On failure it drops them.
  Task<Status> complete_last_block(Split& split, FileHandle handle, InFlightRequest& in_flight_request,
                                   CallContinuation call, FileWriteOptions options);
  // Returns the bytes that the thread's next request offers, or nothing if that request belongs to another call.
  Task<Result<Buffer>> wait_for_next_part(FileHandle handle, InFlightRequest& in_flight_request, CallContinuation call);
  // Consecutive appends that cannot be inspected look like one endless call. If others wait for `split`, this requests
  // the inode's lock, which the kernel grants only between two calls. If that is impossible, it fails the append in
  // time.
  Status limit_contended_append(InodeId inode, Split& split);

  bool is_delaying_requests() const;

  FileSystem& file_system_;
  const LockRequester request_inode_lock_;
  std::function<bool()> is_channel_delaying_;
  ReadHeadLog read_heads_{file_system_.get_restart_log()};
  UnfinishedWriteLog unfinished_writes_{file_system_.get_restart_log()};
  std::map<Key, StalledAppend> stalled_appends_;                              // Until the next write of that key.
  std::map<std::pair<InodeId, uint64_t>, InFlightRequest*> latest_arrivals_;  // By thread id, while in progress.
  std::map<Key, std::unique_ptr<Split>> splits_;                              // Those between two requests.
  std::map<std::pair<InodeId, uint64_t>, FailedPart> failed_parts_;           // By thread id, until its next request.
  std::multiset<std::pair<InodeId, uint64_t>> pending_requests_;              // With their thread ids.
  std::multiset<std::pair<InodeId, uint64_t>> exclusive_requests_;            // With their thread ids.
  std::multimap<InodeId, Range> page_reads_;
  Semaphore inspection_workers_{1};
  uint64_t last_request_id_ = 0;
  TaskScope timers_;
};

}  // namespace dcfs::fuse
