#include "client/open_file.h"

#include <ranges>

#include "client/scope_exit.h"
#include "cluster/attribute_changes.h"
#include "common/file_mode.h"

namespace dcfs::client {
namespace {

// Attribute changes take no memory reservation, so they are buffered only behind fewer batches than this.
constexpr size_t kMaxBatchCountForAttributeChanges = 16;
// An update starts again if its read outlasts its hold.
constexpr int kMaxUpdateAttemptCount = 16;

bool is_open_for_writing(const HandleState* handle) { return handle->flags.is_writable && !handle->is_closed; }
bool is_write_hold(const BlockHold& hold) { return hold.kind != BlockHold::Kind::kRead; }
bool is_any_hold(const BlockHold& /*hold*/) { return true; }

Status check_writable(const HandleState& handle) {
  if (handle.is_closed || !handle.flags.is_writable) return {ErrorCode::kBadHandle, "handle is not open for writing"};
  return handle.write_error;
}

Status check_file_size(uint64_t offset, uint64_t length) {
  if (offset <= kMaxFileSize && length <= kMaxFileSize - offset) return {};
  return make_error(ErrorCode::kFileTooLarge, "{} bytes at offset {} exceed the maximum file size", length, offset);
}

}  // namespace

void HandleState::report_aborted_write(const CallContinuation& call) {
  if (call.get_thread_status(call.thread_id).state == ThreadStatus::State::kExited) return;
  write_error = make_error(ErrorCode::kIoError, "a write of thread {} was aborted inside a block", call.thread_id);
}

OpenFile::OpenFile(WriteContext context, InodeId inode)
    : context_(context),
      inode_(inode),
      session_(context.sessions.get_session(inode)),
      leases_(context.metadata, session_, inode),
      pipeline_(context, inode, [this](uint64_t sequence, const Status& cause) { fail_handles(sequence, cause); }),
      holds_([this](BlockHold& hold) { finish_write_hold(hold); },
             [&scheduler = context.scheduler] { return scheduler.is_delaying_requests(); }) {}

void OpenFile::adopt_lease(const proto::LeaseOrder& order, const proto::Attributes& attributes) {
  leases_.add_grant(kWholeFile, order);
  may_have_set_id_bits_ = get_set_id_bits(attributes.mode()) != 0;
}

Task<Result<uint64_t>> OpenFile::write(HandleState& handle, uint64_t offset, Buffer data, CallContinuation call) {
  const bool is_append = handle.flags.is_append;
  DCFS_CO_RETURN_IF_ERROR(check_writable(handle));
  DCFS_CO_RETURN_IF_ERROR(check_file_size(is_append ? 0 : offset, data.size()));
  if (data.empty()) co_return offset;

  if (call.excludes_appends) {
    const BlockHold* own_hold = holds_.find(call.thread_id);
    holds_.end_if(
        [own_hold](const BlockHold& hold) { return hold.kind == BlockHold::Kind::kAppend && &hold != own_hold; });
  }
  PendingWrite write{handle, offset, data, {}, call, data.size()};
  if (BlockHold* hold = find_continued_hold(write)) {
    holds_.begin_request(*hold);
  } else {
    holds_.end(call.thread_id);
  }
  auto reservation = co_await context_.scheduler.reserve(write.data.size());
  // The call then returns the length of its earlier requests, and their bytes do have space.
  BlockHold* refused_hold = reservation.get_code() == ErrorCode::kNoSpace ? holds_.find(call.thread_id) : nullptr;
  if (refused_hold != nullptr) refused_hold->call.will_continue = false;
  DCFS_CO_ASSIGN_OR_RETURN(write.reservation, std::move(reservation));
  DCFS_CO_RETURN_IF_ERROR(co_await session_.wait_until_valid(get_time() + kOperationTimeout));
  DCFS_CO_RETURN_IF_ERROR(check_writable(handle));

  // The held part is written first, so that no hold lasts while this waits for a lease.
  if (BlockHold* hold = find_continued_hold(write)) {
    offset = hold->cut_offset;
    DCFS_CO_RETURN_IF_ERROR(check_file_size(offset, write.data.size()));
    continue_hold(*hold, write);
  }
  if (!write.data.empty()) {
    const Semaphore::Permit lock = co_await (is_append || call.may_continue ? lock_exclusively() : mutex_.acquire());
    const Range blocks = Range{write.offset, write.offset + write.data.size()}.expand_to_blocks();
    const Range leased_range = is_append ? kWholeFile : blocks;
    DCFS_CO_RETURN_IF_ERROR(co_await wait_until_writable(leased_range));
    while (call.must_clear_set_id && may_have_set_id_bits_) {
      DCFS_CO_RETURN_IF_ERROR(co_await clear_set_id_bits());
      DCFS_CO_RETURN_IF_ERROR(co_await wait_until_writable(leased_range));
    }
    DCFS_CO_RETURN_IF_ERROR(check_writable(handle));
    if (is_append) write.offset = offset = std::max(pipeline_.get_committed_size(), pipeline_.get_buffered_end());
    DCFS_CO_RETURN_IF_ERROR(check_file_size(write.offset, write.data.size()));
    buffer_write(write);
  }
  if (handle.flags.is_synchronous || call.is_synchronous) {
    DCFS_CO_RETURN_IF_ERROR(co_await flush_request(call.thread_id));
  }
  co_return offset;
}

Task<Status> OpenFile::update(HandleState& handle, uint64_t offset, uint64_t length,
                              std::function<Task<Result<BufferChain>>()> read_contents,
                              std::function<uint64_t(std::span<uint8_t>)> modify) {
  DCFS_CO_RETURN_IF_ERROR(check_writable(handle));
  DCFS_CO_RETURN_IF_ERROR(check_file_size(offset, length));
  if (length == 0) co_return Status();
  const Range blocks = Range{offset, offset + length}.expand_to_blocks();
  DCFS_CO_ASSIGN_OR_RETURN(WriteReservation reservation, co_await context_.scheduler.reserve(length));
  const uint64_t update_id = ++last_update_id_;
  const ScopeExit end_hold([this, update_id] { holds_.end(update_id); });
  for (int attempt = 0; attempt < kMaxUpdateAttemptCount; ++attempt) {
    holds_.end(update_id);
    {
      const Semaphore::Permit lock = co_await mutex_.acquire();
      DCFS_CO_RETURN_IF_ERROR(co_await lease_for_read(blocks));
      holds_.add(update_id, BlockHold::Kind::kRead).range = blocks;
    }
    const uint64_t expiry_count = session_.get_expiry_count();
    DCFS_CO_ASSIGN_OR_RETURN(const BufferChain contents, co_await read_contents());
    DCFS_CO_RETURN_IF_ERROR(check_writable(handle));
    if (holds_.find(update_id) == nullptr || !session_.is_valid() || expiry_count != session_.get_expiry_count())
      continue;

    const Buffer data = Buffer::allocate_zeroed(length);
    copy_chain(contents, data.get_span());
    const uint64_t changed_length = modify(data.get_span());
    if (changed_length == 0) co_return Status();
    // The unchanged bytes are written too, so that scattered changes make one extent.
    const uint64_t written_length = std::max<uint64_t>(changed_length, get_total_size(contents));
    WriteReservation used_reservation;
    reservation.transfer(used_reservation, written_length);
    handle.last_write_sequence = ++last_write_sequence_;
    pipeline_.insert(offset, data.slice(0, written_length), std::move(used_reservation), last_write_sequence_);
    co_return Status();
  }
  co_return make_error(ErrorCode::kIoError, "{} reads at offset {} of inode {} have outlasted their holds",
                       kMaxUpdateAttemptCount, offset, inode_);
}

void OpenFile::end_call(uint64_t thread_id) {
  holds_.end(thread_id);
  for (HandleState* handle : handles_) {
    handle->cut_reads.erase(thread_id);
    if (const auto entry = handle->cut_writes.extract(thread_id)) handle->report_aborted_write(entry.mapped().call);
  }
}

// If the request may be the last of its call, its held bytes must become durable too. The hold keeps them unseen.
Task<Status> OpenFile::flush_request(uint64_t thread_id) {
  if (BlockHold* hold = holds_.find(thread_id)) {
    holds_.begin_request(*hold);
    if (!hold->call.will_continue) {
      hold->is_flushed = true;
      buffer_held_data(*hold);
    }
  }
  const Status status = co_await pipeline_.flush(/*may_time_out=*/true);
  if (BlockHold* hold = holds_.find(thread_id)) holds_.restart_idle_timeout(*hold);
  co_return status;
}

BlockHold* OpenFile::find_continued_hold(const PendingWrite& write) {
  BlockHold* hold = holds_.find(write.call.thread_id);
  if (hold == nullptr || hold->writer != &write.handle) return nullptr;
  return hold->kind == BlockHold::Kind::kAppend || hold->cut_offset == write.offset ? hold : nullptr;
}

// Takes the part of `write` that `hold` covers, and leaves the rest in `write`.
void OpenFile::continue_hold(BlockHold& hold, PendingWrite& write) {
  const uint64_t offset = hold.cut_offset;
  const uint64_t length = std::min<uint64_t>(write.data.size(), hold.range.end - offset);
  const Buffer data = write.data.slice(0, length);
  WriteReservation reservation;
  write.reservation.transfer(reservation, length);
  write.offset = offset + length;
  write.data = write.data.slice(length, write.data.size() - length);
  write.handle.last_write_sequence = hold.write_sequence = ++last_write_sequence_;

  hold.call = write.call;
  buffer_until_cut(hold, offset, data, std::move(reservation));
  if (write.call.may_continue && hold.cut_offset < hold.range.end) {
    holds_.finish_request(write.call, length);
  } else {
    holds_.end(write.call.thread_id);
  }
}

void OpenFile::buffer_write(PendingWrite& write) {
  const uint64_t sequence = write.handle.last_write_sequence = ++last_write_sequence_;
  const uint64_t end = write.offset + write.data.size();
  const bool is_append = write.handle.flags.is_append;
  if (write.call.thread_id == 0 || !write.call.may_continue || (!is_append && end % kBlockSize == 0)) {
    pipeline_.insert(write.offset, write.data, std::move(write.reservation), sequence);
    return;
  }
  const auto kind = is_append ? BlockHold::Kind::kAppend : BlockHold::Kind::kWrite;
  BlockHold& hold = holds_.add(write.call.thread_id, kind);
  hold.range = {align_down(end, kBlockSize), is_append ? kWholeFile.end : align_up(end, kBlockSize)};
  hold.write_sequence = sequence;
  hold.writer = &write.handle;
  buffer_until_cut(hold, write.offset, write.data, std::move(write.reservation));
  holds_.finish_request(write.call, write.request_length);
}

// Appends `data` to what `hold` has, and buffers everything before the block in which it ends.
void OpenFile::buffer_until_cut(BlockHold& hold, uint64_t offset, const Buffer& data, WriteReservation reservation) {
  const uint64_t end = offset + data.size();
  const uint64_t cut_block = align_down(end, kBlockSize);
  // The held bytes and the rest of their block are inserted as one, so that no stripe is sealed between them.
  const uint64_t head_size = hold.data.empty() ? 0 : std::min(end, align_up(offset, kBlockSize)) - offset;
  const uint64_t body_size = Range{offset + head_size, cut_block}.get_length();
  const uint64_t tail_size = data.size() - head_size - body_size;
  const auto append_to_hold = [&](uint64_t data_offset, uint64_t length) {
    hold.data = flatten_chain({hold.data, data.slice(data_offset, length)});
    hold.cut_offset = offset + data_offset + length;
    reservation.transfer(hold.reservation, length);
  };

  append_to_hold(0, head_size);
  if (hold.cut_offset <= cut_block) buffer_held_data(hold);
  WriteReservation body_reservation;
  reservation.transfer(body_reservation, body_size);
  pipeline_.insert(offset + head_size, data.slice(head_size, body_size), std::move(body_reservation),
                   hold.write_sequence);
  append_to_hold(head_size + body_size, tail_size);
  hold.range.begin = cut_block;
}

void OpenFile::buffer_held_data(BlockHold& hold) {
  const Buffer data = std::exchange(hold.data, {});
  pipeline_.insert(hold.cut_offset - data.size(), data, std::move(hold.reservation), hold.write_sequence);
}

void OpenFile::finish_write_hold(BlockHold& hold) {
  if (!hold.call.will_continue) return buffer_held_data(hold);
  const auto writer = std::ranges::find(handles_, hold.writer);
  if (writer != handles_.end()) (*writer)->report_aborted_write(hold.call);
}

void OpenFile::end_write_holds() { holds_.end_if(is_write_hold); }

Task<Status> OpenFile::wait_until_writable(Range range) {
  const TimePoint deadline = get_time() + kOperationTimeout;
  const BlockHolds::Predicate is_conflicting = [range](const BlockHold& hold) { return hold.range.overlaps(range); };
  while (true) {
    if (!session_.is_valid()) {
      DCFS_CO_RETURN_IF_ERROR(co_await session_.wait_until_valid(deadline));
    } else if (holds_.contains(is_conflicting)) {
      co_await holds_.wait_for_existing(is_conflicting);
    } else if (!leases_.covers(range)) {
      DCFS_CO_RETURN_IF_ERROR(co_await acquire_lease(range, deadline));
    } else {
      leases_.record_use(range);
      co_return Status();
    }
  }
}

Task<Status> OpenFile::acquire_lease(Range range, TimePoint deadline) {
  if (get_time() >= deadline) {
    co_return make_error(ErrorCode::kIoError, "no write lease on inode {} within {}", inode_,
                         format_duration(kOperationTimeout));
  }
  // Whoever waits for our old lease goes first.
  if (pipeline_.is_releasing()) co_return co_await pipeline_.wait_for_release();
  if (leases_.is_changing(range)) {
    co_await leases_.wait_for_change(deadline);
    co_return Status();
  }
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes attributes, co_await leases_.acquire(range));
  pipeline_.observe_attributes(attributes);
  may_have_set_id_bits_ = get_set_id_bits(attributes.mode()) != 0;
  co_return Status();
}

