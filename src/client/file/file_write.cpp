#include "client/file/file_write.h"

#include <algorithm>
#include <utility>

#include "client/file/file_leases.h"
#include "common/inode_number.h"
#include "common/timeouts.h"

namespace dcfs::client {
namespace {

// A longer append is stored before it takes the lease, because other clients would wait for all of it.
constexpr uint64_t kMaxBufferedAppendSize = 16 * kMiB;

Status check_file_size(uint64_t offset, uint64_t length) {
  if (offset <= kMaxFileSize && length <= kMaxFileSize - offset) return {};
  return make_error(ErrorCode::kFileTooLarge, "{} bytes at offset {} exceed the maximum file size", length, offset);
}

// The size, if no other client has extended the file since the last grant.
uint64_t get_local_size(const OpenFile& file) {
  return std::max(
      {file.pipeline.get_committed_size(), file.pipeline.get_buffered_end(), file.range_locks.get_written_end()});
}

Status make_moved_end_error(const OpenFile& file, uint64_t offset) {
  return make_error(
      ErrorCode::kIoError,
      "the write at offset {} of inode {} may be part of an append, but another client has changed the size to {}",
      offset, to_inode_number(file.inode), get_local_size(file));
}

Task<Status> clear_privileges(OpenFile& file, bool must_clear_set_id, MutationGuard guard) {
  proto::SetAttributes::Request request;
  request.set_inode_id(file.inode);
  request.set_clear_set_id_bits(must_clear_set_id);
  request.set_clear_capabilities(true);
  DCFS_CO_RETURN_IF_ERROR(co_await file.context.metadata.set_attributes(request, std::move(guard)));
  if (must_clear_set_id) file.may_have_set_id_bits = false;
  file.may_have_capabilities = false;
  co_return Status();
}

}  // namespace

FileWrite::FileWrite(std::shared_ptr<Handle> handle, RangeLock& range_lock, MutationGuard guard)
    : handle_(std::move(handle)), file_(*handle_->file), range_lock_(range_lock), guard_(std::move(guard)) {}

bool FileWrite::is_append() const { return handle_->flags.is_append; }

bool FileWrite::is_synchronous(FileWriteOptions options) const {
  return options.is_synchronous || handle_->flags.is_synchronous;
}

Status FileWrite::check_writable() const {
  if (handle_->is_closed || !handle_->flags.is_writable)
    return {ErrorCode::kBadHandle, "handle is not open for writing"};
  return handle_->write_error;
}

Task<Result<uint64_t>> FileWrite::run(uint64_t offset, Buffer data, FileWriteOptions options) {
  const uint64_t length = data.size();
  DCFS_CO_RETURN_IF_ERROR(check_writable());
  if (length == 0) co_return offset;
  DCFS_CO_RETURN_IF_ERROR(co_await reserve(length));
  if (options.load_data) data = co_await options.load_data();
  std::optional<WritePipeline::StoredWrite> stored;
  if (is_append() && length > kMaxBufferedAppendSize) {
    DCFS_CO_ASSIGN_OR_RETURN(stored, co_await file_.pipeline.store_ahead(data, std::move(reservation_)));
  }
  // Otherwise a refused commit would store it again under the lease. Only once, so that repeated stalls let it end.
  if (stored && stored->may_be_expired) {
    stored.reset();
    DCFS_CO_RETURN_IF_ERROR(co_await reserve(length));
    DCFS_CO_ASSIGN_OR_RETURN(stored, co_await file_.pipeline.store_ahead(data, std::move(reservation_)));
  }
  DCFS_CO_ASSIGN_OR_RETURN(offset, co_await acquire_range(offset, length, options, /*may_keep_range_lock=*/false));
  // The payload must not stay in memory after its commit.
  if (stored) {
    file_.pipeline.insert_stored(offset, std::exchange(data, {}), *std::move(stored));
    record_written_end(offset + length);
    options.is_synchronous = true;  // Its memory is no longer counted, so it must not outlast the call.
  } else {
    insert(offset, std::exchange(data, {}));
  }
  range_lock_.release();
  Status status = co_await announce_size(offset + length);
  if (status.is_ok()) status = co_await finish(options);
  // The data stays buffered, so a repetition would append it twice.
  if (!status.is_ok() && is_append()) handle_->write_error = status;
  DCFS_CO_RETURN_IF_ERROR(status);
  co_return offset;
}

Task<Status> FileWrite::reserve(uint64_t length, std::optional<uint64_t> locked_length) {
  DCFS_CO_RETURN_IF_ERROR(check_writable());
  // A range lock delays recalls, so waiting for compaction to free space would cost the lease and the buffered writes.
  const TimePoint space_deadline =
      range_lock_.is_active() ? get_time() + timeouts::kRecallProgressTimeout / 2 : TimePoint::max();
  WriteScheduler& scheduler = file_.context.scheduler;
  WriteReservation added;
  if (locked_length) {
    DCFS_CO_RETURN_IF_ERROR(scheduler.admit_at_once(file_.session, *locked_length, added));
  } else if (range_lock_.is_active() && is_append()) {
    DCFS_CO_RETURN_IF_ERROR(co_await scheduler.admit_lock_owner(file_.session, length, added));
  } else {
    DCFS_CO_RETURN_IF_ERROR(co_await scheduler.admit(file_.session, length, added));
  }
  DCFS_CO_RETURN_IF_ERROR(co_await scheduler.reserve_space(length, space_deadline, added));
  added.get_memory().transfer(reservation_.get_memory(), locked_length.value_or(length));
  added.transfer_space(reservation_, length);
  DCFS_CO_RETURN_IF_ERROR(co_await file_.session.wait_until_valid(get_time() + kOperationTimeout));
  co_return check_writable();
}

Task<Status> FileWrite::admit(uint64_t length) {
  return file_.context.scheduler.admit(file_.session, length, reservation_);
}

Status FileWrite::admit_at_once(uint64_t length) {
  DCFS_RETURN_IF_ERROR(check_writable());
  return file_.context.scheduler.admit_at_once(file_.session, length, reservation_);
}

Task<Result<uint64_t>> FileWrite::acquire_range(uint64_t offset, uint64_t length, FileWriteOptions options,
                                                bool may_keep_range_lock) {
  DCFS_CO_RETURN_IF_ERROR(check_file_size(is_append() && !range_lock_.is_active() ? 0 : offset, length));
  if (range_lock_.is_active()) {
    if (options.must_start_at_end && get_local_size(file_) != range_lock_.written_end)
      DCFS_CO_RETURN_IF_ERROR(co_await check_fills_hole({range_lock_.written_end, offset + length}, options));
    co_return offset;
  }
  const Semaphore::Permit lock = co_await (
      is_append() || may_keep_range_lock || options.must_start_at_end ? file_.lock_exclusively() : file_.lock_shared());
  const Range range = is_append() ? kWholeFile : Range{offset, offset + length}.expand_to_blocks();
  // With this lease, no other client has a buffered write that reaches `offset`.
  const Range tail{range.begin - std::min<uint64_t>(range.begin, kBlockSize), kWholeFile.end};
  const auto needs_tail = [&] { return options.must_start_at_end && file_.pipeline.get_committed_size() < range.end; };
  while (true) {
    const bool leases_tail = needs_tail();
    DCFS_CO_RETURN_IF_ERROR(co_await authorize_range(leases_tail ? tail : range, options));
    DCFS_CO_RETURN_IF_ERROR(check_writable());
    if (!leases_tail && needs_tail()) continue;  // The grant has shown a truncation.
    if (!options.must_start_at_end || get_local_size(file_) == offset) break;
    file_.range_locks.add(range_lock_, {.range = range, .is_write = true});
    const Status status = co_await check_fills_hole({offset, offset + length}, options);
    // The guard can have expired during that check, and the kernel can have read pages.
    const Result<TimePoint> expiry_time = status.is_ok() ? guard_(get_time()) : status;
    if (expiry_time.is_ok() && get_time() < *expiry_time && !file_.pages.overlaps(file_.inode, range)) co_return offset;
    range_lock_.release();
    DCFS_CO_RETURN_IF_ERROR(expiry_time);
  }
  if (is_append()) offset = get_local_size(file_);
  DCFS_CO_RETURN_IF_ERROR(check_file_size(offset, length));
  file_.range_locks.add(range_lock_, {.range = range, .is_write = true});
  co_return offset;
}

Task<Status> FileWrite::check_fills_hole(Range range, FileWriteOptions options) {
  const auto is_epoch_current = [&] {
    return options.offset_epoch && options.offset_epoch == file_.size_watch.get_epoch();
  };
  if (is_append() || !is_epoch_current() || get_local_size(file_) < range.end || file_.pipeline.overlaps(range))
    co_return make_moved_end_error(file_, range.begin);
  if (const uint64_t committed_size = file_.pipeline.get_committed_size(); committed_size > range.begin) {
    // The extents of the last block depend on the whole tail, and the owner of a range lock must not wait for another
    // client.
    const Range blocks = range.expand_to_blocks();
    RangeLock tail_hold;
    if (const Range tail{blocks.begin, kWholeFile.end}; committed_size < blocks.end) {
      if (!file_.leases.covers(tail)) co_return make_moved_end_error(file_, range.begin);
      file_.range_locks.add(tail_hold, {.range = tail});
    }
    for (Range rest = range; !rest.is_empty();) {
      DCFS_CO_ASSIGN_OR_RETURN(const auto snapshot, co_await file_.context.metadata.get_extents(file_.inode, rest));
      if (snapshot.extents.overlaps(rest)) co_return make_moved_end_error(file_, range.begin);
      rest.begin = snapshot.range.end;
    }
  }
  DCFS_CO_RETURN_IF_ERROR(check_writable());
  co_return range_lock_.is_valid() && is_epoch_current() ? Status() : make_moved_end_error(file_, range.begin);
}

Task<Status> FileWrite::authorize_range(Range range, FileWriteOptions options) {
  while (true) {
    DCFS_CO_RETURN_IF_ERROR(co_await prepare_range(range));
    DCFS_CO_ASSIGN_OR_RETURN(const TimePoint expiry_time, guard_(get_time()));
    if (get_time() >= expiry_time) {
      co_await wait_for_guard(guard_, expiry_time);
    } else if (file_.may_have_capabilities || (options.must_clear_set_id && file_.may_have_set_id_bits)) {
      DCFS_CO_RETURN_IF_ERROR(co_await clear_privileges(file_, options.must_clear_set_id, guard_));
    } else {
      co_return Status();
    }
  }
}

// Like wait_until_writable(), and the kernel then has no page of `range`, whose write-back could undo the write.
Task<Status> FileWrite::prepare_range(Range range) {
  while (true) {
    DCFS_CO_RETURN_IF_ERROR(co_await wait_until_writable(file_, range));
    const uint64_t size = get_local_size(file_);
    const Range tail{align_down(size, kBlockSize), kWholeFile.end};
    SizeWatch& size_watch = file_.size_watch;
    if (file_.leases.covers(tail)) size_watch.set_exact_size({size_watch.get_known_size().truncation_count, size});
    const Range written = is_append() ? tail : range;
    if (!file_.pages.overlaps(file_.inode, written)) co_return Status();
    RangeLock range_lock;
    file_.range_locks.add(range_lock, {.range = written});
    co_await file_.pages.invalidate(file_.inode, written);
  }
}

void FileWrite::record_write_time() { file_.pipeline.record_write_time(); }

void FileWrite::insert(uint64_t offset, const Buffer& data, bool keeps_write_time) {
  if (data.empty()) return;
  DCFS_CHECK(range_lock_.is_active());
  WriteReservation reservation;
  reservation_.transfer(reservation, data.size());
  file_.pipeline.insert(offset, data, std::move(reservation), keeps_write_time);
  range_lock_.has_partial_block = (offset + data.size()) % kBlockSize != 0;
  unpaced_bytes_ += data.size();
  record_written_end(offset + data.size());
}

void FileWrite::keep_range_lock(uint64_t end, bool has_pending_data, bool is_call_unfinished) {
  range_lock_.range.begin = align_down(end, kBlockSize);
  range_lock_.written_end = end;
  range_lock_.has_pending_data = has_pending_data;
  file_.update_restart_record();
  range_lock_.is_call_unfinished = is_call_unfinished;
  record_written_end(end);
}

// A write lease excludes truncations by others, so the known truncation count is the current one.
void FileWrite::record_written_end(uint64_t end) {
  file_.size_watch.record_change({file_.size_watch.get_known_size().truncation_count, end});
}

Task<Status> FileWrite::announce_size(uint64_t end) {
  const FileSize known_size = file_.size_watch.get_known_size();
  if (!file_.size_watch.needs_announcement(std::min(known_size, {known_size.truncation_count, end})))
    co_return Status();
  co_return co_await file_.size_watch.announce();
}

void FileWrite::start_announcement() { file_.size_watch.start_announcement(); }

Task<Status> FileWrite::finish(FileWriteOptions options) {
  const uint64_t length = std::exchange(unpaced_bytes_, 0);
  if (is_synchronous(options)) co_return co_await file_.pipeline.flush(/*may_time_out=*/true);
  if (!range_lock_.is_active() || range_lock_.is_call_unfinished) co_await file_.pipeline.pace_writer(length);
  co_return handle_->write_error;
}

void FileWrite::record_loss(const Status& cause) { file_.record_loss(cause); }

}  // namespace dcfs::client
