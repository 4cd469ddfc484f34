#include "fuse/asynchronous_appends.h"

#include "common/inode_number.h"
#include "fuse/submitted_writes.h"

namespace dcfs::fuse {
namespace {

bool is_outside_write_call(const Transfer& transfer) {
  return transfer.call && !(transfer.call->is_ok() && (*transfer.call)->is_write);
}

Task<SubmittedWrites> inspect_submissions(const Transfer& transfer, Buffer payload, Semaphore& workers) {
  const auto find = [transfer, payload] { return find_submitted_writes(transfer, payload); };
  co_return co_await run_on_worker(workers, find);
}

}  // namespace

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
  const bool may_start_append = is_outside_write_call(transfer);
  SubmittedWrites submitted;
  if (may_start_append) submitted = co_await inspect_submissions(transfer, std::move(payload), workers);
  if (previous_) co_await previous_->wait();

  std::optional<Append>& last = appends_.last_append_;
  if (!continues_last_append(transfer)) {
    // The submission of an append can be gone: its entry was reused, or the kernel did not make its thread wait.
    const bool is_unknown = may_start_append && !submitted.has_positional_write && last;
    if (submitted.max_append_length > 0) {
      last = Append{.thread_id = transfer.thread_id, .max_end = transfer.offset + submitted.max_append_length};
    } else if (is_unknown && transfer.offset == sizes.get_size(transfer.inode)) {
      last = Append{.thread_id = transfer.thread_id};
    } else if (is_unknown && transfer.offset >= last->next_offset) {
      last = Append{.thread_id = transfer.thread_id,
                    .status = make_error(ErrorCode::kIoError,
                                         "cannot tell whether the write at offset {} of inode {} has RWF_APPEND",
                                         transfer.offset, to_inode_number(transfer.inode))};
    } else {
      if (last && !last->may_continue) last.reset();
      may_next_proceed_.set(true);
      co_return false;
    }
  }
  is_append_ = true;
  record_part(transfer);
  DCFS_CO_RETURN_IF_ERROR(last->status);
  co_return true;
}

Task<> AsynchronousAppends::Write::detect_later_part(const Transfer& transfer, Buffer payload, Semaphore& workers) {
  std::optional<Append>& last = appends_.last_append_;
  if (!continues_last_append(transfer)) {
    last.reset();
    if (!is_outside_write_call(transfer)) co_return;
    const SubmittedWrites submitted = co_await inspect_submissions(transfer, std::move(payload), workers);
    if (submitted.max_append_length <= transfer.length) co_return;
    last = Append{.thread_id = transfer.thread_id, .max_end = transfer.offset + submitted.max_append_length};
  }
  record_part(transfer);
}

bool AsynchronousAppends::Write::continues_last_append(const Transfer& transfer) const {
  const std::optional<Append>& last = appends_.last_append_;
  return last && last->may_continue && last->thread_id == transfer.thread_id && last->next_offset == transfer.offset;
}

void AsynchronousAppends::Write::record_part(const Transfer& transfer) {
  Append& append = appends_.last_append_.value();
  is_later_part_ = append.may_continue && append.max_end;
  append.next_offset = transfer.get_end();
  append.may_continue = append.max_end ? transfer.get_end() < *append.max_end : has_max_length_;
}

void AsynchronousAppends::Write::record_failure(const Status& status) {
  if (is_append_ && appends_.last_append_) appends_.last_append_->status = status;
}

}  // namespace dcfs::fuse