Task<Status> OpenFile::clear_set_id_bits() {
  proto::SetAttributes::Request request;
  request.set_inode_id(inode_);
  request.set_clear_set_id_bits(true);
  DCFS_CO_RETURN_IF_ERROR(co_await context_.metadata.set_attributes(request));
  may_have_set_id_bits_ = false;
  co_return Status();
}

Task<Status> OpenFile::sync() {
  co_await holds_.wait_for_existing(is_write_hold);
  co_return co_await pipeline_.flush(/*may_time_out=*/true);
}

Task<Status> OpenFile::sync_all() {
  end_write_holds();
  return pipeline_.flush(/*may_time_out=*/true);
}

void OpenFile::begin_close(HandleState& handle) {
  handle.is_closed = true;
  if (std::ranges::any_of(handles_, is_open_for_writing)) return;
  end_write_holds();
  if (std::ranges::all_of(handles_, &HandleState::is_closed)) holds_.end_if(is_any_hold);
  if (!holds_.is_empty() || leases_.is_acquiring()) return;
  const auto order = leases_.surrender_all();
  if (!order || (pipeline_.is_empty() && context_.metadata.try_queue_release(inode_, *order))) return;
  pipeline_.seal_and_release(*order);
}

Task<> OpenFile::drain() {
  // The pipeline has reported any loss to the handles.
  std::ignore = co_await pipeline_.flush(/*may_time_out=*/false);
  while (pipeline_.is_releasing()) std::ignore = co_await pipeline_.wait_for_release();
}

