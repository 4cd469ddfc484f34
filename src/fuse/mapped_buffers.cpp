#include "fuse/mapped_buffers.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

#include "common/files.h"

namespace dcfs::fuse {
namespace {

// Bits of an entry in /proc/TID/pagemap.
constexpr uint64_t kPresentFlag = uint64_t{1} << 63;
constexpr uint64_t kFileOrSharedFlag = uint64_t{1} << 61;

// A pinned page that is no longer present has been invalidated.
bool is_private_memory(uint64_t thread_id, const std::vector<iovec>& segments) {
  const Result<UniqueDescriptor> page_map = open_descriptor(fmt::format("/proc/{}/pagemap", thread_id), O_RDONLY);
  if (!page_map.is_ok()) return false;
  return std::ranges::all_of(segments, [&](const iovec& segment) {
    const auto address = std::bit_cast<uintptr_t>(segment.iov_base);
    const uint64_t first_page = address / getpagesize();
    std::vector<uint64_t> entries((address + segment.iov_len - 1) / getpagesize() - first_page + 1);
    std::ignore = ::pread(page_map->get(), entries.data(), entries.size() * sizeof(uint64_t),
                          static_cast<off_t>(first_page * sizeof(uint64_t)));
    return std::ranges::all_of(
        entries, [](uint64_t entry) { return (entry & (kPresentFlag | kFileOrSharedFlag)) == kPresentFlag; });
  });
}

// These calls pin pages too. Bytes that can be read back are in a dirty page, which an invalidation writes back.
void store_until_readable(pid_t thread_id, const std::vector<iovec>& segments, const Buffer& data) {
  constexpr int kMaxAttemptCount = 64;  // Another thread may keep changing the buffer.
  const Buffer copy = Buffer::allocate(data.size());
  const iovec source{data.data(), data.size()};
  const iovec target{copy.data(), copy.size()};
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (::process_vm_writev(thread_id, &source, 1, segments.data(), segments.size(), 0) < 0) return;
    if (::process_vm_readv(thread_id, &target, 1, segments.data(), segments.size(), 0) < 0) return;
    if (copy.get_string_view() == data.get_string_view()) return;
  }
}

}  // namespace

Task<> store_in_mapped_buffer(Transfer transfer, BufferChain data, Semaphore& workers) {
  if (get_total_size(data) == 0) co_return;
  const Result<TransferCall> call = co_await wait_for_call(transfer, /*expects_sleep=*/true, workers);
  if (!call.is_ok() || call->is_write) co_return;
  const Semaphore::Permit permit = co_await workers.acquire();
  co_await run_blocking([transfer, call = *call, data = std::move(data)] {
    const std::optional<uint64_t> offset = get_call_offset(transfer.thread_id, call, transfer.inode);
    const std::optional<std::vector<iovec>> segments = get_call_segments(transfer.thread_id, call);
    if (!offset || !segments || *offset > transfer.offset) return;
    const std::vector<iovec> buffer = slice_segments(*segments, transfer.offset - *offset, get_total_size(data));
    if (is_private_memory(transfer.thread_id, buffer)) return;
    store_until_readable(static_cast<pid_t>(transfer.thread_id), buffer, flatten_chain(data));
  });
}

}  // namespace dcfs::fuse
