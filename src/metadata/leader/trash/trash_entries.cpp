#include <climits>
#include <ranges>

#include "metadata/leader/handlers/coordinator.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/trash/trash.h"
#include "metadata/leader/volumes/volume_rules.h"

namespace dcfs::metadata {
namespace {

constexpr int kMaxEntriesPerPage = 1024;

Status make_other_volume_error() { return {ErrorCode::kCrossVolume, "the trash entry belongs to another volume"}; }

Task<Result<proto::EntryRecord>> make_restored_entry(Leadership& leadership, const proto::Rename::Request& request,
                                                     proto::EntryRecord source, VolumeId target_volume_id) {
  if (source.trash().state() == proto::TrashRecord::PURGING) {
    co_return Status(ErrorCode::kNotFound, "the trash entry is being purged");
  }
  const Status status = co_await check_same_volume(leadership, request.header(),
                                                   parse_trash_name(request.source_name()).volume_id, target_volume_id);
  DCFS_CO_RETURN_IF_ERROR(status.get_code() == ErrorCode::kCrossVolume ? make_other_volume_error() : status);
  source.clear_trash();
  co_return source;
}

Result<proto::EntryRecord> make_trashed_entry(const Leadership& leadership, const proto::Rename::Request& request,
                                              proto::EntryRecord source) {
  if (request.trash().path().size() >= PATH_MAX) {
    return make_error(ErrorCode::kNameTooLong, "the path has {} bytes, expected below {}",
                      request.trash().path().size(), PATH_MAX);
  }
  DCFS_RETURN_IF_ERROR(check_not_volume_root(leadership, source.inode_id()));
  DCFS_ASSIGN_OR_RETURN(const auto parent, read_inode(leadership.get_state(), request.source_directory_id()));
  if (!request.target_name().starts_with(make_trash_name(parent.attributes().volume_id()))) {
    return make_other_volume_error();
  }
  proto::TrashRecord& record = *source.mutable_trash() = request.trash();
  record.set_deletion_time_ns(Executor::get_current().get_wall_time());
  record.set_state(proto::TrashRecord::RETAINED);
  record.clear_retention_start_ns();
  return source;
}

}  // namespace

Task<Status> ensure_trash_directory(Leadership& leadership) {
  if (read_inode(leadership.get_state(), kTrashInode).is_ok()) co_return Status();
  DCFS_CO_RETURN_IF_ERROR(check_local_directory(leadership, kTrashInode));
  proto::ShardCommand command;
  command.set_create_trash_directory(true);
  co_return (co_await leadership.propose(std::move(command))).get_status();
}

Task<Result<proto::EntryRecord>> make_trash_rename_entry(Leadership& leadership, const proto::Rename::Request& request,
                                                         proto::EntryRecord source,
                                                         const proto::Attributes& target_directory) {
  if (!request.no_replace() || request.has_whiteout() ||
      request.source_directory_id() == request.target_directory_id()) {
    co_return Status(ErrorCode::kInvalidArgument,
                     "a rename of a trash entry needs no_replace, no whiteout, and another directory");
  }
  if (request.source_directory_id() != kTrashInode)
    co_return make_trashed_entry(leadership, request, std::move(source));
  co_return co_await make_restored_entry(leadership, request, std::move(source), target_directory.volume_id());
}

Task<Status> store_trash_entry(Leadership& leadership, std::string name, proto::EntryRecord entry, bool is_repair) {
  NamespacePlan plan;
  plan.add_set_entry(kTrashInode, name, entry.inode_id(), entry);
  plan.changes.at(kRootShard).set_is_repair(is_repair);
  co_return (co_await execute_plan(leadership, proto::RequestHeader(), std::move(plan))).get_status();
}

Task<Status> edit_trash_record(Leadership& leadership, std::string name,
                               std::function<void(proto::TrashRecord&)> edit) {
  const KeyedMutex::Guard guard = co_await lock_name(leadership, kTrashInode, name);
  proto::EntryRecord entry = read_entry(leadership.get_state(), kTrashInode, name);
  if (!entry.has_trash()) co_return Status(ErrorCode::kNotFound, "the trash entry was already restored or purged");
  edit(*entry.mutable_trash());
  co_return co_await store_trash_entry(leadership, name, std::move(entry));
}

Response<proto::ListTrash> handle_request(Leadership& leadership, const proto::ListTrash::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_local_directory(leadership, kTrashInode));
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  const TrashTable& trash = leadership.volumes.trash;
  const auto& entries = trash.get_entries();
  std::map<std::string_view, const std::string*> names_by_id;
  for (const std::string& prefix : trash.list_prefixes(request.volume_id())) {
    for (const auto& [name, entry] :
         std::ranges::subrange(entries.upper_bound(prefix + request.after_id()), entries.end()) |
             std::views::take(kMaxEntriesPerPage)) {
      if (!name.starts_with(prefix)) break;
      names_by_id.emplace(parse_trash_name(name).id, &name);
    }
  }
  proto::ListTrash::Response response;
  for (const auto& [id, name] : names_by_id | std::views::take(kMaxEntriesPerPage)) {
    proto::ListTrash::Entry& entry = *response.add_entries();
    entry.set_id(std::string(id));
    *entry.mutable_record() = entries.at(*name).stored.trash();
    entry.mutable_record()->mutable_user()->clear_group_ids();
    entry.set_is_partial(is_partial(entry.record()));
    set_partial(*entry.mutable_record(), false);
    entry.set_inode_id(entries.at(*name).stored.inode_id());
    entry.set_expiry_time_ns(trash.get_expiry_time_ns(*name));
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
  const std::string name = leadership.volumes.trash.resolve_name(make_trash_name(request.volume_id(), request.id()));
  DCFS_CO_RETURN_IF_ERROR(co_await edit_trash_record(leadership, name, start_purge));
  co_return proto::PurgeTrashEntry::Response();
}

}  // namespace dcfs::metadata
