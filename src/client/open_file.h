#pragma once

#include <list>

#include "client/block_holds.h"
#include "client/write_leases.h"
#include "client/write_pipeline.h"

namespace dcfs::client {

// What a request that will continue has left of the block in which it ends (cut_calls.h).
struct CutBlock {
  uint64_t offset = 0;  // Where the next request starts.
  Buffer data;          // Of a write: its bytes before `offset`. Of a read: the bytes from `offset`.
  CallContinuation call;
};

// The part of a handle that its file maintains.
struct HandleState {
  // The continuation of `call` never came, and its bytes in the cut block were dropped. Unless the thread was killed,
  // the call has returned a length that includes them, so the handle fails.
  void report_aborted_write(const CallContinuation& call);

  OpenFlags flags;
  uint64_t last_write_sequence = 0;
  Status write_error;  // Fails write and sync for good.
  Status read_error;
  bool is_closed = false;
  std::map<uint64_t, CutBlock> cut_reads;   // By thread id.
  std::map<uint64_t, CutBlock> cut_writes;  // By thread id.
};

// What all handles of one file share on a client. It orders writes, holds, recalls and attribute changes, so that data
// enters the pipeline only under a valid write lease, and no lease is released before its data is committed.
class OpenFile {
 public:
  OpenFile(WriteContext context, InodeId inode);

  InodeId get_inode() const { return inode_; }
  ShardSession& get_session() const { return session_; }
  const WritePipeline& get_pipeline() const { return pipeline_; }
  BlockHolds& get_holds() { return holds_; }

  void add_handle(HandleState& handle) { handles_.push_back(&handle); }
  void remove_handle(HandleState& handle) { handles_.remove(&handle); }
  size_t get_handle_count() const { return handles_.size(); }
  bool has_handles() const { return !handles_.empty(); }
  // Takes over the whole-file lease that came with the creation of the file.
  void adopt_lease(const proto::LeaseOrder& order, const proto::Attributes& attributes);

  // Returns the offset that it wrote at.
  Task<Result<uint64_t>> write(HandleState& handle, uint64_t offset, Buffer data, CallContinuation call);
  // FileSystem::update(). The bytes are leased and held from `read_contents` until the result is buffered.
  Task<Status> update(HandleState& handle, uint64_t offset, uint64_t length,
                      std::function<Task<Result<BufferChain>>()> read_contents,
                      std::function<uint64_t(std::span<uint8_t>)> modify);
  // The thread's last read or write does not continue.
  void end_call(uint64_t thread_id);
  // Waits until the writes so far are committed. That includes the held blocks, whose calls may continue.
  Task<Status> sync();
  // The same, but ends all write holds.
  Task<Status> sync_all();
  // Starts to commit and to release the write leases, unless another handle needs them.
  void begin_close(HandleState& handle);
  // Waits, however long it takes, until nothing is left to commit or release.
  Task<> drain();
  // Returns nothing if the change was buffered like a write, which needs a writable handle and a whole-file lease.
  Task<Result<std::optional<proto::Attributes>>> set_attributes(const proto::SetAttributes::Request& request);

  // False while the buffered writes may have been superseded by another client's.
  bool may_overlay_writes() const;
  Task<Status> wait_until_overlay_allowed();
  // Adds the effect of the buffered changes. Requires may_overlay_writes().
  void overlay_attributes(proto::Attributes& attributes) const;

  // Waits for the writes that are queued now.
  Task<> wait_for_queued_writes();
  // Holds the last block of `range` for a read under a read lease. Returns false if a write is holding it.
  bool try_hold_for_read(uint64_t thread_id, Range range);
  // The same for a contended file: takes the write lease instead.
  Task<Status> lease_and_hold_for_read(uint64_t thread_id, Range range);

  Task<> answer_recall(proto::Recall recall);
  void handle_fencing();
  // Fails all I/O through the current handles, which may rely on the lock.
  void handle_lock_loss();

 private:
  static constexpr uint64_t kMaxParallelWriteCount = 16;

  struct PendingWrite {
    HandleState& handle;
    uint64_t offset;
    Buffer data;
    WriteReservation reservation;
    CallContinuation call;
    uint64_t request_length;
  };

  Task<Semaphore::Permit> lock_exclusively() { return mutex_.acquire(kMaxParallelWriteCount); }
  BlockHold* find_continued_hold(const PendingWrite& write);
  void continue_hold(BlockHold& hold, PendingWrite& write);
  void buffer_write(PendingWrite& write);
  void buffer_until_cut(BlockHold& hold, uint64_t offset, const Buffer& data, WriteReservation reservation);
  void buffer_held_data(BlockHold& hold);
  void finish_write_hold(BlockHold& hold);
  Task<Status> flush_request(uint64_t thread_id);
  bool try_buffer_attribute_changes(const proto::SetAttributes::Request& changes);
  void end_write_holds();
  Task<Status> wait_until_writable(Range range);
  Task<Status> lease_for_read(Range range);
  Task<Status> acquire_lease(Range range, TimePoint deadline);
  Task<Status> clear_set_id_bits();
  void fail_handles(uint64_t first_lost_sequence, const Status& cause);

  const WriteContext context_;
  const InodeId inode_;
  ShardSession& session_;

  std::list<HandleState*> handles_;
  uint64_t last_write_sequence_ = 0;
  uint64_t last_update_id_ = uint64_t{1} << 63;  // An update's hold has this in place of a thread id.
  // Orders writes and attribute changes. Writes at explicit offsets take one unit each, so that they wait for their
  // leases in parallel. Recalls and continued writes take none.
  Semaphore mutex_{kMaxParallelWriteCount};
  // Known while a write lease is held, because a chmod by another client recalls every write lease.
  bool may_have_set_id_bits_ = true;

  WriteLeases leases_;
  WritePipeline pipeline_;
  BlockHolds holds_;
};

}  // namespace dcfs::client
