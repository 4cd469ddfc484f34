#include "fuse/coherence/writes/truncations.h"

#include <array>

#include "common/inode_number.h"
#include "common/timeouts.h"
#include "fuse/coherence/calls/call_classifier.h"
#include "fuse/coherence/calls/call_end_detector.h"

namespace dcfs::fuse {
namespace {

// Such a thread waits for the inode's lock, whose owner may wait for a delayed page.
ThreadStatus get_status_ignoring_lock_wait(uint64_t thread_id) {
  const ThreadStatus status = get_thread_status(thread_id);
  return status.state == ThreadStatus::State::kUninterruptible ? ThreadStatus() : status;
}

}  // namespace

Task<> Truncations::prepare(InodeId inode, pid_t thread) {
  const std::shared_ptr<ReadCalls> read_calls = sizes_.find_read_calls(inode);
  if (!channel_.can_map_direct_io_files() && !read_calls) co_return;
  if (!sizes_.get_size(inode) || !co_await may_be_truncating(thread, inspection_workers_)) co_return;
  std::shared_ptr<void> block;
  if (read_calls) {
    block = co_await read_calls->lock_exclusively(/*size=*/0);
  } else {
    block = file_system_.block_writable_pages(inode);
    co_await file_system_.write_back_pages(inode);
  }
  preparations_[{inode, thread}] = block;
  tasks_.spawn(expire_preparation(inode, thread, block));
}

// A truncation can fail before its request.
Task<> Truncations::expire_preparation(InodeId inode, pid_t thread, std::weak_ptr<void> block) {
  CallEndDetector detector = CallEndDetector::create_for_reply(thread, get_status_ignoring_lock_wait);
  const auto has_ended = [&] {
    const auto entry = preparations_.find({inode, thread});
    return entry == preparations_.end() || entry->second.owner_before(block) || block.owner_before(entry->second);
  };
  do {
    co_await detector.wait_for_check();
    if (has_ended()) co_return;
    co_await channel_.wait_for_queued_requests(inode);
    if (has_ended()) co_return;
  } while (!detector.check_call_ended(file_system_.is_delaying_requests()));
  preparations_.erase({inode, thread});
}

std::shared_ptr<void> Truncations::begin_request(InodeId inode, pid_t thread) {
  std::shared_ptr<void> block = file_system_.block_writable_pages(inode);
  const auto preparation = preparations_.extract({inode, thread});
  return std::make_shared<std::array<std::shared_ptr<void>, 3>>(
      std::array{std::move(block), preparation ? preparation.mapped() : nullptr,
                 sizes_.record_resizing_request(inode, thread, /*is_truncation=*/true)});
}

Task<Result<proto::Attributes>> Truncations::truncate(proto::SetAttributes::Request changes, Caller caller) {
  const InodeId inode = changes.inode_id();
  request_numbers_[inode] = ++request_count_;
  const client::ScopeExit end_request([this, inode] {
    request_numbers_.erase(inode);
    changed_.notify_all();
  });
  const auto truncation = std::make_shared<Truncation>();
  const client::ScopeExit withdraw([&truncation] { truncation->is_withdrawn = truncation->has_reply = true; });
  tasks_.spawn(run_truncation(changes, std::move(caller), truncation));
  while (!truncation->result && !file_system_.is_waiting_for_write_backs(inode)) co_await changed_.wait();
  // The shard can still log a change that it knew to be awaited a moment ago, so the error must not come earlier.
  truncation->is_withdrawn = true;
  const TimePoint deadline = get_time() + 2 * timeouts::kMaxConfirmationAge;
  while (!truncation->result && co_await changed_.wait_until(deadline)) {
  }
  if (truncation->result) co_return *truncation->result;
  co_return make_error(ErrorCode::kInterrupted, "the truncation of inode {} blocks write-backs that it may wait for",
                       to_inode_number(inode));
}

Task<> Truncations::wait_for_reply(InodeId inode) {
  const uint64_t last_number = request_count_;
  while (request_numbers_.contains(inode) && request_numbers_.at(inode) <= last_number) co_await changed_.wait();
}

Task<> Truncations::run_truncation(proto::SetAttributes::Request changes, Caller caller,
                                   std::shared_ptr<Truncation> truncation) {
  caller.is_cancelled = [truncation] { return truncation->is_withdrawn; };
  Result<proto::Attributes> result = co_await file_system_.set_attributes(changes, std::move(caller));
  if (result.is_ok()) co_await sizes_.drop_truncated_page(changes.inode_id(), changes.size());
  if (result.is_ok() || !truncation->is_withdrawn) truncation->result = std::move(result);
  changed_.notify_all();
  if (truncation->has_reply) co_await sizes_.update(changes.inode_id());
}

}  // namespace dcfs::fuse
