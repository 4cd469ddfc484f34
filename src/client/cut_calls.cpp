#include "client/cut_calls.h"

namespace dcfs::client {
namespace {

CallContinuation make_last_part(CallContinuation call) {
  call.may_continue = call.will_continue = false;
  return call;
}

// Reads up to the end of the block in which `range` ends, and leaves the excess for the thread's next request.
Task<Result<BufferChain>> read_whole_blocks(FileReader& reader, Handle& handle, Range range, CallContinuation call) {
  const uint64_t length = range.get_length();
  const uint64_t padded_length = align_up(range.end, kBlockSize) - range.begin;
  DCFS_CO_ASSIGN_OR_RETURN(BufferChain data,
                           co_await reader.read(handle, range.begin, padded_length, make_last_part(call)));
  const uint64_t size = get_total_size(data);
  if (size < length || padded_length == length) co_return data;
  // A copy, because a slice would keep the whole fetch in memory.
  const Buffer excess = Buffer::copy_from(flatten_chain(slice_chain(data, length, size - length)).get_span());
  handle.cut_reads[call.thread_id] = {range.end, excess, call};
  co_return slice_chain(data, 0, length);
}

// Writes `data` up to the last block boundary in it, and leaves the rest for the thread's next request.
Task<Status> write_whole_blocks(Handle& handle, uint64_t offset, Buffer data, CallContinuation call) {
  const uint64_t end = offset + data.size();
  const uint64_t length = Range{offset, align_down(end, kBlockSize)}.get_length();
  DCFS_CO_RETURN_IF_ERROR(co_await handle.file->write(handle, offset, data.slice(0, length), make_last_part(call)));
  if (length == data.size()) co_return Status();
  const Buffer rest = Buffer::copy_from(data.slice(length, data.size() - length).get_span());
  handle.cut_writes[call.thread_id] = {end, rest, call};
  co_return Status();
}

Task<Status> write_at(Handle& handle, uint64_t offset, Buffer data, CallContinuation call) {
  if (call.will_continue) co_return co_await write_whole_blocks(handle, offset, std::move(data), call);
  co_return (co_await handle.file->write(handle, offset, std::move(data), call)).get_status();
}

// Writes `cut` and the rest of its block as one, and then the rest of `data`.
Task<Status> continue_write(Handle& handle, CutBlock cut, Buffer data, CallContinuation call) {
  const uint64_t head_size = std::min<uint64_t>(data.size(), align_up(cut.offset, kBlockSize) - cut.offset);
  const Buffer block = flatten_chain({cut.data, data.slice(0, head_size)});
  const Status status = co_await write_at(handle, cut.offset - cut.data.size(), block, call);
  // The call returns the length of its earlier requests, which includes `cut`.
  if (!status.is_ok()) handle.write_error = status;
  if (!status.is_ok() || head_size == data.size()) co_return status;
  co_return co_await write_at(handle, cut.offset + head_size, data.slice(head_size, data.size() - head_size), call);
}

}  // namespace

Task<Result<BufferChain>> read_call_part(FileReader& reader, Handle& handle, uint64_t offset, uint64_t length,
                                         CallContinuation call) {
  BufferChain data;
  // A request at another offset can be a page fault of the same call.
  const auto entry = handle.cut_reads.find(call.thread_id);
  if (entry != handle.cut_reads.end() && entry->second.offset == offset) {
    const Buffer excess = handle.cut_reads.extract(entry).mapped().data;
    const uint64_t taken = std::min<uint64_t>(length, excess.size());
    if (taken > 0) data.push_back(excess.slice(0, taken));
    offset += taken;
    length -= taken;
    const bool is_inside_block = offset % kBlockSize != 0;
    if (length == 0 && is_inside_block && call.will_continue) {
      handle.cut_reads[call.thread_id] = {offset, excess.slice(taken, excess.size() - taken), call};
    }
    // An excess that ends inside its block ends the file.
    if (length == 0 || is_inside_block) co_return data;
  }
  auto rest = co_await (call.will_continue ? read_whole_blocks(reader, handle, {offset, offset + length}, call)
                                           : reader.read(handle, offset, length, call));
  if (rest.is_ok()) rest->insert(rest->begin(), data.begin(), data.end());
  co_return rest;
}

Task<Result<uint64_t>> write_call_part(Handle& handle, uint64_t offset, Buffer data, CallContinuation call) {
  const auto entry = handle.cut_writes.extract(call.thread_id);
  if (entry && entry.mapped().offset == offset) {
    DCFS_CO_RETURN_IF_ERROR(co_await continue_write(handle, std::move(entry.mapped()), std::move(data), call));
    co_return offset;
  }
  if (entry) handle.report_aborted_write(entry.mapped().call);
  if (call.will_continue && !handle.flags.is_append) {
    DCFS_CO_RETURN_IF_ERROR(co_await write_whole_blocks(handle, offset, std::move(data), call));
    co_return offset;
  }
  const Result<uint64_t> result = co_await handle.file->write(handle, offset, std::move(data), call);
  if (!result.is_ok()) handle.file->get_holds().end(call.thread_id);
  co_return result;
}

}  // namespace dcfs::client
