#include "fuse/coherence/raised_sizes.h"

#include <unistd.h>

#include "common/timeouts.h"
#include "fuse/transport/notifications.h"

namespace dcfs::fuse {
namespace {

constexpr Duration kPollInterval = 1ms;

}  // namespace

// The mount reads a request before it checks the header, and this writes the header before it lists the requests.
void raise_sizes_of_read_only_files(int device, const SupervisorMemory& records, const RestartMemory& memory,
                                    const std::function<bool()>& is_cancelled) {
  RestartMemory::Header& header = memory.get_header();
  if (pid_t idle = 0; is_cancelled() || !header.raising_process_id.compare_exchange_strong(idle, ::getpid())) return;
  ++header.raise_count;
  const std::set<uint64_t> requested_nodes = memory.list_requested_nodes();
  for (const SupervisorMemory::Record& record : records.get_records()) {
    if (record.kind != SupervisorMemory::RecordKind::kReadOnlyFile) continue;
    const InodeId inode = record.node_id;
    if (is_cancelled()) break;
    if (!requested_nodes.contains(inode)) raise_cached_size(device, inode, kMaxFileSize);
  }
  header.raising_process_id = 0;
}

void RaisedSizes::start() {
  is_started_ = true;
  tasks_.spawn(record_raises_periodically());
}

std::shared_ptr<void> RaisedSizes::register_handle(InodeId inode, bool is_writable) {
  if (!is_started_) return nullptr;
  add_handles(inode, is_writable, 1);
  return {nullptr, [this, inode, is_writable](void*) { add_handles(inode, is_writable, -1); }};
}

void RaisedSizes::add_handles(InodeId inode, bool is_writable, int64_t count) {
  HandleCounts& counts = files_[inode];
  const bool was_read_only = counts.is_read_only();
  (is_writable ? counts.writer_count : counts.reader_count) += count;
  if (counts.is_read_only() != was_read_only) pages_.set_read_only(inode, !was_read_only);
  if (counts.reader_count + counts.writer_count == 0) files_.erase(inode);
  // The request that has led here was checked before the raise, and need not have named this inode.
  if (was_read_only && recorded_raise_count_ != header_.raise_count) sizes_.record_unknown_size(inode);
}

bool RaisedSizes::try_record_raises() {
  const uint64_t raise_count = header_.raise_count;
  if (pid_t process_id = header_.raising_process_id; process_id != 0) {
    if (get_thread_status(process_id).state != ThreadStatus::State::kExited) return false;
    header_.raising_process_id.compare_exchange_strong(process_id, 0);
  }
  if (raise_count != header_.raise_count) return false;
  if (std::exchange(recorded_raise_count_, raise_count) == raise_count) return true;
  for (const auto& [inode, counts] : files_) {
    if (counts.is_read_only()) sizes_.record_unknown_size(inode);
  }
  return true;
}

Task<Status> RaisedSizes::run_after_check(Task<Status> operation) {
  return try_record_raises() ? std::move(operation) : run_after_raises(std::move(operation));
}

Task<Status> RaisedSizes::run_after_raises(Task<Status> operation) {
  while (!try_record_raises()) co_await sleep_for(kPollInterval);
  co_return co_await operation;
}

Task<> RaisedSizes::record_raises_periodically() {
  while (true) {
    co_await sleep_for(timeouts::kMountStallTimeout);
    try_record_raises();
  }
}

}  // namespace dcfs::fuse
