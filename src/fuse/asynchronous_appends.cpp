#include "fuse/asynchronous_appends.h"

#include "fuse/submitted_writes.h"

namespace dcfs::fuse {

AsynchronousAppends::Write::Write(AsynchronousAppends& appends, const Transfer& transfer, bool has_max_length)
    : appends_(appends), has_max_length_(has_max_length) {
  if (const auto previous = appends.writes_.find({transfer.thread_id, transfer.offset});
      previous != appends.writes_.end()) {
    previous_ = previous->second;
  }
  entry_ = appends.writes_.emplace(std::pair(transfer.thread_id, transfer.get_end()), may_next_proceed_);
}

AsynchronousAppends::Write::~Write() {
  may_next_proceed_.set(true);
  appends_.writes_.erase(entry_);
}

Task<Result<bool>> AsynchronousAppends::Write::detect_append(const Transfer& transfer, Buffer payload,
                                                             const CachedSizes& sizes, Semaphore& workers) {
  const bool may_start_append = transfer.call && !(transfer.call->is_ok() && (*transfer.call)->is_write);
  SubmittedWrites submitted;
  if (may_start_append) {
    const auto find = [transfer, payload] { return find_submitted_writes(transfer, payload); };
    submitted = co_await run_on_worker(workers, find);
  }
  if (previous_) co_await previous_->wait();

  std::optional<Append>& last = appends_.last_append_;
  const bool is_later_part =
      last && last->may_continue && last->thread_id == transfer.thread_id && last->next_offset == transfer.offset;
  if (!is_later_part) {
    // The submission of an append can be gone: its entry was reused, or the kernel did not make its thread wait.
    const bool is_unknown = may_start_append && !submitted.has_positional_write && last;
    if (submitted.max_append_length > 0) {
      last = Append{.thread_id = transfer.thread_id, .max_end = transfer.offset + submitted.max_append_length};
    } else if (is_unknown && transfer.offset == sizes.get_size(transfer.inode)) {
      last = Append{.thread_id = transfer.thread_id};
    } else if (is_unknown && transfer.offset >= last->next_offset) {
      last = Append{.thread_id = transfer.thread_id,
                    .status = make_error(ErrorCode::kIoError,
                                         "cannot tell whether the write at offset {} of inode {:#x} has RWF_APPEND",
                                         transfer.offset, transfer.inode)};
    } else {
      if (last && !last->may_continue) last.reset();
      may_next_proceed_.set(true);
      co_return false;
    }
  }
  is_append_ = true;
  last->next_offset = transfer.get_end();
  last->may_continue = last->max_end ? transfer.get_end() < *last->max_end : has_max_length_;
  DCFS_CO_RETURN_IF_ERROR(last->status);
  co_return true;
}

void AsynchronousAppends::Write::record_failure(const Status& status) {
  if (is_append_ && appends_.last_append_) appends_.last_append_->status = status;
}

}  // namespace dcfs::fuse