// Other clients must recall the lease to see the attributes, and a loss is reported by the handles that are open now.
bool OpenFile::try_buffer_attribute_changes(const proto::SetAttributes::Request& changes) {
  const bool involves_set_id_bits = changes.clear_set_id_bits() || get_set_id_bits(changes.permissions()) != 0;
  if (changes_contents(changes) || involves_set_id_bits || !session_.is_valid() || !leases_.covers(kWholeFile) ||
      pipeline_.is_releasing() || pipeline_.get_batch_count() >= kMaxBatchCountForAttributeChanges ||
      std::ranges::none_of(handles_, is_open_for_writing)) {
    return false;
  }
  end_write_holds();
  ++last_write_sequence_;
  for (HandleState* handle : handles_ | std::views::filter(is_open_for_writing))
    handle->last_write_sequence = last_write_sequence_;
  pipeline_.insert_attribute_changes(changes, last_write_sequence_);
  return true;
}

Task<Result<std::optional<proto::Attributes>>> OpenFile::set_attributes(const proto::SetAttributes::Request& request) {
  const Semaphore::Permit lock = co_await lock_exclusively();
  if (try_buffer_attribute_changes(request)) co_return std::optional<proto::Attributes>();
  DCFS_CO_RETURN_IF_ERROR(co_await sync());
  while (!holds_.is_empty()) co_await holds_.wait_for_existing(is_any_hold);
  // Appends rely on the size that came with the lease. The next grant brings the new one, whatever happens here.
  if (request.has_size() || request.has_minimum_size()) leases_.clear();
  may_have_set_id_bits_ |= get_set_id_bits(request.permissions()) != 0;
  DCFS_CO_ASSIGN_OR_RETURN(proto::Attributes attributes, co_await context_.metadata.set_attributes(request));
  co_return std::optional(std::move(attributes));
}

