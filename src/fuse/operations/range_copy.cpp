#include "fuse/operations/range_copy.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

namespace dcfs::fuse {
namespace {

constexpr uint64_t kPartSize = kMiB;

Task<Result<Buffer>> read_part(FileSystem& file_system, RangeCopy copy, uint64_t offset) {
  DCFS_CO_ASSIGN_OR_RETURN(BufferChain chain, co_await file_system.read(copy.source, copy.source_offset + offset,
                                                                        std::min(kPartSize, copy.length - offset)));
  // The slices would keep their whole fetches in memory, outside the limit for writes.
  Buffer data = Buffer::allocate(get_total_size(chain));
  copy_chain(std::exchange(chain, {}), data.get_span());
  co_return data;
}

// Any other error of a write can report the loss of earlier parts.
bool is_write_refused(const Status& error) {
  return error.get_code() == ErrorCode::kNoSpace || error.get_code() == ErrorCode::kQuotaExceeded ||
         error.get_code() == ErrorCode::kPermissionDenied || error.get_code() == ErrorCode::kFileTooLarge;
}

}  // namespace

// Each part must be whole blocks of both files. A copy of a few parts would lose more by its commit than it gains.
bool should_copy_in_client(const RangeCopy& copy, uint64_t target_size) {
  const uint64_t page_size = getpagesize();
  return copy.source_offset % kBlockSize == 0 && copy.target_offset % page_size == 0 &&
         (copy.length % page_size == 0 || copy.target_offset + copy.length >= target_size) &&
         copy.length >= 4 * kPartSize;
}

Task<Result<uint64_t>> copy_in_client(FileSystem& file_system, RangeCopy copy, FileWriteOptions options,
                                      std::function<bool()> is_interrupted) {
  uint64_t copied_length = 0;
  do {
    Result<Buffer> data = co_await read_part(file_system, copy, copied_length);
    if (!data.is_ok() && copied_length == 0) co_return data.get_status();
    if (!data.is_ok()) break;
    const uint64_t length = data->size();
    const auto written = co_await file_system.write(copy.target, copy.target_offset + copied_length, *std::move(data),
                                                    options, copy.caller);
    if (!written.is_ok() && (copied_length == 0 || !is_write_refused(written.get_status())))
      co_return written.get_status();
    if (!written.is_ok()) break;
    copied_length += length;
    if (length < kPartSize) break;
    co_await yield_if_due();
  } while (copied_length < copy.length && !is_interrupted());
  // The request does not tell whether the mount is synchronous.
  DCFS_CO_RETURN_IF_ERROR(co_await file_system.flush(copy.target));
  co_return copied_length;
}

}  // namespace dcfs::fuse
