#include "fuse/coherence/cut_calls.h"

#include <algorithm>
#include <utility>

#include "client/file/file_write.h"
#include "common/inode_number.h"
#include "fuse/coherence/call_classifier.h"
#include "fuse/coherence/call_end_detector.h"

namespace dcfs::fuse {

namespace {

// How long others wait for consecutive appends that cannot be inspected, before the mount looks for the end of a call.
constexpr Duration kAppendTimeSlice = 20ms;
// The same if it cannot find one, before the append fails.
constexpr Duration kMaxAppendTimeSlice = 2s;

}  // namespace

struct CutCalls::Cut {
  ~Cut();

  // Returns the first `length` bytes of `data`, or all of it, and moves the cut behind them.
  BufferChain take_read_data(uint64_t length);
  // Moves the cut behind the bytes at the start of `part` that are already written, and returns their length.
  uint64_t skip_written_bytes(const Buffer& part);
  // Buffers `data` and then `part`, except for the bytes in the last block if `call` may continue. Returns the offset
  // of `part`. Unless it is an append, `part` must not extend beyond a held block.
  Task<Result<uint64_t>> write_part(Buffer part, FileWriteOptions options, bool ends_request);
  Task<Status> finish_request(FileWriteOptions options);
  // Adds `head`, of an asynchronous request that has failed, to the held block. It takes no space credit, because that
  // block has some. Returns whether it did.
  bool try_extend_held_block(const Buffer& head);

