#pragma once

#include "fuse/coherence/calls/split_io_tracker.h"

namespace dcfs {

struct WriteReply {
  Result<uint64_t> offset;
  uint64_t length = 0;  // The count that the kernel gets. With an error in `offset`, it is a short count or 0.
};

// Sends the first `length` bytes of `buffer` as one request of `call`, like a mount. The call's later requests write
// the rest of `buffer`.
inline Task<WriteReply> send_write_request(fuse::SplitIoTracker& calls, InodeId inode, FileHandle handle,
                                           uint64_t offset, Buffer buffer, uint64_t length,
                                           fuse::CallContinuation call) {
  fuse::SplitIoTracker::InFlightRequest in_flight_request(calls, inode, call.thread_id, {offset, offset + length},
                                                          /*is_write=*/true);
  in_flight_request.set_next_bytes_reader([&](uint64_t max_length) -> Task<Result<Buffer>> {
    co_return buffer.slice(length, std::min(max_length, buffer.size() - length));
  });
  Result<uint64_t> result = co_await calls.write(handle, offset, buffer.slice(0, length), call, {}, &in_flight_request);
  const uint64_t written_length = result.is_ok() ? length : in_flight_request.get_written_length();
  co_return WriteReply{std::move(result), written_length};
}

}  // namespace dcfs
