#include "client/file/size_watch.h"

namespace dcfs::client {

Task<Status> SizeWatch::start(Duration timeout) {
  is_started_ = true;
  if (is_current()) co_return Status();
  const uint64_t cache_generation = session_.get_cache_generation();
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes attributes, co_await metadata_.watch_size(inode_, timeout));
  observe_size(FileSize::from_proto(attributes));
  watched_cache_generation_ = cache_generation;
  co_return Status();
}

std::optional<SizeEpoch> SizeWatch::get_epoch() const {
  if (!session_.is_valid()) return std::nullopt;
  return SizeEpoch{session_.get_id(), session_.get_expiry_count(), known_size_.truncation_count};
}

void SizeWatch::set_exact_size(FileSize size) {
  set_known_size(size);
  changed_size_ = std::min(changed_size_, size);
  delivered_size_ = std::min(delivered_size_, size);
}

void SizeWatch::record_change(FileSize size) {
  // Attributes from a concurrent request can already show a truncation of this client.
  if (size < known_size_) return;
  changed_size_ = size;
  set_known_size(size);
}

Task<Status> SizeWatch::announce() {
  const FileSize size = known_size_;
  const uint64_t report_count = watcher_report_count_;
  proto::AnnounceSize::Request request;
  request.set_inode_id(inode_);
  // Otherwise another client has announced a later size, which may still be on its way to some watchers.
  if (changed_size_ > delivered_size_) *request.mutable_size() = changed_size_.to_proto();
  DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await session_.query<proto::AnnounceSize>(std::move(request)));
  delivered_size_ = std::max(delivered_size_, std::min(size, known_size_));
  if (!response.is_size_watched()) outdated_report_count_ = std::max(outdated_report_count_, report_count);
  co_return Status();
}

void SizeWatch::start_announcement() {
  if (needs_announcement(changed_size_))
    announcements_.spawn([this]() -> Task<> { std::ignore = co_await announce(); });
}

}  // namespace dcfs::client
