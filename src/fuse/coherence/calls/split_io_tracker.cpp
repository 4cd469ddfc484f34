#include "fuse/coherence/calls/split_io_tracker.h"

#include <algorithm>
#include <utility>

#include "client/file/file_write.h"
#include "common/inode_number.h"
#include "fuse/coherence/calls/call_classifier.h"
#include "fuse/coherence/calls/call_end_detector.h"

namespace dcfs::fuse {

namespace {

// How long others wait for consecutive appends that cannot be inspected, before the mount looks for the end of a call.
constexpr Duration kAppendTimeSlice = 20ms;
// How long they wait if the mount finds no end of a call, before the append fails.
constexpr Duration kMaxAppendTimeSlice = 2s;
// How long they wait for a copy that waits for its source, which in turn may wait for them.
constexpr Duration kMaxSourceWait = 50ms;

}  // namespace

struct SplitIoTracker::Split {
  ~Split();

  // Returns the first `length` bytes of `data`, or all of it, and moves the split behind them.
  BufferChain take_read_data(uint64_t length);
  // Moves the split behind the bytes at the start of `part` that are already written, and returns their length.
  uint64_t skip_written_bytes(const Buffer& part);
  // Buffers `data` and then `part`, except for the bytes in the last block if `call` may continue. Returns the offset
  // of `part`. Unless it is an append, `part` must not extend beyond a held block.
  Task<Result<uint64_t>> write_part(Buffer part, FileWriteOptions options, bool ends_request);
  Task<Status> finish_request(FileWriteOptions options);
  // Adds `head`, of an asynchronous request that has failed, to the held block. It takes no space credit, because that
  // block has some. Returns whether it did.
  bool try_extend_locked_block(const Buffer& head);
  // Buffers the locked block with `rest`, which the next request then skips, and releases the lock.
  void write_ahead(const Buffer& rest);

