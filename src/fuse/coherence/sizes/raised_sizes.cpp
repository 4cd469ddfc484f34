#include "fuse/coherence/sizes/raised_sizes.h"

#include <unistd.h>

#include <algorithm>

#include "common/timeouts.h"
#include "fuse/transport/notifications.h"

namespace dcfs::fuse {
namespace {

constexpr Duration kPollInterval = 1ms;
// A file that is in use is corrected by its own requests.
constexpr size_t kMaxCorrectionTaskCount = 4;

// FIONREAD returns the low 32 bits of the size minus the file position, so those stay.
uint64_t get_raised_size(uint64_t size) { return kMaxFileSize - 4 * kGiB + size % (4 * kGiB); }

}  // namespace

// The mount reads a request before it checks the header, and this writes the header before it lists the requests.
void raise_sizes_of_read_only_files(int device, const SupervisorMemory& records, const RestartMemory& memory,
                                    const std::function<bool()>& is_cancelled) {
  RestartMemory::Header& header = memory.get_header();
  const auto is_read_only = [](const auto& record) {
    return record.kind == SupervisorMemory::RecordKind::kReadOnlyFile;
  };
  if (std::ranges::none_of(records.get_records(), is_read_only)) return;
  // The mount could lower no size of a file that is only mapped.
  if (is_cancelled() || !MountPoint(header.mount_path.data(), header.raised_device).leads_to_mount()) return;
  if (pid_t idle = 0; !header.raising_process_id.compare_exchange_strong(idle, ::getpid())) return;
  ++header.raise_count;
  const std::set<uint64_t> requested_nodes = memory.list_requested_nodes();
  for (const SupervisorMemory::Record& record : records.get_records()) {
    if (!is_read_only(record)) continue;
    const InodeId inode = record.node_id;
    if (is_cancelled()) break;
    if (!requested_nodes.contains(inode)) raise_cached_size(device, inode, get_raised_size(record.end));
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
  if (was_read_only && recorded_raise_count_ != header_.raise_count) record_raise(inode);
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
    if (counts.is_read_only()) record_raise(inode);
  }
  if (correction_task_count_ == 0) header_.corrected_raise_count = raise_count;
  return true;
}

bool RaisedSizes::may_be_raised(InodeId inode) const {
  return recorded_raise_count_ != header_.raise_count && files_.contains(inode) && files_.at(inode).is_read_only();
}

void RaisedSizes::record_raise(InodeId inode) {
  sizes_.record_unknown_size(inode);
  uncorrected_inodes_.insert(inode);
  if (correction_task_count_ == kMaxCorrectionTaskCount) return;
  ++correction_task_count_;
  tasks_.spawn(correct_sizes());
}

// The known size can be outdated too, so lowering the kernel's to it would bring the false end of file back.
Task<> RaisedSizes::correct_sizes() {
  while (!uncorrected_inodes_.empty()) {
    co_await file_system_.correct_known_size(uncorrected_inodes_.extract(uncorrected_inodes_.begin()).value());
    co_await yield_if_due();
    while (are_corrections_suspended_) co_await sleep_for(kPollInterval);
  }
  if (--correction_task_count_ == 0) header_.corrected_raise_count = recorded_raise_count_;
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
