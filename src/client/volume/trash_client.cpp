#include "client/volume/trash_client.h"

#include "client/volume/volume_calls.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

// Repeats `operation` while other clients change the path between its resolution and the rename.
Task<Status> repeat_path_operation(std::function<Task<Status>()> operation) {
  while (true) {
    Status status = co_await operation();
    if (status.get_code() != ErrorCode::kPreconditionFailed) co_return status;
  }
}

}  // namespace

Task<Result<std::string>> TrashClient::add_path(std::string path) {
  DCFS_CO_RETURN_IF_ERROR(co_await require_volume_support(cluster_));
  const std::string id = fmt::format("{:016x}", get_random()());
  DCFS_CO_RETURN_IF_ERROR(co_await repeat_path_operation([&] { return paths_.move_to_trash(path, id); }));
  co_return id;
}

Task<Result<std::vector<TrashClient::Entry>>> TrashClient::list_entries(VolumeId volume_id) {
  std::vector<Entry> entries;
  proto::ListTrash::Request request;
  request.set_volume_id(volume_id);
  const uint32_t user_id = identity_.make_trash_user().user_id();
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto page, co_await call_shard_leader<proto::ListTrash>(
                                                  cluster_, kRootShard, request, cluster_.get_outage_timeout()));
    if (page.entries().empty()) break;
    for (const Entry& entry : page.entries()) {
      request.set_after_id(entry.id());
      if (identity_.is_root() || entry.record().user().user_id() == user_id) entries.push_back(entry);
    }
  }
  std::ranges::sort(entries, {}, [](const Entry& entry) { return entry.record().deletion_time_ns(); });
  co_return entries;
}

Task<Result<TrashClient::Entry>> TrashClient::find_entry(VolumeId volume_id, std::string id) {
  DCFS_CO_ASSIGN_OR_RETURN(const std::vector<Entry> entries, co_await list_entries(volume_id));
  if (const auto entry = std::ranges::find(entries, id, &Entry::id); entry != entries.end()) co_return *entry;
  co_return make_error(ErrorCode::kNotFound, "the trash has no entry {:?}{}; `dcfs trash list` shows the ids", id,
                       identity_.is_root() ? "" : " of this user");
}

Task<Status> TrashClient::restore_entry(VolumeId volume_id, std::string id, std::string path) {
  co_return co_await repeat_path_operation([&] { return paths_.restore_from_trash(volume_id, id, path); });
}

Task<Status> TrashClient::start_purge(VolumeId volume_id, std::string id) {
  proto::PurgeTrashEntry::Request request;
  request.set_volume_id(volume_id);
  request.set_id(std::move(id));
  *request.mutable_user() = identity_.make_trash_user();
  co_return (co_await call_shard_leader<proto::PurgeTrashEntry>(cluster_, kRootShard, std::move(request),
                                                                cluster_.get_outage_timeout()))
      .get_status();
}

// The inode of an entry that was restored still has a link.
Task<Status> TrashClient::ensure_purge(VolumeId volume_id, Entry entry) {
  const Status status = co_await start_purge(volume_id, entry.id());
  if (status.get_code() != ErrorCode::kNotFound || entry.inode_id() == 0) co_return status;
  const Result<proto::Attributes> attributes = co_await file_system_.get_attributes(entry.inode_id());
  const bool is_purged =
      attributes.is_ok() ? attributes->link_count() == 0 : attributes.get_code() == ErrorCode::kStaleInode;
  co_return is_purged ? Status() : status;
}

Task<Result<std::vector<TrashClient::Entry>>> TrashClient::wait_for_purges(VolumeId volume_id,
                                                                           std::set<std::string> ids,
                                                                           TimePoint deadline) {
  const auto is_purging = [](const Entry& entry) { return entry.record().state() == proto::TrashRecord::PURGING; };
  for (uint32_t poll_count = 0;; ++poll_count) {
    DCFS_CO_ASSIGN_OR_RETURN(std::vector<Entry> entries, co_await list_entries(volume_id));
    std::erase_if(entries, [&](const Entry& entry) { return !ids.contains(entry.id()); });
    for (const Entry& entry : entries) {
      if (entry.record().state() != proto::TrashRecord::RETAINED) continue;
      co_return make_error(ErrorCode::kStaleVersion,
                           "a recovery has stopped the purge of entry {}, which may now have files that were in use",
                           entry.id());
    }
    if (std::ranges::none_of(entries, is_purging) || get_time() >= deadline) co_return entries;
    co_await sleep_for(timeouts::get_backoff_delay(poll_count));
  }
}

}  // namespace dcfs
