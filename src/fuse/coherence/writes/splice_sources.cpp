#include "fuse/coherence/writes/splice_sources.h"

#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <bit>
#include <climits>

#include "common/inode_number.h"
#include "fuse/procfs/caller_inspector.h"
#include "fuse/procfs/foreign_descriptors.h"

namespace dcfs::fuse {
namespace {

// The position of a call at the end of one of its requests.
struct SplicePosition {
  bool operator==(const SplicePosition& other) const {
    return source.number == other.source.number && source_offset == other.source_offset &&
           remaining_length == other.remaining_length;
  }

  ProcessDescriptor source;
  std::optional<InodeId> source_inode;  // If it is on this mount.
  uint64_t source_offset = 0;
  uint64_t remaining_length = 0;  // The source can end earlier.
  bool ends_at_source_size = false;
  uint64_t source_size = 0;  // The kernel's cached one.
};

// The kernel updates the offset at `address`, or else the file position, only when the call returns.
std::optional<uint64_t> read_start_offset(uint64_t thread_id, int descriptor, uint64_t address,
                                          std::optional<InodeId> inode) {
  TransferCall call{.descriptor = descriptor, .offset = std::nullopt};
  uint64_t offset = 0;
  if (address != 0) {
    if (!read_thread_memory(thread_id, {{std::bit_cast<void*>(address), sizeof(offset)}}, &offset)) return std::nullopt;
    call.offset = offset;
  }
  return get_call_offset(thread_id, call, inode);
}

std::optional<SplicePosition> find_position(const Transfer& transfer, std::optional<Range> declined_copy,
                                            dev_t device) {
  const uint64_t thread_id = transfer.thread_id;
  const Result<SystemCall> call = get_system_call(thread_id);
  if (!call.is_ok() || !call->is_splice() || call->is_32_bit || call->number == SYS_splice) return std::nullopt;
  // In the order of copy_file_range(2).
  const auto& values = call->arguments;
  const bool is_sendfile = call->number == SYS_sendfile;
  const auto [source, source_address, target, target_address, length, flags] =
      is_sendfile ? std::array<uint64_t, 6>{values[1], values[2], values[0], 0, values[3]} : values;
  const ProcessDescriptor descriptor{get_process_id(thread_id), static_cast<int>(source)};
  const auto file =
      CallerInspector::get_current().get_target_attributes(thread_id, fmt::format("fd/{}", descriptor.number));
  if (!file.is_ok() || !S_ISREG(file->stx_mode)) return std::nullopt;
  const bool is_on_mount = makedev(file->stx_dev_major, file->stx_dev_minor) == device;
  const std::optional<InodeId> inode =
      is_on_mount ? get_inode_id({static_cast<uint32_t>(thread_id), descriptor.number}) : std::nullopt;
  if (is_on_mount && !inode) return std::nullopt;
  const auto source_start = read_start_offset(thread_id, descriptor.number, source_address, inode);
  const auto target_start = read_start_offset(thread_id, static_cast<int>(target), target_address, transfer.inode);
  if (!source_start || !target_start || *target_start > transfer.offset) return std::nullopt;
  // A copy from another mount has sent no request.
  if (is_sendfile || !is_on_mount) {
    declined_copy = Range{*target_start, *target_start + std::min<uint64_t>(length, INT_MAX)};
  }
  if (!declined_copy || declined_copy->begin != target_start) return std::nullopt;
  const uint64_t max_length = declined_copy->get_length();
  // The kernel shortens a call to MAX_RW_COUNT and to the file size limit.
  const uint64_t end = std::min(*target_start + std::min<uint64_t>(max_length, align_down(INT_MAX, getpagesize())),
                                get_write_limit(transfer));
  if (end < transfer.get_end()) return std::nullopt;
  // The rest of the block can be source bytes that the kernel has yet to read, also through another mount.
  if (file->stx_ino == to_inode_number(transfer.inode) &&
      Range{*target_start, end}.overlaps({*source_start, *source_start + (end - *target_start)})) {
    return std::nullopt;
  }
  return SplicePosition{.source = descriptor,
                        .source_inode = inode,
                        .source_offset = *source_start + (transfer.get_end() - *target_start),
                        .remaining_length = end - transfer.get_end(),
                        .ends_at_source_size = !is_sendfile,
                        .source_size = file->stx_size};
}

// `range` is aligned, because the descriptor can have O_DIRECT. The result is empty on failure.
Task<Buffer> read_source(FileSystem& file_system, MountState& state, SplicePosition position, Range range) {
  if (const std::optional<InodeId> inode = position.source_inode) {
    std::vector<FileHandle> handles;
    for (auto entry = state.openers->lower_bound({*inode, 0}); entry != state.openers->lower_bound({*inode + 1, 0});
         ++entry) {
      handles.push_back(entry->first.second);
    }
    for (const FileHandle handle : handles) {
      const Result<BufferChain> data = co_await file_system.read(handle, range.begin, range.get_length());
      if (data.is_ok()) co_return flatten_chain(*data);
      if (file_system.check_readable(handle).is_ok()) break;
    }
    co_return Buffer();
  }
  const auto data = std::make_shared<Buffer>(Buffer::allocate(range.get_length()));
  co_await state.notifier.run_function([data, source = position.source, range] {
    const ssize_t size =
        ::pread(duplicate_descriptor(source).get(), data->data(), data->size(), static_cast<off_t>(range.begin));
    *data = data->slice(0, std::max<ssize_t>(size, 0));
  });
  co_return *data;
}

}  // namespace

Task<std::optional<SplicedBytes>> read_next_spliced_bytes(FileSystem& file_system, MountState& state, Transfer transfer,
                                                          Buffer payload, std::optional<Range> declined_copy,
                                                          Semaphore& workers) {
  const std::optional<SplicePosition> position = co_await run_on_worker(
      workers, [=, device = state.device] { return find_position(transfer, declined_copy, device); });
  if (!position) co_return std::nullopt;
  const uint64_t offset = position->source_offset;
  if (position->remaining_length == 0) co_return SplicedBytes();
  // A part that does not fill the kernel's pipe has reached an earlier end of the source.
  const bool fills_pipe = offset % getpagesize() == 0 || transfer.length % getpagesize() == 0;
  // A read of a file in /proc or /sys, whose size is at most a page, changes what its descriptor returns next.
  if (!position->ends_at_source_size && (!fills_pipe || (!position->source_inode && position->source_size <= offset)))
    co_return std::nullopt;
  const uint64_t compared_length = std::min<uint64_t>(payload.size(), kBlockSize);
  const uint64_t length =
      std::min(position->remaining_length, align_up(transfer.get_end(), kBlockSize) - transfer.get_end());
  const Range range = Range{offset - compared_length, offset + length}.expand_to_blocks();
  const Buffer data = co_await read_source(file_system, state, *position, range);
  const uint64_t index = offset - range.begin;
  // Another thread can have moved a file position.
  if (data.size() < index ||
      !payload.get_string_view().ends_with(data.get_string_view().substr(index - compared_length, compared_length))) {
    co_return std::nullopt;
  }
  if (data.size() == index ? !position->ends_at_source_size : !fills_pipe) co_return std::nullopt;
  // A call that continues after a signal starts at the end of `transfer`, and so has no position.
  const auto inspect_call = [=, device = state.device] {
    using enum SplicedBytes::CallState;
    const auto is_blocked = [&] {
      return get_thread_status(transfer.thread_id).state == ThreadStatus::State::kUninterruptible;
    };
    const bool waits_for_lock = is_blocked() && !is_waiting_for_page(transfer.thread_id) && is_blocked();
    const bool is_signalled = has_pending_signal(transfer.thread_id);
    if (find_position(transfer, declined_copy, device) != position) return kUnknown;
    if (waits_for_lock) return kWaitingForLock;
    // The kernel has cut a copy from another mount at a size that no request has shown.
    const bool has_unknown_length = position->ends_at_source_size && !position->source_inode;
    return is_signalled || has_unknown_length ? kMayHaveEnded : kWaitingForData;
  };
  co_return SplicedBytes{Buffer::copy_from(data.get_string_view().substr(index, length)), inspect_call};
}

}  // namespace dcfs::fuse
