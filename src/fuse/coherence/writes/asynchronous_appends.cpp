#include "fuse/coherence/writes/asynchronous_appends.h"

#include <fcntl.h>

#include "fuse/coherence/writes/submitted_writes.h"

namespace dcfs::fuse {
namespace {

using enum WritePlacement;

// True if `transfer` starts where its thread's request `previous` has ended.
bool is_continuation(const std::optional<Transfer>& previous, const Transfer& transfer) {
  return previous && previous->thread_id == transfer.thread_id && previous->get_end() == transfer.offset;
}

Task<SubmittedWrites> inspect_submissions(const Transfer& transfer, Buffer payload, Semaphore& workers) {
  if (transfer.call && transfer.call->get_code() == ErrorCode::kNotPermitted) co_return SubmittedWrites();
  const auto find = [transfer, payload] { return find_submitted_writes(transfer, payload); };
  co_return co_await run_on_worker(workers, find);
}

}  // namespace

AsynchronousAppends::Write::Write(AsynchronousAppends& appends, const AppendOffsets& offsets, const Transfer& transfer,
                                  bool has_max_length)
    : appends_(appends),
      offsets_(offsets),
      has_max_length_(has_max_length),
      arrived_at_append_offset_(transfer.flags & O_APPEND ? offsets.is_within_bounds(transfer.offset)
                                                          : offsets.contains(transfer.offset)) {
  const auto failed = appends.failed_writes_.extract(transfer.thread_id);
  if (const auto previous = appends.writes_.find({transfer.thread_id, transfer.offset});
      previous != appends.writes_.end()) {
    previous_ = previous->second;
  } else if (failed && failed.mapped().first == transfer.offset) {
    previous_.emplace().set(failed.mapped().second);
  }
  entry_ = appends.writes_.emplace(std::pair(transfer.thread_id, transfer.get_end()), outcome_);
}

AsynchronousAppends::Write::~Write() {
  outcome_.set({placement_ == kUnknown, status_});
  if (const auto [thread_id, end] = entry_->first; placement_ == kUnknown && !status_.is_ok())
    appends_.failed_writes_[thread_id] = {end, {true, has_max_length_ ? status_ : Status()}};
  appends_.writes_.erase(entry_);
}

Task<Result<WritePlacement>> AsynchronousAppends::Write::find_placement(Transfer& transfer, Buffer payload,
                                                                        std::optional<uint64_t> known_size,
                                                                        Semaphore& workers) {
  if (const std::optional<Transfer> previous = std::exchange(appends_.unfinished_append_, {});
      previous && is_continuation(previous, transfer)) {
    transfer.appended_length = previous->appended_length + previous->length;
    placement_ = kAtEnd;
  } else if (transfer.flags & O_APPEND) {
    placement_ = co_await find_placement_with_append_flag(transfer, std::move(payload), known_size, workers);
  } else {
    DCFS_CO_ASSIGN_OR_RETURN(
        placement_, co_await find_placement_without_append_flag(transfer, std::move(payload), known_size, workers));
    if (placement_ == kUnknown && previous_) DCFS_CO_RETURN_IF_ERROR((co_await previous_->wait()).status);
    appends_.has_shown_append_flag_ |= placement_ == kAtEnd;
    // An append must not fill a hole, which a reader may have seen.
    if (appends_.has_shown_append_flag_) transfer.offset_epoch.reset();
  }
  if (placement_ == kAtOffset) outcome_.set({});
  const bool is_append = placement_ == kAtEnd || placement_ == kUnconfirmedAppend;
  transfer.flags = is_append ? transfer.flags | O_APPEND : transfer.flags & ~O_APPEND;
  co_return placement_;
}

Task<WritePlacement> AsynchronousAppends::Write::find_placement_with_append_flag(Transfer& transfer, Buffer payload,
                                                                                 std::optional<uint64_t> known_size,
                                                                                 Semaphore& workers) {
  const bool continues_overwrite = is_continuation(std::exchange(appends_.unfinished_overwrite_, {}), transfer);
  const bool may_append =
      !continues_overwrite && (arrived_at_append_offset_ || offsets_.is_within_bounds(transfer.offset));
  const std::optional<bool> is_append =
      co_await inspect_append_flag(transfer, /*may_have_returned=*/transfer.offset != known_size, workers);
  if (is_append != false && try_continue_last_append(transfer)) co_return kAtEnd;
  SubmittedWrites submitted;
  if (!is_append && may_append) submitted = co_await inspect_submissions(transfer, std::move(payload), workers);
  if (!is_append.value_or(may_append) || submitted.has_positional_write) {
    if (has_max_length_) appends_.unfinished_overwrite_ = transfer;
    co_return kAtOffset;
  }
  appends_.last_append_.reset();
  begin_append(transfer, submitted.max_append_length);
  co_return submitted.is_submission_gone&& supports_no_append_flag() ? kUnconfirmedAppend : kAtEnd;
}

Task<Result<WritePlacement>> AsynchronousAppends::Write::find_placement_without_append_flag(
    Transfer& transfer, Buffer payload, std::optional<uint64_t> known_size, Semaphore& workers) {
  bool may_append = arrived_at_append_offset_;
  if (previous_) may_append |= (co_await previous_->wait()).is_placement_unknown;
  if (try_continue_last_append(transfer)) {
    DCFS_CO_RETURN_IF_ERROR(appends_.last_append_.value().status);
    co_return kAtEnd;
  }
  if (!may_append) co_return kAtOffset;
  // The kernel makes the submitter of an append wait, unless the file has grown since it chose the offset.
  const bool may_have_returned = transfer.offset != known_size;
  if (const std::optional<bool> is_append = co_await inspect_append_flag(transfer, may_have_returned, workers))
    co_return *is_append ? kAtEnd : kAtOffset;
  const SubmittedWrites submitted = co_await inspect_submissions(transfer, std::move(payload), workers);
  if (submitted.has_positional_write) co_return kAtOffset;
  if (submitted.max_append_length == 0) co_return kUnknown;
  begin_append(transfer, submitted.max_append_length);
  co_return kAtEnd;
}

void AsynchronousAppends::Write::begin_append(const Transfer& transfer, uint64_t max_length) {
  if (max_length <= transfer.length) return;
  appends_.last_append_ = {
      .thread_id = transfer.thread_id, .next_offset = transfer.get_end(), .max_end = transfer.offset + max_length};
  is_part_of_last_append_ = true;
}

bool AsynchronousAppends::Write::try_continue_last_append(const Transfer& transfer) {
  std::optional<Append>& last = appends_.last_append_;
  if (!last || last->thread_id != transfer.thread_id || last->next_offset != transfer.offset ||
      transfer.offset >= last->max_end)
    return false;
  last->next_offset = transfer.get_end();
  is_part_of_last_append_ = is_later_part_ = true;
  return true;
}

void AsynchronousAppends::Write::expect_next_part(const Transfer& transfer) {
  if (!is_part_of_last_append_) appends_.unfinished_append_ = transfer;
}

void AsynchronousAppends::Write::record_failure(const Status& status) {
  status_ = status;
  if (is_part_of_last_append_ && appends_.last_append_) appends_.last_append_->status = status;
}

}  // namespace dcfs::fuse
