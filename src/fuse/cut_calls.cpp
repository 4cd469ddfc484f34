#include "fuse/cut_calls.h"

#include <algorithm>
#include <utility>

#include "client/file_write.h"
#include "fuse/call_end_detector.h"

namespace dcfs::fuse {

struct CutCalls::Cut {
  ~Cut();

  // Returns the first `length` bytes of `data`, or all of it, and moves the cut behind them.
  BufferChain take_read_data(uint64_t length);
  // Buffers `data` and then `part`, except for the bytes in the last block if `call` may continue. Returns the offset
  // of `part`. Unless it is an append, `part` must not extend beyond a held block.
  Task<Result<uint64_t>> write_part(Buffer part, FileWriteOptions options, bool ends_request);
  Task<Status> finish_request(FileWriteOptions options);

  uint64_t offset = 0;    // Where the next request starts.
  Buffer data;            // Of a write: its unbuffered bytes before `offset`. Of a read: the bytes from `offset`.
  CallContinuation call;  // These three are of the last request.
  uint64_t request_id = 0;
  uint64_t request_length = 0;
  bool has_unannounced_size = false;
  client::RangeHold hold;
  std::unique_ptr<client::FileWrite> write;
};

// No further request comes. Unless its thread was killed, a write has returned a length that includes `data`.
CutCalls::Cut::~Cut() {
  if (!write) return;
  if (has_unannounced_size) write->start_announcement();
  if (data.empty() && !hold.is_active()) return;
  if (!call.will_continue && hold.is_active()) {
    write->insert(offset - data.size(), data);
  } else if (call.get_thread_status(call.thread_id).state != ThreadStatus::State::kExited) {
    write->fail_handle(
        make_error(ErrorCode::kIoError, "a write of thread {} was aborted inside a block", call.thread_id));
  }
  hold.release();  // `write` may be the last owner of the file.
}

BufferChain CutCalls::Cut::take_read_data(uint64_t length) {
  length = std::min<uint64_t>(length, data.size());
  if (length == 0) return {};
  offset += length;
  return {std::exchange(data, data.slice(length, data.size() - length)).slice(0, length)};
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
    write->keep_hold(offset, /*has_pending_data=*/call.will_continue || !data.empty());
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

CutCalls::CutCalls(FileSystem& file_system) : file_system_(file_system) {}

CutCalls::~CutCalls() = default;

Task<Result<BufferChain>> CutCalls::read(FileHandle handle, uint64_t offset, uint64_t length, CallContinuation call) {
  DCFS_CO_ASSIGN_OR_RETURN(const InodeId inode, file_system_.get_inode(handle));
  const Key key{inode, call.thread_id, handle, /*is_write=*/false};
  std::unique_ptr<Cut> cut = take_cut(key, offset);
  const bool is_continued = cut->call.will_continue || cut->hold.is_valid();
  BufferChain data = cut->take_read_data(is_continued ? length : 0);
  const uint64_t end = offset + length;
  const bool is_cut = call.may_continue && end % kBlockSize != 0;
  if (cut->offset < end) {
    // The file ended inside the cut block. Reading on would mix two versions of it.
    if (is_continued && cut->offset % kBlockSize != 0) co_return data;
    cut->hold.release();
    const uint64_t rest_length = end - cut->offset;
    const uint64_t padded_length = is_cut ? align_up(end, kBlockSize) - cut->offset : rest_length;
    const FileReadOptions options{.thread_id = call.thread_id,
                                  .has_max_length = call.has_max_length,
                                  .last_block_hold = is_cut && !call.will_continue ? &cut->hold : nullptr};
    DCFS_CO_ASSIGN_OR_RETURN(BufferChain rest, co_await file_system_.read(handle, cut->offset, padded_length, options));
    rest.insert(rest.begin(), data.begin(), data.end());
    const uint64_t size = get_total_size(rest);
    if (!is_cut || size < length) co_return rest;
    cut->offset = end;
    // A copy, because a slice would keep the whole fetch in memory.
    cut->data = Buffer::copy_from(flatten_chain(slice_chain(rest, length, size - length)).get_span());
    data = slice_chain(rest, 0, length);
  }
  if (call.will_continue) cut->hold.release();
  cut->call = call;
  if (is_cut && length > 0 && (call.will_continue || cut->hold.is_active())) store_cut(key, std::move(cut), length);
  co_return data;
}

Task<Result<uint64_t>> CutCalls::write(FileHandle handle, uint64_t offset, Buffer data, CallContinuation call,
                                       FileWriteOptions options) {
  DCFS_CO_ASSIGN_OR_RETURN(const InodeId inode, file_system_.get_inode(handle));
  const TimePoint start_time = get_time();
  const uint64_t length = data.size();
  const Key key{inode, call.thread_id, handle, /*is_write=*/true};
  const Result<uint64_t> result = co_await write_request(key, offset, std::move(data), call, options);
  file_system_.record_write(start_time, length, result.get_status());
  co_return result;
}

Task<Result<uint64_t>> CutCalls::write_request(Key key, uint64_t offset, Buffer data, CallContinuation call,
                                               FileWriteOptions options) {
  std::unique_ptr<Cut> cut = take_cut(key, offset);
  const bool is_continued = cut->write != nullptr;
  if (!is_continued) {
    DCFS_CO_ASSIGN_OR_RETURN(cut->write, file_system_.start_write(key.handle, cut->hold));
  }
  const Status reservation_status = co_await cut->write->reserve(data.size());
  if (!reservation_status.is_ok()) {
    if (!is_continued || reservation_status.get_code() != ErrorCode::kNoSpace) co_return reservation_status;
    // The call returns the length of its earlier requests, and their bytes do have space.
    call.may_continue = call.will_continue = false;
    data = {};
  }

  const uint64_t length = data.size();
  const uint64_t block_rest = is_continued ? align_up(cut->offset, kBlockSize) - cut->offset : 0;
  if (cut->write->is_append()) {
    call.may_continue &=
        call.will_continue || !should_end_append(length, cut->request_length, cut->hold.get_contended_duration());
  } else if (cut->hold.is_active() && length < block_rest) {
    call.will_continue = false;  // The block stays held, because it may have bytes of a call that has returned.
  }
  cut->call = call;
  // The cut block is completed first, so that it is not held while the rest waits for a lease.
  const uint64_t head_length = block_rest > 0 ? std::min(block_rest, length) : length;
  DCFS_CO_ASSIGN_OR_RETURN(offset,
                           co_await cut->write_part(data.slice(0, head_length), options, head_length == length));
  if (head_length < length) {
    DCFS_CO_RETURN_IF_ERROR(
        co_await cut->write_part(data.slice(head_length, length - head_length), options, /*ends_request=*/true));
  }
  data = {};  // The payload must not stay in memory after its commit.
  if (const Status status = co_await cut->finish_request(options); !status.is_ok()) {
    // The call's result excludes this request, so dropping its bytes loses nothing.
    if (call.will_continue && cut->data.size() <= length && !cut->hold.is_active()) cut->data = {};
    co_return status;
  }
  DCFS_CO_RETURN_IF_ERROR(reservation_status);
  if (call.will_continue || cut->hold.is_active()) store_cut(key, std::move(cut), length);
  co_return offset;
}

std::unique_ptr<CutCalls::Cut> CutCalls::take_cut(const Key& key, uint64_t offset) {
  std::unique_ptr<Cut> taken;
  for (auto entry = cuts_.lower_bound({key.inode, key.thread_id}),
            end = cuts_.lower_bound({key.inode, key.thread_id + 1});
       entry != end;) {
    auto& [cut_key, cut] = *entry;
    // An asynchronous request can arrive between two parts of its thread's next call, whose cut must then stay.
    const bool is_ended = cut->hold.is_active() || (cut_key == key && key.is_write);
    if (cut_key == key && (cut->offset == offset || (cut->write && cut->write->is_append()))) taken = std::move(cut);
    entry = is_ended || !entry->second ? cuts_.erase(entry) : std::next(entry);
  }
  if (!taken) {
    taken = std::make_unique<Cut>();
    taken->offset = offset;
  }
  return taken;
}

void CutCalls::store_cut(const Key& key, std::unique_ptr<Cut> cut, uint64_t length) {
  std::unique_ptr<Cut>& stored = cuts_[key];
  if (stored && stored->call.will_continue && !cut->call.will_continue) return;
  cut->request_id = ++last_request_id_;
  cut->request_length = length;
  if (cut->hold.is_active()) timers_.spawn(erase_cut_after_call(key, cut->request_id, cut->call, length));
  stored = std::move(cut);
}

Task<> CutCalls::erase_cut_after_call(Key key, uint64_t request_id, CallContinuation call, uint64_t length) {
  CallEndDetector detector(call, length);
  do {
    co_await detector.wait_for_check();
    if (const auto entry = cuts_.find(key); entry == cuts_.end() || entry->second->request_id != request_id) co_return;
  } while (!detector.check_call_ended(file_system_.is_delaying_requests() ||
                                      pending_requests_.contains({key.inode, key.thread_id})));
  cuts_.erase(key);
}

Task<Status> CutCalls::close(FileHandle handle) {
  std::erase_if(cuts_, [handle](const auto& entry) { return entry.first.handle == handle; });
  return file_system_.close(handle);
}

void CutCalls::end_call(InodeId inode, uint64_t thread_id) {
  cuts_.erase(cuts_.lower_bound({inode, thread_id}), cuts_.lower_bound({inode, thread_id + 1}));
}

void CutCalls::end_other_appends(InodeId inode, uint64_t thread_id) {
  for (auto entry = cuts_.lower_bound({inode}); entry != cuts_.end() && entry->first.inode == inode;) {
    const auto& [key, cut] = *entry;
    entry =
        key.thread_id != thread_id && key.is_write && cut->write->is_append() ? cuts_.erase(entry) : std::next(entry);
  }
}

}  // namespace dcfs::fuse
