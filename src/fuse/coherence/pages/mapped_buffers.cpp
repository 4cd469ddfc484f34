#include "fuse/coherence/pages/mapped_buffers.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

#include "common/files.h"
#include "common/scope_exit.h"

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

MappedBuffers::Read::Read(MappedBuffers& buffers, uint64_t thread_id) : buffers_(buffers), thread_id_(thread_id) {
  buffers.latest_reads_[thread_id] = this;
}

MappedBuffers::Read::~Read() {
  if (is_latest()) buffers_.latest_reads_.erase(thread_id_);
}

bool MappedBuffers::Read::is_latest() const {
  const auto latest = buffers_.latest_reads_.find(thread_id_);
  return latest != buffers_.latest_reads_.end() && latest->second == this;
}

Task<> MappedBuffers::Read::store(Transfer transfer, BufferChain data, Semaphore& workers) {
  // An asynchronous request may have been taken for this one before it arrived. The call must not return during that.
  while (buffers_.storing_thread_ids_.contains(thread_id_)) co_await buffers_.store_ended_.wait();
  if (get_total_size(data) == 0 || !is_latest()) co_return;
  const Result<TransferCall> call = co_await wait_for_call(transfer, /*expects_sleep=*/true, workers);
  if (!call.is_ok() || call->is_write) co_return;
  const Semaphore::Permit permit = co_await workers.acquire();
  if (!is_latest()) co_return;
  buffers_.storing_thread_ids_.insert(thread_id_);
  const client::ScopeExit end_store([this] {
    buffers_.storing_thread_ids_.erase(thread_id_);
    buffers_.store_ended_.notify_all();
  });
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