  uint64_t offset = 0;      // Where the next request starts.
  Buffer data;              // Of a write: its unbuffered bytes before `offset`. Of a read: the bytes from `offset`.
  Buffer head;              // Of a read: the bytes of the cut block before `offset`.
  bool is_current = false;  // Of a read: `data` was current when the next request had arrived.
  Buffer written_ahead;     // Of a write: the bytes from `offset` that were written together with the last request.
  FileHandle handle = 0;
  CallContinuation call;  // These three are of the last request.
  uint64_t request_id = 0;
  Range request_range;
  std::shared_ptr<std::optional<bool>> lock_request_result;  // Of a contended append. Unset while the request runs.
  bool has_unannounced_size = false;
  bool is_asynchronous = false;
  client::RangeHold hold;
  std::unique_ptr<client::FileWrite> write;
};

// No further request comes. If the hold on `data` was revoked, the file has recorded that loss.
CutCalls::Cut::~Cut() {
  if (!write) return;
  if (has_unannounced_size) write->start_announcement();
  if (hold.is_active()) write->insert(offset - data.size(), data);
  hold.release();  // `write` may be the last owner of the file.
}

BufferChain CutCalls::Cut::take_read_data(uint64_t length) {
  length = std::min<uint64_t>(length, data.size());
  if (length == 0) return {};
  offset += length;
  head = flatten_chain({head, data.slice(0, length)});
  return {std::exchange(data, data.slice(length, data.size() - length)).slice(0, length)};
}

// Writing them again would tear their block if another client has replaced it since.
uint64_t CutCalls::Cut::skip_written_bytes(const Buffer& part) {
  const Buffer written = std::exchange(written_ahead, {});
  const uint64_t length = std::min(written.size(), part.size());
  if (length == 0 || !part.get_string_view().starts_with(written.get_string_view().substr(0, length))) return 0;
  written_ahead = written.slice(length, written.size() - length);
  offset += length;
  return length;
}

Task<Result<uint64_t>> CutCalls::Cut::write_part(Buffer part, FileWriteOptions options, bool ends_request) {
  // The two are inserted as one, so that no stripe is sealed between them.
  const Buffer joined = data.empty() ? part : flatten_chain({data, part});
  DCFS_CO_ASSIGN_OR_RETURN(const uint64_t begin, co_await write->acquire_range(offset - data.size(), joined.size(),
                                                                               options, call.may_continue));
  offset = begin + joined.size();
  // A synchronous request that may be the last must become durable as a whole. The hold keeps its cut block unseen.
  const bool keeps_last_block = call.will_continue || (call.may_continue && !write->is_synchronous(options));
  const uint64_t length = keeps_last_block ? Range{begin, align_down(offset, kBlockSize)}.get_length() : joined.size();
  write->insert(begin, joined.slice(0, length));
  data = Buffer::copy_from(joined.get_span().subspan(length));
  const bool may_end_inside_block = call.may_continue && !call.will_continue && offset % kBlockSize != 0;
  if (write->is_append() ? call.may_continue || !ends_request : may_end_inside_block) {
    write->keep_hold(offset, /*has_pending_data=*/call.will_continue || !data.empty(), call.will_continue);
  } else {
    hold.release();
  }
  co_return offset - part.size();
}

// Other mounts need the size only when the call returns.
Task<Status> CutCalls::Cut::finish_request(FileWriteOptions options) {
  has_unannounced_size = call.will_continue;
  if (!call.will_continue) DCFS_CO_RETURN_IF_ERROR(co_await write->announce_size(offset));
  co_return co_await write->finish(options);
}

bool CutCalls::Cut::try_extend_held_block(const Buffer& head) {
  if (!is_asynchronous || call.will_continue || !hold.is_active() || write->is_append() ||
      !write->admit_at_once(head.size()).is_ok()) {
    return false;
  }
  data = flatten_chain({data, head});
  offset += head.size();
  has_unannounced_size = true;
  return true;
}

CutCalls::Arrival::Arrival(CutCalls& calls, InodeId inode, uint64_t thread_id, Range range, bool is_write)
    : calls_(calls), caller_(inode, thread_id), id_(++calls.last_request_id_), range_(range), is_write_(is_write) {
  Arrival* const latest = std::exchange(calls.latest_arrivals_[caller_], this);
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
  // A later request of the thread must not end the cut before this one has used it. Appends run in order anyway.
  const auto entry = std::find_if(calls.cuts_.lower_bound({inode, thread_id}),
                                  calls.cuts_.lower_bound({inode, thread_id + 1}), [&](const auto& stored) {
                                    const auto& [key, cut] = stored;
                                    return key.is_write == is_write && cut->offset == range.begin &&
                                           !(is_write && cut->write->is_append());
                                  });
  if (entry != calls.cuts_.lower_bound({inode, thread_id + 1}))
    inherit_cut(std::move(calls.cuts_.extract(entry).mapped()));
}

CutCalls::Arrival::~Arrival() {
  if (calls_.is_latest(*this)) calls_.latest_arrivals_.erase(caller_);
  if (previous_ != nullptr) previous_->next_ = nullptr;
  if (next_ == nullptr) return;
  next_->previous_ = nullptr;
  next_->previous_finished_.notify_all();
}

void CutCalls::Arrival::offer_first_bytes(FileHandle handle, const Buffer& payload) {
  if (previous_ == nullptr) return;
  offered_handle_ = handle;
  offered_bytes_ =
      Buffer::copy_from(payload.get_string_view().substr(0, align_up(range_.begin, kBlockSize) - range_.begin));
}

void CutCalls::Arrival::inherit_cut(std::unique_ptr<Cut> cut) {
  cut_ = std::move(cut);
  cut_->is_current = !is_write_ && cut_->hold.is_valid();
  if (cut_->is_current && range_.end >= align_up(range_.begin, kBlockSize)) cut_->hold.release();
}

CutCalls::CutCalls(FileSystem& file_system, LockRequester request_inode_lock)
    : file_system_(file_system), request_inode_lock_(std::move(request_inode_lock)) {}

CutCalls::~CutCalls() = default;

Task<Result<BufferChain>> CutCalls::read(FileHandle handle, uint64_t offset, uint64_t length, CallContinuation call,
                                         Arrival* arrival) {
  DCFS_CO_ASSIGN_OR_RETURN(const InodeId inode, file_system_.get_inode(handle));
  const Key key{inode, call.thread_id, handle, /*is_write=*/false};
  const uint64_t end = offset + length;
  std::optional<Arrival> own_arrival;
  if (arrival == nullptr)
    arrival = &own_arrival.emplace(*this, inode, call.thread_id, Range{offset, end}, key.is_write);
  std::unique_ptr<Cut> cut = co_await take_cut(key, *arrival);
  const bool is_continued = cut->call.will_continue || std::exchange(cut->is_current, false);
  BufferChain data = cut->take_read_data(is_continued ? length : 0);
  const bool is_cut = call.may_continue && end % kBlockSize != 0;
  if (cut->offset < end) {
    // The file ended inside the cut block. Reading on would mix two versions of it.
    if (is_continued && cut->offset % kBlockSize != 0) co_return data;
    cut->hold.release();
    const Buffer old_head = is_continued ? Buffer() : cut->head;
    const uint64_t begin = cut->offset - old_head.size();
    const uint64_t padded_end = is_cut ? align_up(end, kBlockSize) : end;
    const FileReadOptions options{.thread_id = call.thread_id,
                                  .has_max_length = call.has_max_length,
                                  .last_block_hold = is_cut && !call.will_continue ? &cut->hold : nullptr};
    DCFS_CO_ASSIGN_OR_RETURN(BufferChain rest, co_await file_system_.read(handle, begin, padded_end - begin, options));
    // The hold has lapsed with the lease. The old rest would be stale for a new call, and the new one torn for the
    // same.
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
    if (!is_cut || size < request_end) co_return data;
    cut->offset = end;
    // Copies, because a slice would keep the whole fetch in memory.
    const uint64_t head_length = std::min(end % kBlockSize, request_end);
    cut->head = Buffer::copy_from(flatten_chain(slice_chain(rest, request_end - head_length, head_length)).get_span());
    cut->data = Buffer::copy_from(flatten_chain(slice_chain(rest, request_end, size - request_end)).get_span());
  }
  if (call.will_continue) cut->hold.release();
  cut->call = call;
  if (is_cut && length > 0 && (call.will_continue || cut->hold.is_active())) store_cut(key, std::move(cut), *arrival);
  co_return data;
}

Task<Result<uint64_t>> CutCalls::write(FileHandle handle, uint64_t offset, Buffer data, CallContinuation call,
                                       FileWriteOptions options, Arrival* arrival, Caller caller) {
  DCFS_CO_ASSIGN_OR_RETURN(const InodeId inode, file_system_.get_inode(handle));
  const TimePoint start_time = get_time();
  const uint64_t length = data.size();
  const Key key{inode, call.thread_id, handle, /*is_write=*/true};
  std::optional<Arrival> own_arrival;
  if (arrival == nullptr) {
    arrival = &own_arrival.emplace(*this, inode, call.thread_id, Range{offset, offset + length}, key.is_write);
  }
  const Result<uint64_t> result =
      co_await write_request(key, *arrival, std::move(data), call, options, std::move(caller));
  file_system_.record_write(start_time, length, result.get_status());
  if (!result.is_ok()) record_failed_part(*arrival, call, result.get_status());
  co_return result;
}

void CutCalls::record_failed_part(Arrival& arrival, const CallContinuation& call, const Status& status) {
  if (arrival.has_stored_end_ || !call.may_continue || call.will_continue) return;
  if (arrival.next_ != nullptr) {
    arrival.next_->previous_failure_ = status;
  } else if (is_latest(arrival) && !failed_parts_.contains(arrival.caller_) &&
             (arrival.is_asynchronous_ || call.has_max_length)) {
    failed_parts_[arrival.caller_] = {arrival.range_.end, arrival.id_, arrival.is_asynchronous_, status};
    timers_.spawn(erase_failed_part_after_call(arrival.caller_, arrival.id_, call, arrival.range_.get_length()));
  }
}

Task<> CutCalls::erase_failed_part_after_call(std::pair<InodeId, uint64_t> caller, uint64_t request_id,
                                              CallContinuation call, uint64_t length) {
  CallEndDetector detector(call, length);
  do {
    co_await detector.wait_for_check();
    if (!failed_parts_.contains(caller) || failed_parts_.at(caller).request_id != request_id) co_return;
  } while (!detector.check_call_ended(file_system_.is_delaying_requests()));
  failed_parts_.erase(caller);
}

bool CutCalls::is_latest(const Arrival& arrival) const {
  const auto latest = latest_arrivals_.find(arrival.caller_);
  return latest != latest_arrivals_.end() && latest->second == &arrival;
}

Status CutCalls::limit_contended_append(InodeId inode, Cut& cut) {
  const Duration contended_duration = cut.hold.get_contended_duration();
  if (!request_inode_lock_ || !cut.write || !cut.write->is_append() || cut.call.will_continue ||
      contended_duration < kAppendTimeSlice)
    return {};
  if (!cut.lock_request_result || *cut.lock_request_result == true) {
    cut.lock_request_result = std::make_shared<std::optional<bool>>();
    timers_.spawn(
        [this, inode, result = cut.lock_request_result]() -> Task<> { *result = co_await request_inode_lock_(inode); });
  } else if (*cut.lock_request_result == false && contended_duration >= kMaxAppendTimeSlice) {
    return make_error(ErrorCode::kIoError,
                      "cannot find the end of an append by thread {} to inode {}, for which others have waited {}",
                      cut.call.thread_id, to_inode_number(inode), format_duration(contended_duration));
  }
  return {};
}

// The parts of an asynchronous call arrive without a reply, and those of a synchronous call never do.
Task<Result<Buffer>> CutCalls::wait_for_next_part(FileHandle handle, Arrival& arrival, CallContinuation call) {
  call.has_max_length =
      false;  // An uninterruptible sleep can be the wait for this reply, so it must not count for long.
  CallEndDetector detector(call, /*length=*/0);
  while (is_latest(arrival)) {
    if (!co_await arrival.next_arrived_.wait_until(get_time() + detector.get_check_delay()) &&
        detector.check_call_ended(file_system_.is_delaying_requests()))
      break;
  }
  if (arrival.next_ != nullptr && arrival.next_->offered_handle_ == handle) co_return arrival.next_->offered_bytes_;
  // The parts of a call arrive in a row. All threads outside the PID namespace have the id 0.
  if (arrival.next_ == nullptr && !is_latest(arrival) && call.thread_id != 0) co_return Buffer();
  co_return make_error(ErrorCode::kIoError,
                       "cannot tell whether the write of thread {} to inode {} continues inside the block at offset "
                       "{}, so it ends before that block",
                       call.thread_id, to_inode_number(arrival.caller_.first),
                       align_down(arrival.range_.end, kBlockSize));
}

Task<Status> CutCalls::complete_last_block(Cut& cut, FileHandle handle, Arrival& arrival, CallContinuation call,
                                           FileWriteOptions options) {
  const Buffer head = std::exchange(cut.data, {});
  const uint64_t end = std::exchange(cut.offset, cut.offset - head.size());
  cut.call.may_continue = cut.call.will_continue = false;
  DCFS_CO_ASSIGN_OR_RETURN(const Buffer rest,
                           co_await (call.will_continue ? arrival.read_next_bytes_(align_up(end, kBlockSize) - end)
                                                        : wait_for_next_part(handle, arrival, call)));
  if (!rest.empty()) DCFS_CO_RETURN_IF_ERROR(co_await cut.write->reserve(rest.size(), /*held_length=*/rest.size()));
  DCFS_CO_RETURN_IF_ERROR(co_await cut.write_part(flatten_chain({head, rest}), options, /*ends_request=*/true));
  cut.offset = end;
  cut.written_ahead = rest;
  cut.call = call;
  co_return {};
}

Task<Result<uint64_t>> CutCalls::write_request(Key key, Arrival& arrival, Buffer data, CallContinuation call,
                                               FileWriteOptions options, Caller caller) {
  std::unique_ptr<Cut> cut = co_await take_cut(key, arrival);
  if (!call.is_later_part) DCFS_CO_RETURN_IF_ERROR(limit_contended_append(key.inode, *cut));
  if (const auto stalled = stalled_appends_.extract(key);
      stalled && stalled.mapped().request_end == arrival.range_.begin) {
    cut->offset = stalled.mapped().file_end;
    options.must_start_at_end = true;
  }
  const uint64_t skipped_head_length = cut->skip_written_bytes(data);
  if (skipped_head_length > 0) {
    data = data.slice(skipped_head_length, data.size() - skipped_head_length);
    if (!arrival.is_asynchronous_) arrival.written_length_ = skipped_head_length;
    if (data.empty()) {
      cut->call = call;
      arrival.has_stored_end_ = true;
      DCFS_CO_RETURN_IF_ERROR(co_await cut->finish_request(options));
      if (call.will_continue) store_cut(key, std::move(cut), arrival);
      co_return arrival.range_.begin;
    }
  }
  const bool is_continued = cut->write != nullptr;
  if (!is_continued) {
    DCFS_CO_ASSIGN_OR_RETURN(cut->write, file_system_.start_write(key.handle, cut->hold, std::move(caller)));
  }
  cut->is_asynchronous = arrival.is_asynchronous_ |= cut->is_asynchronous;
  Status failure = is_continued || cut->write->is_append() ? Status() : arrival.previous_failure_;
  if (!failure.is_ok()) {
    // The first block must stay old. The others are written, or the failure would pass on through all further calls.
    const uint64_t skipped_length = align_up(cut->offset, kBlockSize) - cut->offset;
    if (!call.may_continue || data.size() <= skipped_length) co_return failure;
    cut->offset += skipped_length;
    data = data.slice(skipped_length, data.size() - skipped_length);
  }
  const uint64_t block_rest = is_continued ? align_up(cut->offset, kBlockSize) - cut->offset : 0;
  std::optional<uint64_t> held_length;
  if (cut->hold.is_active() && cut->write->is_append()) {
    // Only the parts of such a call are paced, which then bounds its memory.
    if (cut->hold.is_call_unfinished) held_length = data.size();
  } else if (cut->hold.is_active() && block_rest > 0) {
    held_length = std::min<uint64_t>(block_rest, data.size());
  }
  uint64_t short_length = 0;
  if (const Status status = co_await cut->write->reserve(data.size(), held_length); !status.is_ok()) {
    if (held_length && cut->try_extend_held_block(data.slice(0, *held_length))) short_length = *held_length;
    arrival.has_stored_end_ = short_length == data.size();
    if (!is_continued || status.get_code() != ErrorCode::kNoSpace) co_return status;
    if (!arrival.has_stored_end_) {
      // The call returns the length of its earlier requests, and their bytes do have space.
      call.may_continue = call.will_continue = false;
      failure = status;
    }
    data = {};
  }

  const uint64_t length = data.size();
  if (!cut->write->is_append() && cut->hold.is_active() && length < block_rest) {
    call.will_continue = false;  // The block stays held, because it may have bytes of a call that has returned.
  }
  const bool completes_last_block = !cut->write->is_append() && arrival.range_.end % kBlockSize != 0 &&
                                    (call.will_continue || (call.may_continue && call.has_max_length && length > 0));
  cut->call = call;
  cut->call.will_continue |= completes_last_block;
  // The cut block is completed first, so that it is not held while the rest waits for a lease.
  const uint64_t head_length = block_rest > 0 ? std::min(block_rest, length) : length;
  const Result<uint64_t> offset = co_await cut->write_part(data.slice(0, head_length), options, head_length == length);
  if (!offset.is_ok()) co_return offset;
  if (head_length < length) {
    Status rest = held_length.value_or(length) < length ? co_await cut->write->admit(length - head_length) : Status();
    if (rest.is_ok()) {
      rest = (co_await cut->write_part(data.slice(head_length, length - head_length), options, /*ends_request=*/true))
                 .get_status();
    }
    if (!rest.is_ok() && !cut->write->is_synchronous(options)) arrival.written_length_ += head_length;
    DCFS_CO_RETURN_IF_ERROR(rest);
  }
  data = {};  // The payload must not stay in memory after its commit.
  if (completes_last_block) {
    const uint64_t whole_blocks_length = length - std::min<uint64_t>(length, cut->data.size());
    if (const Status status = co_await complete_last_block(*cut, key.handle, arrival, call, options); !status.is_ok()) {
      // The next part of an asynchronous call can arrive after any delay.
      if (!call.will_continue && is_latest(arrival))
        failed_parts_[arrival.caller_] = {arrival.range_.end, arrival.id_, /*is_asynchronous=*/true, status,
                                          key.handle};
      if (failure.is_ok()) short_length = whole_blocks_length;
      failure = status;
      call.will_continue = false;
    }
  }
  arrival.has_stored_end_ = cut->offset == arrival.range_.end;
  DCFS_CO_RETURN_IF_ERROR(co_await cut->finish_request(options));
  if (call.will_continue || cut->hold.is_active() || !cut->written_ahead.empty())
    store_cut(key, std::move(cut), arrival);
  // The kernel would turn a short count of an asynchronous call into EIO.
  if (!arrival.is_asynchronous_) arrival.written_length_ += short_length;
  DCFS_CO_RETURN_IF_ERROR(failure);
  co_return *offset - short_length - skipped_head_length;
}

Task<std::unique_ptr<CutCalls::Cut>> CutCalls::take_cut(const Key& key, Arrival& arrival) {
  while (arrival.previous_ != nullptr) co_await arrival.previous_finished_.wait();
  std::unique_ptr<Cut> taken = std::move(arrival.cut_);
  if (taken && taken->handle != key.handle) taken.reset();
  for (auto entry = cuts_.lower_bound({key.inode, key.thread_id}),
            end = cuts_.lower_bound({key.inode, key.thread_id + 1});
       entry != end;) {
    auto& [cut_key, cut] = *entry;
    // An asynchronous request can arrive between two parts of its thread's next call, whose cut must then stay.
    const bool is_ended = cut->request_id < arrival.id_ && (cut->hold.is_active() || (cut_key == key && key.is_write));
    const bool is_adjacent =
        key.is_write && (cut->offset == arrival.range_.begin || (cut->write && cut->write->is_append()));
    if (!taken && cut_key == key && is_adjacent) taken = std::move(cut);
    entry = is_ended || !entry->second ? cuts_.erase(entry) : std::next(entry);
  }
  if (!taken) {
    taken = std::make_unique<Cut>();
    taken->offset = arrival.range_.begin;
  }
  co_return taken;
}

void CutCalls::store_cut(const Key& key, std::unique_ptr<Cut> cut, Arrival& arrival) {
  cut->handle = key.handle;
  cut->request_id = arrival.id_;
  cut->request_range = arrival.range_;
  const bool is_append = cut->write && cut->write->is_append();
  if (arrival.next_ != nullptr && !is_append) return arrival.next_->inherit_cut(std::move(cut));
  // The parts of a call arrive in a row, so another request of the thread has shown that this one was the last.
  if (!is_latest(arrival) && !is_append && !cut->call.will_continue) return;
  std::unique_ptr<Cut>& stored = cuts_[key];
  if (stored && stored->call.will_continue && !cut->call.will_continue) return;
  if (cut->hold.is_active())
    timers_.spawn(erase_cut_after_call(key, cut->request_id, cut->call, arrival.range_.get_length()));
  stored = std::move(cut);
}

// The parts of an asynchronous write that has released the lock may still be in the mount, or in the kernel's queues.
bool CutCalls::is_blocked_by_exclusive_request(const Key& key, const CallContinuation& call) const {
  return key.is_write && !call.has_max_length && !file_system_.is_delaying_requests() &&
         !latest_arrivals_.contains({key.inode, key.thread_id}) &&
         std::any_of(exclusive_requests_.lower_bound({key.inode, 0}),
                     exclusive_requests_.lower_bound({key.inode + 1, 0}),
                     [&](const auto& entry) { return entry.second != key.thread_id; });
}

Task<bool> CutCalls::is_wait_futile(Key key, CallContinuation call) {
  const auto entry = cuts_.find(key);
  // An inspection that blocks must not prolong the other holds.
  if (entry == cuts_.end() || call.get_wait_site == nullptr || call.will_continue ||
      inspection_workers_.get_used_units() > 0 || entry->second->hold.get_contended_duration() <= Duration::zero() ||
      call.get_thread_status(call.thread_id).state != ThreadStatus::State::kUninterruptible) {
    co_return false;
  }
  // The next part of a splice first drops the page of the cut block, and so waits for a read of it.
  const bool blocks_own_page =
      key.is_write && std::any_of(page_reads_.lower_bound(key.inode), page_reads_.upper_bound(key.inode),
                                  [&](const auto& read) { return read.second.overlaps(entry->second->hold.range); });
  const WaitSite site =
      co_await run_on_worker(inspection_workers_, [call] { return call.get_wait_site(call.thread_id); });
  co_return site == WaitSite::kPageFault || (site == WaitSite::kSplice && blocks_own_page);
}

Task<> CutCalls::erase_cut_after_call(Key key, uint64_t request_id, CallContinuation call, uint64_t length) {
  CallEndDetector detector(call, length);
  bool is_futile = false;
  do {
    co_await detector.wait_for_check();
    is_futile = co_await is_wait_futile(key, call);
    if (const auto entry = cuts_.find(key); entry == cuts_.end() || entry->second->request_id != request_id) co_return;
  } while (
      !is_blocked_by_exclusive_request(key, call) &&
      !detector.check_call_ended(
          file_system_.is_delaying_requests() || pending_requests_.contains({key.inode, key.thread_id}), is_futile));
  const std::unique_ptr<Cut> cut = std::move(cuts_.extract(key).mapped());
  if (key.is_write && cut->write->is_append() && detector.has_timed_out())
    stalled_appends_[key] = {cut->request_range.end, cut->offset};
}

Task<Status> CutCalls::close(FileHandle handle) {
  std::erase_if(cuts_, [handle](const auto& entry) { return entry.first.handle == handle; });
  std::erase_if(stalled_appends_, [handle](const auto& entry) { return entry.first.handle == handle; });
  std::erase_if(failed_parts_, [handle](const auto& entry) { return entry.second.handle == handle; });
  return file_system_.close(handle);
}

void CutCalls::end_call(InodeId inode, uint64_t thread_id) {
  cuts_.erase(cuts_.lower_bound({inode, thread_id}), cuts_.lower_bound({inode, thread_id + 1}));
}

void CutCalls::end_aborted_writes(InodeId inode) {
  for (auto entry = cuts_.lower_bound({inode}); entry != cuts_.end() && entry->first.inode == inode;) {
    entry = entry->first.is_write && entry->second->call.will_continue ? cuts_.erase(entry) : std::next(entry);
  }
}

Task<> CutCalls::complete_all_writes() {
  cuts_.clear();
  co_return;
}

void CutCalls::end_other_appends(InodeId inode, uint64_t thread_id) {
  for (auto entry = cuts_.lower_bound({inode}); entry != cuts_.end() && entry->first.inode == inode;) {
    const auto& [key, cut] = *entry;
    entry =
        key.thread_id != thread_id && key.is_write && cut->write->is_append() ? cuts_.erase(entry) : std::next(entry);
  }
}

void CutCalls::record_inode_lock(InodeId inode) {
  std::erase_if(cuts_, [&](const auto& entry) {
    const auto& [key, cut] = entry;
    return key.inode == inode && key.is_write && cut->write->is_append() &&
           !latest_arrivals_.contains({inode, key.thread_id});
  });
}

}  // namespace dcfs::fuse