  uint64_t offset = 0;      // Where the next request starts.
  Buffer data;              // Of a write: its unbuffered bytes before `offset`. Of a read: the bytes from `offset`.
  Buffer head;              // Of a read: the bytes of the split block before `offset`.
  bool is_current = false;  // Of a read: `data` was current when the next request had arrived.
  Buffer written_ahead;     // Of a write: the bytes from `offset` that were written together with the last request.
  ReadHeadLog::Record head_record;
  UnfinishedWriteLog::Record write_record;
  FileHandle handle = 0;
  CallContinuation call;  // These three are of the last request.
  uint64_t request_id = 0;
  Range request_range;
  SplicedBytes spliced_bytes;                                // Empty unless the last request is of a copy.
  std::shared_ptr<std::optional<bool>> lock_request_result;  // Of a contended append. Unset while the request runs.
  bool has_unannounced_size = false;
  bool is_asynchronous = false;
  client::RangeLock range_lock;
  std::unique_ptr<client::FileWrite> write;
};

// No further request comes. If the range lock on `data` was revoked, the file has recorded that loss.
SplitIoTracker::Split::~Split() {
  if (!write) return;
  if (has_unannounced_size) write->start_announcement();
  if (range_lock.is_active()) write->insert(offset - data.size(), data, /*keeps_write_time=*/true);
  range_lock.release();  // `write` may be the last owner of the file.
}

BufferChain SplitIoTracker::Split::take_read_data(uint64_t length) {
  length = std::min<uint64_t>(length, data.size());
  if (length == 0) return {};
  offset += length;
  head = flatten_chain({head, data.slice(0, length)});
  return {std::exchange(data, data.slice(length, data.size() - length)).slice(0, length)};
}

// Writing them again would tear their block if another client has replaced it since.
uint64_t SplitIoTracker::Split::skip_written_bytes(const Buffer& part) {
  const Buffer written = std::exchange(written_ahead, {});
  const uint64_t length = std::min(written.size(), part.size());
  if (length == 0 || !part.get_string_view().starts_with(written.get_string_view().substr(0, length))) return 0;
  written_ahead = written.slice(length, written.size() - length);
  offset += length;
  return length;
}

Task<Result<uint64_t>> SplitIoTracker::Split::write_part(Buffer part, FileWriteOptions options, bool ends_request) {
  // The two are inserted as one, so that no stripe is sealed between them.
  const Buffer joined = data.empty() ? part : flatten_chain({data, part});
  DCFS_CO_ASSIGN_OR_RETURN(const uint64_t begin, co_await write->acquire_range(offset - data.size(), joined.size(),
                                                                               options, call.may_continue));
  offset = begin + joined.size();
  // A synchronous request that may be the last must become durable as a whole. The range lock keeps its split block
  // unseen.
  const bool keeps_last_block = call.will_continue || (call.may_continue && !write->is_synchronous(options));
  const uint64_t length = keeps_last_block ? Range{begin, align_down(offset, kBlockSize)}.get_length() : joined.size();
  write->insert(begin, joined.slice(0, length));
  data = Buffer::copy_from(joined.get_span().subspan(length));
  if (length == 0 && !data.empty()) write->record_write_time();
  const bool may_end_inside_block = call.may_continue && !call.will_continue && offset % kBlockSize != 0;
  if (write->is_append() ? call.may_continue || !ends_request : may_end_inside_block) {
    write->keep_range_lock(offset, /*has_pending_data=*/call.will_continue || !data.empty(), call.will_continue);
  } else {
    range_lock.release();
  }
  co_return offset - part.size();
}

// Other mounts need the size only when the call returns.
Task<Status> SplitIoTracker::Split::finish_request(FileWriteOptions options) {
  has_unannounced_size = call.will_continue;
  if (!call.will_continue) DCFS_CO_RETURN_IF_ERROR(co_await write->announce_size(offset));
  co_return co_await write->finish(options);
}

bool SplitIoTracker::Split::try_extend_locked_block(const Buffer& head) {
  if (!is_asynchronous || call.will_continue || !range_lock.is_active() || write->is_append() ||
      !write->admit_at_once(head.size()).is_ok()) {
    return false;
  }
  data = flatten_chain({data, head});
  write->record_write_time();
  offset += head.size();
  has_unannounced_size = true;
  return true;
}

void SplitIoTracker::Split::write_ahead(const Buffer& rest) {
  if (!write->admit_at_once(rest.size()).is_ok()) return;
  const Buffer head = std::exchange(data, {});
  write->insert(offset - head.size(), flatten_chain({head, rest}));
  written_ahead = rest;
  has_unannounced_size = true;
  range_lock.release();
}

SplitIoTracker::InFlightRequest::InFlightRequest(SplitIoTracker& calls, InodeId inode, uint64_t thread_id, Range range,
                                                 bool is_write)
    : calls_(calls), caller_(inode, thread_id), id_(++calls.last_request_id_), range_(range), is_write_(is_write) {
  InFlightRequest* const latest = std::exchange(calls.latest_arrivals_[caller_], this);
  if (latest != nullptr) latest->next_arrived_.notify_all();
  const auto failed_part = calls.failed_parts_.extract(caller_);
  if (range.begin % kBlockSize == 0) return;
  if (failed_part && failed_part.mapped().end == range.begin) {
    previous_failure_ = failed_part.mapped().status;
    is_asynchronous_ = failed_part.mapped().is_asynchronous;
  }
  if (latest != nullptr && latest->is_write_ == is_write && latest->range_.end == range.begin) {
    previous_ = latest;
    latest->next_ = this;
    is_asynchronous_ = latest->is_asynchronous_ = true;
    return;
  }
  // A later request of the thread must not end the split before this one has used it. Appends run in order anyway.
  const auto entry = std::find_if(calls.splits_.lower_bound({inode, thread_id}),
                                  calls.splits_.lower_bound({inode, thread_id + 1}), [&](const auto& stored) {
                                    const auto& [key, split] = stored;
                                    return key.is_write == is_write && split->offset == range.begin &&
                                           !(is_write && split->write->is_append());
                                  });
  if (entry != calls.splits_.lower_bound({inode, thread_id + 1}))
    inherit_split(std::move(calls.splits_.extract(entry).mapped()));
}

SplitIoTracker::InFlightRequest::~InFlightRequest() {
  if (calls_.is_latest(*this)) calls_.latest_arrivals_.erase(caller_);
  if (previous_ != nullptr) previous_->next_ = nullptr;
  if (next_ == nullptr) return;
  next_->previous_ = nullptr;
  next_->previous_finished_.notify_all();
}

void SplitIoTracker::InFlightRequest::offer_first_bytes(FileHandle handle, const Buffer& payload) {
  if (previous_ == nullptr) return;
  offered_handle_ = handle;
  offered_bytes_ =
      Buffer::copy_from(payload.get_string_view().substr(0, align_up(range_.begin, kBlockSize) - range_.begin));
}

void SplitIoTracker::InFlightRequest::complete_copied_block(FileHandle handle, const Buffer& payload) {
  const uint64_t length = align_up(range_.begin, kBlockSize) - range_.begin;
  if (split_ && split_->handle == handle && split_->range_lock.is_active() && !split_->spliced_bytes.bytes.empty() &&
      payload.size() > length) {
    split_->write_ahead(Buffer::copy_from(payload.get_span().first(length)));
  }
}

void SplitIoTracker::InFlightRequest::inherit_split(std::unique_ptr<Split> split) {
  split_ = std::move(split);
  split_->is_current = !is_write_ && split_->range_lock.is_valid();
  if (split_->is_current && range_.end >= align_up(range_.begin, kBlockSize)) split_->range_lock.release();
}

SplitIoTracker::SplitIoTracker(FileSystem& file_system, LockRequester request_inode_lock,
                               std::function<bool()> is_channel_delaying)
    : file_system_(file_system),
      request_inode_lock_(std::move(request_inode_lock)),
      is_channel_delaying_(std::move(is_channel_delaying)) {}

SplitIoTracker::~SplitIoTracker() = default;

bool SplitIoTracker::is_delaying_requests() const {
  return file_system_.is_delaying_requests() || (is_channel_delaying_ && is_channel_delaying_());
}

Task<Result<BufferChain>> SplitIoTracker::read(FileHandle handle, uint64_t offset, uint64_t length,
                                               CallContinuation call, InFlightRequest* in_flight_request) {
  DCFS_CO_ASSIGN_OR_RETURN(const InodeId inode, file_system_.get_inode(handle));
  const Key key{inode, call.thread_id, handle, /*is_write=*/false};
  const uint64_t end = offset + length;
  std::optional<InFlightRequest> own_in_flight_request;
  if (in_flight_request == nullptr)
    in_flight_request = &own_in_flight_request.emplace(*this, inode, call.thread_id, Range{offset, end}, key.is_write);
  std::unique_ptr<Split> split = co_await take_split(key, *in_flight_request);
  if (auto recovered = read_heads_.take_recovered_head({inode, call.thread_id, handle, offset}); split->head.empty()) {
    split->head = std::move(recovered.bytes);
    split->head_record = std::move(recovered.record);
  }
  in_flight_request->head_record_ = std::move(split->head_record);
  const bool is_continued = split->call.will_continue || std::exchange(split->is_current, false);
  BufferChain data = split->take_read_data(is_continued ? length : 0);
  const bool is_split = call.may_continue && end % kBlockSize != 0;
  if (split->offset < end) {
    // The file ended inside the split block. Reading on would mix two versions of it.
    if (is_continued && split->offset % kBlockSize != 0) co_return data;
    split->range_lock.release();
    const Buffer old_head = is_continued ? Buffer() : split->head;
    const uint64_t begin = split->offset - old_head.size();
    const uint64_t padded_end = is_split ? align_up(end, kBlockSize) : end;
    const FileReadOptions options{.thread_id = call.thread_id,
                                  .has_max_length = call.has_max_length,
                                  .last_block_lock = is_split && !call.will_continue ? &split->range_lock : nullptr};
    DCFS_CO_ASSIGN_OR_RETURN(BufferChain rest, co_await file_system_.read(handle, begin, padded_end - begin, options));
    // The range lock has lapsed with the lease, or the mount has restarted. The old rest would be stale for a new
    // call, and the new one torn for the same.
    if (get_total_size(rest) < old_head.size() ||
        flatten_chain(slice_chain(rest, 0, old_head.size())).get_string_view() != old_head.get_string_view()) {
      co_return make_error(ErrorCode::kIoError,
                           "the block at offset {} of inode {} has changed between two parts of a read", begin,
                           to_inode_number(inode));
    }
    rest.insert(rest.begin(), data.begin(), data.end());
    const uint64_t request_end = old_head.size() + length;
    const uint64_t size = get_total_size(rest);
    data = slice_chain(rest, old_head.size(), std::min(size, request_end) - old_head.size());
    if (!is_split || size < request_end) co_return data;
    split->offset = end;
    // Copies, because a slice would keep the whole fetch in memory.
    const uint64_t head_length = std::min(end % kBlockSize, request_end);
    split->head =
        Buffer::copy_from(flatten_chain(slice_chain(rest, request_end - head_length, head_length)).get_span());
    split->data = Buffer::copy_from(flatten_chain(slice_chain(rest, request_end, size - request_end)).get_span());
  }
  if (call.will_continue) split->range_lock.release();
  split->call = call;
  if (is_split && length > 0 && (call.will_continue || split->range_lock.is_active())) {
    split->head_record = read_heads_.add_head({inode, call.thread_id, handle, end}, split->head);
    store_split(key, std::move(split), *in_flight_request);
  }
  co_return data;
}

Task<Result<uint64_t>> SplitIoTracker::write(FileHandle handle, uint64_t offset, Buffer data, CallContinuation call,
                                             FileWriteOptions options, InFlightRequest* in_flight_request,
                                             Caller caller) {
  DCFS_CO_ASSIGN_OR_RETURN(const InodeId inode, file_system_.get_inode(handle));
  const TimePoint start_time = get_time();
  const uint64_t length = data.size();
  const Key key{inode, call.thread_id, handle, /*is_write=*/true};
  read_heads_.end_call(inode, call.thread_id);
  std::optional<InFlightRequest> own_in_flight_request;
  if (in_flight_request == nullptr) {
    in_flight_request =
        &own_in_flight_request.emplace(*this, inode, call.thread_id, Range{offset, offset + length}, key.is_write);
  }
  const Result<uint64_t> result =
      co_await write_request(key, *in_flight_request, std::move(data), call, options, std::move(caller));
  file_system_.record_write(inode, start_time, length, result.get_status());
  if (!result.is_ok()) record_failed_part(key, *in_flight_request, call, result.get_status());
  co_return result;
}

void SplitIoTracker::record_failed_part(const Key& key, InFlightRequest& in_flight_request,
                                        const CallContinuation& call, const Status& status) {
  if (in_flight_request.has_stored_end_ || !call.may_continue || call.will_continue) return;
  if (in_flight_request.next_ != nullptr) {
    in_flight_request.next_->previous_failure_ = status;
  } else if (is_latest(in_flight_request) && !failed_parts_.contains(in_flight_request.caller_) &&
             (in_flight_request.is_asynchronous_ || call.has_max_length)) {
    store_failed_part(
        key, {in_flight_request.range_.end, in_flight_request.id_, in_flight_request.is_asynchronous_, status});
    timers_.spawn(erase_failed_part_after_call(in_flight_request.caller_, in_flight_request.id_, call,
                                               in_flight_request.range_.get_length()));
  }
}

void SplitIoTracker::store_failed_part(const Key& key, FailedPart part) {
  if (part.end % kBlockSize != 0) {
    part.restart_record = unfinished_writes_.add_write({key.inode, key.thread_id, key.handle, part.end});
  }
  failed_parts_[{key.inode, key.thread_id}] = std::move(part);
}

Task<> SplitIoTracker::erase_failed_part_after_call(std::pair<InodeId, uint64_t> caller, uint64_t request_id,
                                                    CallContinuation call, uint64_t length) {
  CallEndDetector detector(call, length);
  do {
    co_await detector.wait_for_check();
    if (!failed_parts_.contains(caller) || failed_parts_.at(caller).request_id != request_id) co_return;
  } while (!detector.check_call_ended(is_delaying_requests()));
  failed_parts_.erase(caller);
}

bool SplitIoTracker::is_latest(const InFlightRequest& in_flight_request) const {
  const auto latest = latest_arrivals_.find(in_flight_request.caller_);
  return latest != latest_arrivals_.end() && latest->second == &in_flight_request;
}

Status SplitIoTracker::limit_contended_append(InodeId inode, Split& split) {
  const Duration contended_duration = split.range_lock.get_contended_duration();
  if (!request_inode_lock_ || !split.write || !split.write->is_append() || split.call.will_continue ||
      contended_duration < kAppendTimeSlice)
    return {};
  if (!split.lock_request_result || *split.lock_request_result == true) {
    split.lock_request_result = std::make_shared<std::optional<bool>>();
    timers_.spawn([this, inode, result = split.lock_request_result]() -> Task<> {
      *result = co_await request_inode_lock_(inode);
    });
  } else if (*split.lock_request_result == false && contended_duration >= kMaxAppendTimeSlice) {
    return make_error(ErrorCode::kIoError,
                      "cannot find the end of an append by thread {} to inode {}, for which others have waited {}",
                      split.call.thread_id, to_inode_number(inode), format_duration(contended_duration));
  }
  return {};
}

// The parts of an asynchronous call arrive without a reply, and those of a synchronous call never do.
Task<Result<Buffer>> SplitIoTracker::wait_for_next_part(FileHandle handle, InFlightRequest& in_flight_request,
                                                        CallContinuation call) {
  call.has_max_length =
      false;  // An uninterruptible sleep can be the wait for this reply, so it must not count for long.
  CallEndDetector detector(call, /*length=*/0);
  while (is_latest(in_flight_request)) {
    if (!co_await in_flight_request.next_arrived_.wait_until(get_time() + detector.get_check_delay()) &&
        detector.check_call_ended(is_delaying_requests()))
      break;
  }
  if (in_flight_request.next_ != nullptr && in_flight_request.next_->offered_handle_ == handle)
    co_return in_flight_request.next_->offered_bytes_;
  // The parts of a call arrive in a row. All threads outside the PID namespace have the id 0.
  if (in_flight_request.next_ == nullptr && !is_latest(in_flight_request) && call.thread_id != 0) co_return Buffer();
  co_return make_error(ErrorCode::kIoError,
                       "cannot tell whether the write of thread {} to inode {} continues inside the block at offset "
                       "{}, so it ends before that block",
                       call.thread_id, to_inode_number(in_flight_request.caller_.first),
                       align_down(in_flight_request.range_.end, kBlockSize));
}

Task<Status> SplitIoTracker::complete_last_block(Split& split, FileHandle handle, InFlightRequest& in_flight_request,
                                                 CallContinuation call, FileWriteOptions options) {
  const Buffer head = std::exchange(split.data, {});
  const uint64_t end = std::exchange(split.offset, split.offset - head.size());
  split.call.may_continue = split.call.will_continue = false;
  DCFS_CO_ASSIGN_OR_RETURN(
      const Buffer rest,
      co_await (call.will_continue ? in_flight_request.read_next_bytes_(align_up(end, kBlockSize) - end)
                                   : wait_for_next_part(handle, in_flight_request, call)));
  if (!rest.empty()) DCFS_CO_RETURN_IF_ERROR(co_await split.write->reserve(rest.size(), /*locked_length=*/rest.size()));
  DCFS_CO_RETURN_IF_ERROR(co_await split.write_part(flatten_chain({head, rest}), options, /*ends_request=*/true));
  split.offset = end;
  split.written_ahead = rest;
  split.call = call;
  co_return {};
}

Task<Result<uint64_t>> SplitIoTracker::write_request(Key key, InFlightRequest& in_flight_request, Buffer data,
                                                     CallContinuation call, FileWriteOptions options, Caller caller) {
  std::unique_ptr<Split> split = co_await take_split(key, in_flight_request);
  split->write_record = nullptr;  // A crash now fails this request.
  if (!call.is_later_part) DCFS_CO_RETURN_IF_ERROR(limit_contended_append(key.inode, *split));
  if (const auto recovered = unfinished_writes_.take_recovered_write(key.inode, key.thread_id, key.handle,
                                                                     in_flight_request.range_.begin)) {
    if (recovered->append_end) {
      stalled_appends_[key] = {recovered->next_offset, *recovered->append_end};
    } else if (in_flight_request.previous_failure_.is_ok()) {
      co_return make_error(ErrorCode::kIoError,
                           "the mount has restarted between two parts of a write, at offset {} of inode {}",
                           recovered->next_offset, to_inode_number(key.inode));
    }
  }
  if (const auto stalled = stalled_appends_.extract(key);
      stalled && stalled.mapped().request_end == in_flight_request.range_.begin) {
    split->offset = stalled.mapped().file_end;
    options.must_start_at_end = true;
  }
  const uint64_t skipped_head_length = split->skip_written_bytes(data);
  if (skipped_head_length > 0) {
    data = data.slice(skipped_head_length, data.size() - skipped_head_length);
    if (!in_flight_request.is_asynchronous_) in_flight_request.written_length_ = skipped_head_length;
    if (data.empty()) {
      split->call = call;
      in_flight_request.has_stored_end_ = true;
      DCFS_CO_RETURN_IF_ERROR(co_await split->finish_request(options));
      if (call.will_continue) store_split(key, std::move(split), in_flight_request);
      co_return in_flight_request.range_.begin;
    }
  }
  const bool is_continued = split->write != nullptr;
  if (!is_continued) {
    DCFS_CO_ASSIGN_OR_RETURN(split->write, file_system_.start_write(key.handle, split->range_lock, std::move(caller)));
  }
  split->is_asynchronous = in_flight_request.is_asynchronous_ |= split->is_asynchronous;
  Status failure = is_continued || split->write->is_append() ? Status() : in_flight_request.previous_failure_;
  if (!failure.is_ok()) {
    // The first block must stay old. The others are written, or the failure would pass on through all further calls.
    const uint64_t skipped_length = align_up(split->offset, kBlockSize) - split->offset;
    if (!call.may_continue || data.size() <= skipped_length) co_return failure;
    split->offset += skipped_length;
    data = data.slice(skipped_length, data.size() - skipped_length);
  }
  const uint64_t block_rest = is_continued ? align_up(split->offset, kBlockSize) - split->offset : 0;
  std::optional<uint64_t> locked_length;
  if (split->range_lock.is_active() && split->write->is_append()) {
    // Only the parts of such a call are paced, which then bounds its memory.
    if (split->range_lock.is_call_unfinished) locked_length = data.size();
  } else if (split->range_lock.is_active() && block_rest > 0) {
    locked_length = std::min<uint64_t>(block_rest, data.size());
  }
  uint64_t short_length = 0;
  if (const Status status = co_await split->write->reserve(data.size(), locked_length); !status.is_ok()) {
    if (locked_length && split->try_extend_locked_block(data.slice(0, *locked_length))) short_length = *locked_length;
    in_flight_request.has_stored_end_ = short_length == data.size();
    if (!is_continued || status.get_code() != ErrorCode::kNoSpace) co_return status;
    if (!in_flight_request.has_stored_end_) {
      // The call returns the length of its earlier requests, and their bytes do have space.
      call.may_continue = call.will_continue = false;
      failure = status;
    }
    data = {};
  }

  const uint64_t length = data.size();
  if (!split->write->is_append() && split->range_lock.is_active() && length < block_rest) {
    call.will_continue = false;  // The block stays held, because it may have bytes of a call that has returned.
  }
  const bool completes_last_block = !split->write->is_append() && in_flight_request.range_.end % kBlockSize != 0 &&
                                    (call.will_continue || (call.may_continue && call.has_max_length && length > 0));
  split->call = call;
  split->call.will_continue |= completes_last_block;
  // The split block is completed first, so that it is not held while the rest waits for a lease.
  const uint64_t head_length = block_rest > 0 ? std::min(block_rest, length) : length;
  const Result<uint64_t> offset =
      co_await split->write_part(data.slice(0, head_length), options, head_length == length);
  if (!offset.is_ok()) co_return offset;
  if (head_length < length) {
    Status rest =
        locked_length.value_or(length) < length ? co_await split->write->admit(length - head_length) : Status();
    if (rest.is_ok()) {
      rest = (co_await split->write_part(data.slice(head_length, length - head_length), options, /*ends_request=*/true))
                 .get_status();
    }
    if (!rest.is_ok() && !split->write->is_synchronous(options)) in_flight_request.written_length_ += head_length;
    DCFS_CO_RETURN_IF_ERROR(rest);
  }
  data = {};  // The payload must not stay in memory after its commit.
  if (completes_last_block) {
    const uint64_t whole_blocks_length = length - std::min<uint64_t>(length, split->data.size());
    if (const Status status = co_await complete_last_block(*split, key.handle, in_flight_request, call, options);
        !status.is_ok()) {
      // The next part of an asynchronous call can arrive after any delay.
      if (!call.will_continue && is_latest(in_flight_request))
        store_failed_part(
            key, {in_flight_request.range_.end, in_flight_request.id_, /*is_asynchronous=*/true, status, key.handle});
      if (failure.is_ok()) short_length = whole_blocks_length;
      failure = status;
      call.will_continue = false;
    }
  }
  in_flight_request.has_stored_end_ = split->offset == in_flight_request.range_.end;
  DCFS_CO_RETURN_IF_ERROR(co_await split->finish_request(options));
  if (call.will_continue || split->range_lock.is_active() || !split->written_ahead.empty())
    store_split(key, std::move(split), in_flight_request);
  // The kernel would turn a short count of an asynchronous call into EIO.
  if (!in_flight_request.is_asynchronous_) in_flight_request.written_length_ += short_length;
  DCFS_CO_RETURN_IF_ERROR(failure);
  co_return *offset - short_length - skipped_head_length;
}

Task<std::unique_ptr<SplitIoTracker::Split>> SplitIoTracker::take_split(const Key& key,
                                                                        InFlightRequest& in_flight_request) {
  while (in_flight_request.previous_ != nullptr) co_await in_flight_request.previous_finished_.wait();
  std::unique_ptr<Split> taken = std::move(in_flight_request.split_);
  if (taken && taken->handle != key.handle) taken.reset();
  for (auto entry = splits_.lower_bound({key.inode, key.thread_id}),
            end = splits_.lower_bound({key.inode, key.thread_id + 1});
       entry != end;) {
    auto& [split_key, split] = *entry;
    // An asynchronous request can arrive between two parts of its thread's next call, whose split must then stay.
    const bool is_ended = split->request_id < in_flight_request.id_ &&
                          (split->range_lock.is_active() || (split_key == key && key.is_write));
    const bool is_adjacent = key.is_write && (split->offset == in_flight_request.range_.begin ||
                                              (split->write && split->write->is_append()));
    if (!taken && split_key == key && is_adjacent) taken = std::move(split);
    entry = is_ended || !entry->second ? splits_.erase(entry) : std::next(entry);
  }
  if (!taken) {
    taken = std::make_unique<Split>();
    taken->offset = in_flight_request.range_.begin;
  }
  co_return taken;
}

void SplitIoTracker::store_split(const Key& key, std::unique_ptr<Split> split, InFlightRequest& in_flight_request) {
  split->handle = key.handle;
  split->request_id = in_flight_request.id_;
  split->request_range = in_flight_request.range_;
  split->spliced_bytes = in_flight_request.spliced_bytes_;
  const bool is_append = split->write && split->write->is_append();
  if (in_flight_request.next_ != nullptr && !is_append) return in_flight_request.next_->inherit_split(std::move(split));
  // The parts of a call arrive in a row, so another request of the thread has shown that this one was the last.
  if (!is_latest(in_flight_request) && !is_append && !split->call.will_continue) return;
  std::unique_ptr<Split>& stored = splits_[key];
  if (stored && stored->call.will_continue && !split->call.will_continue) return;
  if (split->range_lock.is_active())
    timers_.spawn(erase_split_after_call(key, split->request_id, split->call, in_flight_request.range_.get_length()));
  if (is_append || (key.is_write && split->request_range.end % kBlockSize != 0)) {
    split->write_record = unfinished_writes_.add_write({key.inode, key.thread_id, key.handle, split->request_range.end,
                                                        is_append ? std::optional(split->offset) : std::nullopt});
  }
  stored = std::move(split);
}

// The parts of an asynchronous write that has released the lock may still be in the mount, or in the kernel's queues.
bool SplitIoTracker::is_blocked_by_exclusive_request(const Key& key, const CallContinuation& call) const {
  return key.is_write && !call.has_max_length && !is_delaying_requests() &&
         !latest_arrivals_.contains({key.inode, key.thread_id}) &&
         std::any_of(exclusive_requests_.lower_bound({key.inode, 0}),
                     exclusive_requests_.lower_bound({key.inode + 1, 0}),
                     [&](const auto& entry) { return entry.second != key.thread_id; });
}

Task<bool> SplitIoTracker::is_blocked_outside_call(Key key, CallContinuation call) {
  const auto entry = splits_.find(key);
  // An inspection that blocks must not prolong the other range locks.
  if (entry == splits_.end() || call.get_wait_site == nullptr || call.will_continue ||
      inspection_workers_.get_used_units() > 0 ||
      entry->second->range_lock.get_contended_duration() <= Duration::zero() ||
      call.get_thread_status(call.thread_id).state != ThreadStatus::State::kUninterruptible) {
    co_return false;
  }
  // The next call, or the next part of a splice, first drops the page of the split block, and so waits for its read.
  const bool blocks_own_page =
      key.is_write &&
      std::any_of(page_reads_.lower_bound(key.inode), page_reads_.upper_bound(key.inode),
                  [&](const auto& read) { return read.second.overlaps(entry->second->range_lock.range); });
  const WaitSite site =
      co_await run_on_worker(inspection_workers_, [call] { return call.get_wait_site(call.thread_id); });
  co_return site == WaitSite::kPageFault ||
      ((site == WaitSite::kSplice || site == WaitSite::kPageInvalidation) && blocks_own_page);
}

SplitIoTracker::Split* SplitIoTracker::find_split(const Key& key, uint64_t request_id) const {
  const auto entry = splits_.find(key);
  return entry != splits_.end() && entry->second->request_id == request_id ? entry->second.get() : nullptr;
}

Task<bool> SplitIoTracker::complete_block_of_blocked_copy(Key key, uint64_t request_id, bool blocks_own_page,
                                                          bool must_unlock) {
  using enum SplicedBytes::CallState;
  const Split* waiting = find_split(key, request_id);
  if (waiting == nullptr || waiting->spliced_bytes.bytes.empty()) co_return false;
  if (inspection_workers_.get_used_units() > 0) co_return !must_unlock || !waiting->range_lock.is_active();
  const SplicedBytes next = waiting->spliced_bytes;
  const SplicedBytes::CallState state = co_await run_on_worker(inspection_workers_, next.inspect_call);
  Split* split = find_split(key, request_id);
  if (split == nullptr || state == kUnknown) co_return false;
  const Duration contended_duration = split->range_lock.get_contended_duration();
  // The wait for its own page can precede the kernel's check for a signal.
  if (state == kMayHaveEnded && blocks_own_page) co_return false;
  const Duration max_wait = state == kWaitingForLock || blocks_own_page ? Duration::zero() : kMaxSourceWait;
  if (split->range_lock.is_active() && state != kMayHaveEnded && (must_unlock || contended_duration > max_wait)) {
    split->write_ahead(next.bytes);
  }
  co_return split->range_lock.is_active() ? !must_unlock && contended_duration <= kMaxSourceWait
                                          : !split->written_ahead.empty();
}

Task<> SplitIoTracker::erase_split_after_call(Key key, uint64_t request_id, CallContinuation call, uint64_t length) {
  CallEndDetector detector(call, length);
  for (bool has_ended = false; !has_ended;) {
    co_await detector.wait_for_check();
    const bool is_blocked = co_await is_blocked_outside_call(key, call);
    const bool is_copy_waiting =
        co_await complete_block_of_blocked_copy(key, request_id, is_blocked, /*must_unlock=*/false);
    const Split* split = find_split(key, request_id);
    if (split == nullptr) co_return;
    // A copy unlocks the inode between its parts.
    has_ended = (split->spliced_bytes.bytes.empty() && is_blocked_by_exclusive_request(key, call)) ||
                detector.check_call_ended(
                    is_copy_waiting || is_delaying_requests() || pending_requests_.contains({key.inode, key.thread_id}),
                    is_blocked);
    if (has_ended && co_await complete_block_of_blocked_copy(key, request_id, is_blocked, /*must_unlock=*/true))
      has_ended = false;
  }
  if (find_split(key, request_id) == nullptr) co_return;
  std::unique_ptr<Split> split = std::move(splits_.extract(key).mapped());
  if (key.is_write && split->write->is_append() && detector.has_timed_out())
    stalled_appends_[key] = {split->request_range.end, split->offset, split->write_record};
  if (!key.is_write && detector.has_timed_out() && detector.is_thread_stalled()) {
    read_heads_.keep_stalled_head({key.inode, key.thread_id, key.handle, split->offset},
                                  {split->head, split->head_record});
    split.reset();
    const auto may_be_reading = [call] {
      return call.may_be_reading == nullptr || call.may_be_reading(call.thread_id);
    };
    if (!co_await run_on_worker(inspection_workers_, may_be_reading)) read_heads_.end_call(key.inode, key.thread_id);
  }
}

Task<Status> SplitIoTracker::close(FileHandle handle) {
  std::erase_if(splits_, [handle](const auto& entry) { return entry.first.handle == handle; });
  std::erase_if(stalled_appends_, [handle](const auto& entry) { return entry.first.handle == handle; });
  std::erase_if(failed_parts_, [handle](const auto& entry) { return entry.second.handle == handle; });
  read_heads_.close_handle(handle);
  unfinished_writes_.close_handle(handle);
  return file_system_.close(handle);
}

void SplitIoTracker::end_call(InodeId inode, uint64_t thread_id) {
  read_heads_.end_call(inode, thread_id);
  unfinished_writes_.end_call(inode, thread_id);
  splits_.erase(splits_.lower_bound({inode, thread_id}), splits_.lower_bound({inode, thread_id + 1}));
}

void SplitIoTracker::end_aborted_writes(InodeId inode) {
  for (auto entry = splits_.lower_bound({inode}); entry != splits_.end() && entry->first.inode == inode;) {
    entry = entry->first.is_write && entry->second->call.will_continue ? splits_.erase(entry) : std::next(entry);
  }
}

void SplitIoTracker::end_calls_of_exited_threads() {
  std::erase_if(splits_, [](const auto& entry) {
    const CallContinuation& call = entry.second->call;
    return call.will_continue && call.get_thread_status(call.thread_id).state == ThreadStatus::State::kExited;
  });
}

Task<> SplitIoTracker::complete_all_writes() {
  splits_.clear();
  co_return;
}

void SplitIoTracker::end_other_appends(InodeId inode, uint64_t thread_id) {
  for (auto entry = splits_.lower_bound({inode}); entry != splits_.end() && entry->first.inode == inode;) {
    const auto& [key, split] = *entry;
    entry = key.thread_id != thread_id && key.is_write && split->write->is_append() ? splits_.erase(entry)
                                                                                    : std::next(entry);
  }
}

void SplitIoTracker::record_inode_lock(InodeId inode) {
  std::erase_if(splits_, [&](const auto& entry) {
    const auto& [key, split] = entry;
    return key.inode == inode && key.is_write && split->write->is_append() &&
           !latest_arrivals_.contains({inode, key.thread_id});
  });
}

}  // namespace dcfs::fuse
