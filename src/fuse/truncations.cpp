#include "fuse/truncations.h"

#include "common/inode_number.h"
#include "fuse/call_classifier.h"
#include "fuse/call_end_detector.h"

namespace dcfs::fuse {
namespace {

// Such a thread waits for the inode's lock, whose owner may wait for a delayed page.
ThreadStatus get_status_ignoring_lock_wait(uint64_t thread_id) {
  const ThreadStatus status = get_thread_status(thread_id);
  return status.state == ThreadStatus::State::kUninterruptible ? ThreadStatus() : status;
}

}  // namespace

Task<> Truncations::prepare(InodeId inode, pid_t thread) {
  if (!channel_.can_map_direct_io_files()) co_return;
  if (!sizes_.get_size(inode) || !co_await may_be_truncating(thread, inspection_workers_)) co_return;
  const std::shared_ptr<void> block = file_system_.block_writable_pages(inode);
  co_await file_system_.write_back_pages(inode);
  preparations_[{inode, thread}] = block;
  tasks_.spawn(expire_preparation(inode, thread, block));
}

// A truncation can fail before its request.
Task<> Truncations::expire_preparation(InodeId inode, pid_t thread, std::weak_ptr<void> block) {
  CallEndDetector detector(
      {.thread_id = static_cast<uint64_t>(thread), .get_thread_status = get_status_ignoring_lock_wait}, 0);
  do {
    co_await detector.wait_for_check();
    if (block.expired()) co_return;
    co_await channel_.wait_for_queued_requests(inode);
    if (block.expired()) co_return;
  } while (!detector.check_call_ended(file_system_.is_delaying_requests()));
  preparations_.erase({inode, thread});
}

std::shared_ptr<void> Truncations::begin_request(InodeId inode, pid_t thread) {
  std::shared_ptr<void> block = file_system_.block_writable_pages(inode);
  preparations_.erase({inode, thread});
  return block;
}

Task<Result<proto::Attributes>> Truncations::truncate(proto::SetAttributes::Request changes, Caller caller) {
  const InodeId inode = changes.inode_id();
  request_numbers_[inode] = ++request_count_;
  const client::ScopeExit end_request([this, inode] {
    request_numbers_.erase(inode);
    changed_.notify_all();
  });
  // A store to the regained part of the last page could be committed before the earlier truncation, and be cut off.
  while (background_.contains(inode) && background_.at(inode).shrinks_file && changes.size() > sizes_.get_size(inode)) {
    if (file_system_.is_waiting_for_write_backs(inode)) {
      co_return make_error(ErrorCode::kInterrupted, "an earlier truncation of inode {} waits for its write-backs",
                           to_inode_number(inode));
    }
    co_await changed_.wait();
  }
  const auto truncation = std::make_shared<Truncation>();
  tasks_.spawn(run_truncation(changes, std::move(caller), truncation));
  while (!truncation->result) {
    if (!file_system_.is_waiting_for_write_backs(inode)) {
      co_await changed_.wait();
      continue;
    }
    Result<proto::Attributes> attributes = co_await file_system_.get_attributes(inode, RemoteWrites::kIgnored);
    if (truncation->result || !file_system_.is_waiting_for_write_backs(inode)) continue;
    DCFS_CO_RETURN_IF_ERROR(attributes);
    truncation->is_answered = true;
    Background& background = background_[inode];
    ++background.truncation_count;
    background.shrinks_file |= changes.size() < sizes_.get_size(inode);
    sizes_.override_size(inode, changes.size());
    co_return attributes;
  }
  co_return *truncation->result;
}

Task<> Truncations::wait_for_reply(InodeId inode) {
  const uint64_t last_number = request_count_;
  while (request_numbers_.contains(inode) && request_numbers_.at(inode) <= last_number) co_await changed_.wait();
}

Task<> Truncations::wait_for_background(InodeId inode) {
  while (background_.contains(inode)) co_await changed_.wait();
}

Task<> Truncations::run_truncation(proto::SetAttributes::Request changes, Caller caller,
                                   std::shared_ptr<Truncation> truncation) {
  const InodeId inode = changes.inode_id();
  caller.is_cancelled = [&truncation] { return !truncation->is_answered && truncation.use_count() == 1; };
  Result<proto::Attributes> result = co_await file_system_.set_attributes(changes, caller);
  // The permissions that count are those at the reply.
  if (truncation->is_answered && result.get_code() == ErrorCode::kPreconditionFailed) {
    changes.clear_preconditions();
    result = co_await file_system_.set_attributes(changes, caller);
  }
  const Status status = truncation->result.emplace(std::move(result)).get_status();
  changed_.notify_all();
  if (!truncation->is_answered) {
    if (caller.is_cancelled()) co_await sizes_.update(inode);
    co_return;
  }
  if (!status.is_ok()) file_system_.record_loss(inode, status);
  if (--background_.at(inode).truncation_count > 0) co_return;
  background_.erase(inode);
  sizes_.override_size(inode, std::nullopt);
  co_await sizes_.update(inode);
}

}  // namespace dcfs::fuse