bool OpenFile::may_overlay_writes() const {
  if (pipeline_.is_empty() && !holds_.contains(is_write_hold)) return true;
  return session_.is_valid() && !pipeline_.is_releasing();
}

Task<Status> OpenFile::wait_until_overlay_allowed() {
  DCFS_CO_RETURN_IF_ERROR(co_await pipeline_.wait_for_release());
  co_return co_await session_.wait_until_valid(get_time() + kOperationTimeout);
}

void OpenFile::overlay_attributes(proto::Attributes& attributes) const {
  const uint64_t end = std::max(pipeline_.get_buffered_end(), holds_.get_written_end());
  if (end > attributes.size()) {
    attributes.set_allocated_bytes(attributes.allocated_bytes() + end - attributes.size());
    attributes.set_size(end);
  }
  pipeline_.overlay_attributes(attributes);
}

Task<> OpenFile::wait_for_queued_writes() { co_await lock_exclusively(); }

bool OpenFile::try_hold_for_read(uint64_t thread_id, Range range) {
  const Range block = Range{range.end - 1, range.end}.expand_to_blocks();
  if (holds_.contains([block](const BlockHold& hold) { return is_write_hold(hold) && hold.range.overlaps(block); }))
    return false;
  BlockHold& hold = holds_.add(thread_id, BlockHold::Kind::kRead);
  hold.range = block;
  hold.term = session_.get_term();
  hold.expiry_count = session_.get_expiry_count();
  return true;
}

