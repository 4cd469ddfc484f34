#include "fuse/coherence/writes/submitted_writes.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>

#include "fuse/procfs/caller_inspector.h"

namespace dcfs::fuse {
namespace {

constexpr uint64_t kMaxSubmissionCount = 65536;
constexpr uint64_t kMaxComparedLength = 4 * kKiB;

// Returns `count` values from the thread's memory, or none.
template <typename T>
std::vector<T> read_array(uint64_t thread_id, uint64_t address, uint64_t count) {
  std::vector<T> values(std::min(count, kMaxSubmissionCount));
  const iovec remote{std::bit_cast<void*>(address), values.size() * sizeof(T)};
  if (!read_thread_memory(thread_id, {remote}, values.data())) values.clear();
  return values;
}

std::vector<uint64_t> list_control_block_addresses(uint64_t thread_id, const SystemCall& submit) {
  if (!submit.has_32_bit_pointers) return read_array<uint64_t>(thread_id, submit.arguments[2], submit.arguments[1]);
  const std::vector<uint32_t> addresses = read_array<uint32_t>(thread_id, submit.arguments[2], submit.arguments[1]);
  return {addresses.begin(), addresses.end()};
}

std::vector<TransferCall> list_aio_writes(uint64_t thread_id, const SystemCall& submit) {
  std::vector<TransferCall> writes;
  for (const uint64_t address : list_control_block_addresses(thread_id, submit)) {
    for (const iocb& block : read_array<iocb>(thread_id, address, 1)) {
      if (block.aio_lio_opcode != IOCB_CMD_PWRITE && block.aio_lio_opcode != IOCB_CMD_PWRITEV) continue;
      writes.push_back({.is_write = true,
                        .is_vectored = block.aio_lio_opcode == IOCB_CMD_PWRITEV,
                        .descriptor = static_cast<int>(block.aio_fildes),
                        .address = block.aio_buf,
                        .count = block.aio_nbytes,
                        .offset = block.aio_offset,
                        .has_append_flag = (block.aio_rw_flags & RWF_APPEND) != 0,
                        .has_no_append_flag = (block.aio_rw_flags & kNoAppendFlag) != 0});
    }
  }
  return writes;
}

// The descriptor of a registered file is -1.
std::vector<TransferCall> list_io_uring_writes(uint64_t thread_id) {
  std::vector<TransferCall> writes;
  const auto maps = CallerInspector::get_current().open_file(thread_id, "maps");
  // The lines start like "7f00-7f80 rw-s 10000000", where the last number is the offset in the file.
  for (std::string line; std::getline(*maps, line);) {
    if (!line.ends_with("anon_inode:[io_uring]")) continue;
    char* position = line.data();
    const uint64_t begin = std::strtoull(position, &position, 16);
    const uint64_t end = std::strtoull(position + 1, &position, 16);
    if (std::strtoull(position + std::size("rw-s"), nullptr, 16) != IORING_OFF_SQES) continue;
    using Entry = std::array<char, sizeof(io_uring_sqe)>;  // That struct ends with a flexible array.
    for (const Entry& bytes : read_array<Entry>(thread_id, begin, (end - begin) / sizeof(Entry))) {
      const auto& entry = *reinterpret_cast<const io_uring_sqe*>(bytes.data());
      const bool is_vectored = entry.opcode == IORING_OP_WRITEV;
      if (!is_vectored && entry.opcode != IORING_OP_WRITE && entry.opcode != IORING_OP_WRITE_FIXED) continue;
      writes.push_back({.is_write = true,
                        .is_vectored = is_vectored,
                        .descriptor = entry.flags & IOSQE_FIXED_FILE ? -1 : entry.fd,
                        .address = entry.addr,
                        .count = entry.len,
                        .offset = entry.off == UINT64_MAX ? std::nullopt : std::optional<uint64_t>(entry.off),
                        .has_append_flag = (entry.rw_flags & RWF_APPEND) != 0,
                        .has_no_append_flag = (entry.rw_flags & kNoAppendFlag) != 0});
    }
  }
  return writes;
}

std::vector<TransferCall> list_writes(uint64_t thread_id, const SystemCall& call) {
  std::vector<TransferCall> writes;
  if (call.is_in_io_uring_worker || call.number == SYS_io_uring_enter) {
    writes = list_io_uring_writes(thread_id);
  } else if (call.number == SYS_io_submit) {
    writes = list_aio_writes(thread_id, call);
  }
  for (TransferCall& write : writes) write.has_32_bit_vectors = call.has_32_bit_pointers;
  return writes;
}

// sendfile(2), splice(2) and copy_file_range(2) never append.
bool is_splice_to_file(const Transfer& transfer, const SystemCall& call) {
  if (!call.is_splice()) return false;
  const TransferCall output{.descriptor = static_cast<int>(call.arguments[call.number == SYS_sendfile ? 0 : 2]),
                            .offset = 0};
  return get_call_offset(transfer.thread_id, output, transfer.inode).has_value();
}

// Returns the length of `call` from the start of `transfer` if that may be a part of it, and otherwise 0.
uint64_t match_write(const Transfer& transfer, const Buffer& payload, const TransferCall& call) {
  const auto get_offset = [&] {
    return call.descriptor < 0 ? call.offset : get_call_offset(transfer.thread_id, call, transfer.inode);
  };
  uint64_t skipped_length = 0;
  if (!call.has_append_flag) {
    const uint64_t offset = call.offset ? *call.offset : get_offset().value_or(transfer.offset);
    if (offset > transfer.offset) return 0;
    skipped_length = transfer.offset - offset;
  }
  const std::vector<iovec> segments = get_call_segments(transfer.thread_id, call).value_or(std::vector<iovec>());
  const uint64_t length = get_total_length(segments);
  if (length < skipped_length + transfer.length) return 0;
  std::string bytes(std::min(transfer.length, kMaxComparedLength), '\0');
  const bool has_payload =
      read_thread_memory(transfer.thread_id, slice_segments(segments, skipped_length, bytes.size()), bytes.data()) &&
      payload.get_string_view().starts_with(bytes);
  return has_payload && (call.descriptor < 0 || get_offset()) ? length - skipped_length : 0;
}

}  // namespace

SubmittedWrites find_submitted_writes(const Transfer& transfer, const Buffer& payload) {
  const Result<SystemCall> system_call = get_system_call(transfer.thread_id);
  if (!system_call.is_ok()) return {.is_submission_gone = system_call.get_code() == ErrorCode::kUnavailable};
  if (system_call->is_32_bit_write_without_flags()) return {};
  if (is_splice_to_file(transfer, *system_call)) return {.has_positional_write = true};
  SubmittedWrites found;
  for (TransferCall& call : list_writes(transfer.thread_id, *system_call)) {
    call.has_append_flag |= (transfer.flags & O_APPEND) != 0 && !call.has_no_append_flag;
    const uint64_t length = match_write(transfer, payload, call);
    if (call.has_append_flag) {
      found.max_append_length = std::max(found.max_append_length, length);
    } else if (length > 0) {
      return {.has_positional_write = true};
    }
  }
  found.is_submission_gone = found.max_append_length == 0;
  return found;
}

std::optional<bool> may_have_unsent_vectors(const Transfer& transfer, const Buffer& payload) {
  const Result<SystemCall> system_call = get_system_call(transfer.thread_id);
  if (!system_call.is_ok())
    return system_call.get_code() == ErrorCode::kUnavailable ? std::nullopt : std::optional(false);
  bool has_longer_write = false;
  bool has_ended_write = false;
  for (const TransferCall& call : list_writes(transfer.thread_id, *system_call)) {
    if (call.has_append_flag) continue;
    const uint64_t length = match_write(transfer, payload, call);
    has_longer_write |= call.is_vectored && length > transfer.length;
    has_ended_write |= length == transfer.length;
  }
  // Either can be the entry of an earlier call. Only the submission of a worker can have been reused already.
  return has_longer_write || (system_call->is_in_io_uring_worker && !has_ended_write);
}

}  // namespace dcfs::fuse
