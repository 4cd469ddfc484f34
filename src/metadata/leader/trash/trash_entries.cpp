#include <climits>

#include "metadata/leader/handlers/coordinator.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/trash/trash.h"
#include "metadata/leader/volumes/volume_rules.h"

namespace dcfs::metadata {
namespace {

constexpr int kMaxEntriesPerPage = 1024;

Status check_trash_name(const std::string& name, VolumeId volume_id) {
  if (name.starts_with(make_trash_name(volume_id))) return {};
  return {ErrorCode::kCrossVolume, "the trash entry belongs to another volume"};
}

}  // namespace

Task<Status> ensure_trash_directory(Leadership& leadership) {
  if (read_inode(leadership.get_state(), kTrashInode).is_ok()) co_return Status();
  DCFS_CO_RETURN_IF_ERROR(check_local_directory(leadership, kTrashInode));
  proto::ShardCommand command;
  command.set_create_trash_directory(true);
  co_return (co_await leadership.propose(std::move(command))).get_status();
}

Result<proto::EntryRecord> make_trash_rename_entry(const Leadership& leadership, const proto::Rename::Request& request,
                                                   proto::EntryRecord source,
                                                   const proto::Attributes& target_directory) {
  if (!request.no_replace() || request.has_whiteout() ||
      request.source_directory_id() == request.target_directory_id()) {
    return Status(ErrorCode::kInvalidArgument,
                  "a rename of a trash entry needs no_replace, no whiteout, and another directory");
  }
  if (request.source_directory_id() == kTrashInode) {
    if (source.trash().state() == proto::TrashRecord::PURGING) {
      return Status(ErrorCode::kNotFound, "the trash entry is being purged");
    }
    DCFS_RETURN_IF_ERROR(check_trash_name(request.source_name(), target_directory.volume_id()));
    source.clear_trash();
    return source;
  }
  if (request.trash().path().size() >= PATH_MAX) {
    return make_error(ErrorCode::kNameTooLong, "the path has {} bytes, expected below {}",
                      request.trash().path().size(), PATH_MAX);
  }
  DCFS_RETURN_IF_ERROR(check_not_volume_root(leadership, source.inode_id()));
  DCFS_ASSIGN_OR_RETURN(const auto parent, read_inode(leadership.get_state(), request.source_directory_id()));
  DCFS_RETURN_IF_ERROR(check_trash_name(request.target_name(), parent.attributes().volume_id()));
  proto::TrashRecord& record = *source.mutable_trash() = request.trash();
  record.set_deletion_time_ns(Executor::get_current().get_wall_time());
  record.set_state(proto::TrashRecord::RETAINED);
  return source;
}

Task<Status> edit_trash_record(Leadership& leadership, std::string name,
                               std::function<void(proto::TrashRecord&)> edit) {
  const KeyedMutex::Guard guard = co_await lock_name(leadership, kTrashInode, name);
  proto::EntryRecord entry = read_entry(leadership.get_state(), kTrashInode, name);
  if (!entry.has_trash()) co_return Status(ErrorCode::kNotFound, "the trash entry was already restored or purged");
  edit(*entry.mutable_trash());
  NamespacePlan plan;
  plan.add_set_entry(kTrashInode, name, entry.inode_id(), entry);
  co_return (co_await execute_plan(leadership, proto::RequestHeader(), std::move(plan))).get_status();
}

Response<proto::ListTrash> handle_request(Leadership& leadership, const proto::ListTrash::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_local_directory(leadership, kTrashInode));
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  const std::string prefix = make_trash_name(request.volume_id());
  const auto& entries = leadership.volumes.trash_entries;
  proto::ListTrash::Response response;
  for (const auto& [name, stored] :
       std::ranges::subrange(entries.upper_bound(prefix + request.after_id()), entries.end())) {
    if (!name.starts_with(prefix) || response.entries_size() == kMaxEntriesPerPage) break;
    proto::ListTrash::Entry& entry = *response.add_entries();
    entry.set_id(name.substr(prefix.size()));
    *entry.mutable_record() = stored.trash();
    entry.mutable_record()->mutable_user()->clear_group_ids();
    entry.set_expiry_time_ns(leadership.volumes.get_trash_expiry_time_ns(name));
  }
  co_return response;
}

Response<proto::PurgeTrashEntry> handle_request(Leadership& leadership,
                                                const proto::PurgeTrashEntry::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_local_directory(leadership, kTrashInode));
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  const auto start_purge = [&](proto::TrashRecord& record) {
    record.set_state(proto::TrashRecord::PURGING);
    *record.mutable_user() = request.user();
  };
  DCFS_CO_RETURN_IF_ERROR(
      co_await edit_trash_record(leadership, make_trash_name(request.volume_id(), request.id()), start_purge));
  co_return proto::PurgeTrashEntry::Response();
}

}  // namespace dcfs::metadata