Task<Status> OpenFile::lease_and_hold_for_read(uint64_t thread_id, Range range) {
  const Semaphore::Permit lock = co_await lock_exclusively();
  DCFS_CO_RETURN_IF_ERROR(co_await lease_for_read(range));
  DCFS_CHECK(try_hold_for_read(thread_id, range));
  co_return Status();
}

// The lease covers everything that the read depends on, so that fetching the extents waits for no other client.
// That depends on the size, which another client can reduce before each grant.
Task<Status> OpenFile::lease_for_read(Range range) {
  for (Range leased = range.expand_to_blocks();;) {
    DCFS_CO_RETURN_IF_ERROR(co_await wait_until_writable(leased));
    const uint64_t size = pipeline_.get_committed_size();
    const Range extended{std::min(leased.begin, align_down(size, kBlockSize)), kWholeFile.end};
    if (leased.end <= size || (leased.begin == extended.begin && leased.end == extended.end)) break;
    leased = extended;
  }
  co_return Status();
}

Task<> OpenFile::answer_recall(proto::Recall recall) {
  const uint64_t incarnation = session_.get_incarnation();
  // Leases that are no longer used would keep readers from caching.
  if (leases_.is_idle()) recall.clear_keeps_leases();
  const bool releases_write_lease = recall.has_write_range() && !recall.keeps_leases();
  if (releases_write_lease) recall = co_await leases_.begin_surrender(std::move(recall));
  const ScopeExit end_surrender([&] {
    if (releases_write_lease) leases_.end_surrender(recall);
  });
  const Range range = Range::from_proto(recall.write_range());
  // Every release takes the read lease, on which a read hold may rest.
  co_await holds_.wait_for_existing(
      [range](const BlockHold& hold) { return !is_write_hold(hold) || hold.range.overlaps(range); });
  // Writes that are lost no longer need the lease, and the pipeline has reported them to the handles.
  if (pipeline_.overlaps(range)) std::ignore = co_await pipeline_.flush(/*may_time_out=*/false);
  if (incarnation == session_.get_incarnation()) session_.release_lease(recall);
}

void OpenFile::handle_fencing() {
  holds_.end_if(is_any_hold);
  leases_.surrender_all();
  pipeline_.abort({ErrorCode::kSessionClosed, "the session ended"});
}

void OpenFile::handle_lock_loss() {
  const Status error = make_error(ErrorCode::kIoError, "a lock on inode {} was lost with the session", inode_);
  for (HandleState* handle : handles_) handle->write_error = handle->read_error = error;
}

void OpenFile::fail_handles(uint64_t first_lost_sequence, const Status& cause) {
  for (HandleState* handle : handles_) {
    if (handle->last_write_sequence >= first_lost_sequence) handle->write_error = cause;
  }
}

}  // namespace dcfs::client
