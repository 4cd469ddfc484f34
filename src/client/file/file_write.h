#pragma once

#include <memory>

#include "client/file/range_locks.h"
#include "client/types/file_types.h"
#include "client/write/write_scheduler.h"

namespace dcfs::client {

struct Handle;
struct OpenFile;

// The steps of a write through one handle: reserve(), acquire_range(), insert(), the release of the range lock,
// announce_size() and finish(). A caller that gets its data in parts can repeat them, and keep a range held in between.
class FileWrite {
 public:
  // `range_lock` must outlive the calls.
  FileWrite(std::shared_ptr<Handle> handle, RangeLock& range_lock, MutationGuard guard);

  bool is_append() const;
  // True if `options` or the handle's flags ask for it.
  bool is_synchronous(FileWriteOptions options) const;

  // All steps. Returns the offset that it wrote at.
  Task<Result<uint64_t>> run(uint64_t offset, Buffer data, FileWriteOptions options);

  // Reserves memory and space for `length` more bytes, and returns while the session is valid.
  // With `locked_length`, it waits for no memory, whose owners may be waiting for the range lock. Only that many bytes
  // have memory then, and the others need admit() after the range lock's release.
  Task<Status> reserve(uint64_t length, std::optional<uint64_t> locked_length = std::nullopt);
  Task<Status> admit(uint64_t length);
  // Like admit(), beyond the limit, for bytes of a held block that reserve() has refused.
  Status admit_at_once(uint64_t length);
  // Leases and locks `length` bytes at `offset`, or for an append the end of the file. Returns their offset. An active
  // range lock is reused, and must cover them. `may_keep_range_lock` makes it wait for the writes that are queued.
  Task<Result<uint64_t>> acquire_range(uint64_t offset, uint64_t length, FileWriteOptions options,
                                       bool may_keep_range_lock);
  // Buffers `data`, which is reserved and in the held range.
  void insert(uint64_t offset, const Buffer& data, bool keeps_write_time = false);
  // For bytes that are acknowledged now, and inserted later with `keeps_write_time`.
  void record_write_time();
  // Narrows the range lock to begin at the block of `end`, and counts the bytes before `end` in the file's size. If
  // `has_pending_data`, a revocation of the lease counts as a loss.
  void keep_range_lock(uint64_t end, bool has_pending_data, bool is_call_unfinished);
  // Waits until the kernels of the other mounts that have the file open know that it reaches `end`.
  Task<Status> announce_size(uint64_t end);
  // For a call that was aborted before that step.
  void start_announcement();
  // Waits until the inserted bytes may be acknowledged.
  Task<Status> finish(FileWriteOptions options);
  // Reports that bytes which were acknowledged will not be inserted.
  void record_loss(const Status& cause);

 private:
  Status check_writable() const;
  // Returns at a moment at which `range` is prepared, the file has no privileges to clear, and the guard holds.
  Task<Status> authorize_range(Range range, FileWriteOptions options);
  Task<Status> prepare_range(Range range);
  // For a write that must start at the end of the file, but does not: fails unless FileWriteOptions::offset_epoch
  // permits it. `hold_` covers `range`.
  Task<Status> check_fills_hole(Range range, FileWriteOptions options);
  void record_written_end(uint64_t end);

  const std::shared_ptr<Handle> handle_;
  OpenFile& file_;
  RangeLock& range_lock_;
  const MutationGuard guard_;
  WriteReservation reservation_;
  uint64_t unpaced_bytes_ = 0;
};

}  // namespace dcfs::client
