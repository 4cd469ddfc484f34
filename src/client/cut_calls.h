#pragma once

#include "client/file_reader.h"

// Makes the blocks of a system call atomic when the kernel cuts it into requests, and each request is known to be its
// last or not. The cut moves to a block boundary, and the difference waits in the handle for the thread's next request.
// It needs no lease and has no timeout: until the call returns, its write may stay invisible and its read may be old.
// Appends, and requests that only may continue, depend on BlockHolds instead.
namespace dcfs::client {

Task<Result<BufferChain>> read_call_part(FileReader& reader, Handle& handle, uint64_t offset, uint64_t length,
                                         CallContinuation call);
// Returns the offset that it wrote at.
Task<Result<uint64_t>> write_call_part(Handle& handle, uint64_t offset, Buffer data, CallContinuation call);

}  // namespace dcfs::client
