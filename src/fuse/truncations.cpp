#include "fuse/truncations.h"

namespace dcfs::fuse {

Task<Result<proto::Attributes>> Truncations::truncate(proto::SetAttributes::Request changes, Caller caller) {
  const InodeId inode = changes.inode_id();
  request_numbers_[inode] = ++request_count_;
  const client::ScopeExit end_request([this, inode] {
    request_numbers_.erase(inode);
    changed_.notify_all();
  });
  // A store to the regained part of the last page could be committed before the earlier truncation, and be cut off.
  while (background_.contains(inode) && background_.at(inode).shrinks_file && changes.size() > sizes_.get_size(inode)) {
    if (invalidated_inodes_.contains(inode)) {
      co_return make_error(ErrorCode::kInterrupted, "an earlier truncation of inode {} waits for its write-backs",
                           inode);
    }
    co_await changed_.wait();
  }
  const auto truncation = std::make_shared<Truncation>();
  tasks_.spawn(run_truncation(changes, std::move(caller), truncation));
  while (!truncation->result) {
    if (!invalidated_inodes_.contains(inode)) {
      co_await changed_.wait();
      continue;
    }
    Result<proto::Attributes> attributes = co_await file_system_.get_attributes(inode, RemoteWrites::kIgnored);
    if (truncation->result || !invalidated_inodes_.contains(inode)) continue;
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
  const Status status =
      truncation->result.emplace(co_await file_system_.set_attributes(std::move(changes), caller)).get_status();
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
