#include <sys/stat.h>

#include "metadata/leader/handlers/coordinator.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/mutation.h"
#include "metadata/leader/trash/trash.h"
#include "metadata/leader/volumes/quota_enforcement.h"
#include "metadata/leader/volumes/volume_rules.h"

namespace dcfs::metadata {
namespace {

// Refuses to move a directory below itself. The plan checks each ancestor of `new_parent_id` again when it commits, so
// that two concurrent moves cannot close a cycle together.
Task<Status> plan_ancestor_checks(Leadership& leadership, InodeId moved_id, InodeId new_parent_id,
                                  NamespacePlan& plan) {
  std::set<InodeId> visited_ids;
  for (InodeId ancestor_id = new_parent_id; ancestor_id != kRootInode;) {
    if (ancestor_id == moved_id) {
      co_return make_error(ErrorCode::kInvalidArgument, "directory {} is inside the moved directory {}", new_parent_id,
                           moved_id);
    }
    const auto found = co_await inspect_inode(leadership, ancestor_id, "");
    if (found.get_code() == ErrorCode::kStaleInode || !visited_ids.insert(ancestor_id).second) {
      co_return make_error(ErrorCode::kStaleVersion, "the ancestors of directory {} have changed", new_parent_id);
    }
    DCFS_CO_RETURN_IF_ERROR(found);
    const InodeId parent_id = found->inode().attributes().parent_id();
    plan.add_parent_check(ancestor_id, parent_id);
    ancestor_id = parent_id;
  }
  co_return Status();
}

Task<Status> plan_move(Leadership& leadership, const proto::EntryRecord& moved, InodeId old_parent_id,
                       InodeId new_parent_id, const std::string& new_name, NamespacePlan& plan) {
  proto::NamespaceStep::ChangeLinks& step = plan.add_change_links(moved.inode_id(), 0);
  *step.mutable_new_link() = make_link_record(new_parent_id, new_name);
  if (!S_ISDIR(moved.file_type()) || old_parent_id == new_parent_id) co_return Status();
  step.set_new_parent_id(new_parent_id);
  co_return co_await plan_ancestor_checks(leadership, moved.inode_id(), new_parent_id, plan);
}

Status check_target(const proto::Rename::Request& request, const proto::EntryRecord& target) {
  if (request.no_replace() && request.exchange()) {
    return make_error(ErrorCode::kInvalidArgument, "no_replace and exchange are both set");
  }
  if (request.has_whiteout() && request.exchange()) {
    return make_error(ErrorCode::kInvalidArgument, "whiteout and exchange are both set");
  }
  if (request.no_replace() && target.inode_id() != 0) {
    return make_error(ErrorCode::kAlreadyExists, "directory {} already has target_name", request.target_directory_id());
  }
  if (request.exchange() && target.inode_id() == 0) {
    return make_error(ErrorCode::kNotFound, "directory {} has no target_name", request.target_directory_id());
  }
  return {};
}

// Returns the entry that replaces the source. Its inode is on the source's shard, so both change in one command.
Task<Result<proto::EntryRecord>> plan_whiteout(Leadership& leadership, const proto::Rename::Request& request,
                                               NamespacePlan& plan) {
  proto::CreateInode::Request creation;
  creation.set_directory_id(request.source_directory_id());
  creation.set_name(request.source_name());
  creation.set_mode(S_IFCHR);
  creation.set_user_id(request.whiteout().user_id());
  creation.set_group_id(request.whiteout().group_id());
  DCFS_CO_ASSIGN_OR_RETURN(const auto parent, read_directory(leadership.get_state(), creation.directory_id()));
  DCFS_CO_RETURN_IF_ERROR(co_await check_creation_quota(leadership, parent.attributes().volume_id()));
  *plan.changes[leadership.shard_id].mutable_new_inode() = make_inode(creation, parent);
  co_return make_entry(0, S_IFCHR);
}

Task<Result<NamespacePlan>> plan_rename(Leadership& leadership, const proto::Rename::Request& request,
                                        const proto::EntryRecord& source) {
  const InodeId source_parent_id = request.source_directory_id();
  const InodeId target_parent_id = request.target_directory_id();
  DCFS_CO_ASSIGN_OR_RETURN(const auto found,
                           co_await inspect_name(leadership, target_parent_id, request.target_name()));
  const proto::EntryRecord& target = found.entry();
  proto::EntryRecord moved = source;
  if (involves_trash(request)) {
    DCFS_CO_ASSIGN_OR_RETURN(moved,
                             co_await make_trash_rename_entry(leadership, request, source, found.inode().attributes()));
  } else {
    DCFS_CO_RETURN_IF_ERROR(co_await check_rename_volumes(leadership, request, source, found));
  }
  DCFS_CO_RETURN_IF_ERROR(check_target(request, target));
  DCFS_CO_RETURN_IF_ERROR(check_expected_entries(request.preconditions(), source.inode_id(), target.inode_id()));

  NamespacePlan plan;
  const bool is_same_inode = source.inode_id() == target.inode_id();
  plan.outcome.set_source_inode_id(request.exchange() || is_same_inode ? target.inode_id() : 0);
  plan.outcome.set_target_inode_id(source.inode_id());
  if (is_same_inode) co_return plan;

  std::optional<proto::EntryRecord> replacement;
  if (request.exchange()) replacement = target;
  if (request.has_whiteout()) {
    DCFS_CO_ASSIGN_OR_RETURN(replacement, co_await plan_whiteout(leadership, request, plan));
  }
  plan.add_set_entry(source_parent_id, request.source_name(), source.inode_id(), replacement);
  plan.add_set_entry(target_parent_id, request.target_name(), target.inode_id(), moved);
  DCFS_CO_RETURN_IF_ERROR(
      co_await plan_move(leadership, source, source_parent_id, target_parent_id, request.target_name(), plan));
  if (request.exchange()) {
    DCFS_CO_RETURN_IF_ERROR(
        co_await plan_move(leadership, target, target_parent_id, source_parent_id, request.source_name(), plan));
  } else if (target.inode_id() != 0) {
    DCFS_CO_RETURN_IF_ERROR(check_entry_type(target, S_ISDIR(source.file_type())));
    plan.add_change_links(target.inode_id(), -1);
  }
  plan.add_ownership_checks(request.preconditions());
  co_return plan;
}

Task<Result<proto::Outcome>> rename_entry(Leadership& leadership, const proto::Rename::Request& request) {
  const InodeId directory_id = request.source_directory_id();
  DCFS_CO_ASSIGN_OR_RETURN(const proto::EntryRecord source,
                           co_await inspect_existing_entry(leadership, directory_id, request.source_name()));
  Result<NamespacePlan> plan = co_await plan_rename(leadership, request, source);
  // An error or an empty plan has no step that would notice a change of the source.
  if (read_entry(leadership.get_state(), directory_id, request.source_name()).inode_id() != source.inode_id()) {
    co_return make_error(ErrorCode::kStaleVersion, "source_name in directory {} has changed", directory_id);
  }
  DCFS_CO_RETURN_IF_ERROR(plan);
  co_return co_await execute_plan(leadership, request.header(), *std::move(plan));
}

// Until the target's shard has applied its steps, it may answer with the directory's old times and link count.
Task<Status> wait_for_target_shard(Leadership& leadership, const proto::Rename::Request& request) {
  if (get_owner_shard(request.target_directory_id()) == leadership.shard_id) co_return Status();
  const auto found = co_await inspect_inode(leadership, request.target_directory_id(), request.target_name());
  if (found.is_ok() || found.get_code() == ErrorCode::kStaleInode) co_return Status();
  co_return Status(ErrorCode::kUnavailable, found.get_status().get_message());
}

Response<proto::Rename> run_rename(Leadership& leadership, const proto::Rename::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_local_directory(leadership, request.source_directory_id()));
  const std::set<std::pair<InodeId, std::string>> names{{request.source_directory_id(), request.source_name()},
                                                        {request.target_directory_id(), request.target_name()}};
  std::vector<KeyedMutex::Guard> guards;
  guards.reserve(names.size());
  for (const auto& [directory_id, name] : names) guards.push_back(co_await lock_name(leadership, directory_id, name));
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Outcome outcome, co_await run_mutation(leadership, request.header(), [&] {
                             return rename_entry(leadership, request);
                           }));
  guards.clear();
  DCFS_CO_RETURN_IF_ERROR(co_await wait_for_target_shard(leadership, request));
  proto::Rename::Response response;
  *response.mutable_changes() = outcome.changes();
  response.set_source_inode_id(outcome.has_inode() ? outcome.inode().inode_id() : outcome.source_inode_id());
  response.set_target_inode_id(outcome.target_inode_id());
  co_return response;
}

Response<proto::Rename> restore_trash_entry(Leadership& leadership, proto::Rename::Request request) {
  request.set_source_name(leadership.volumes.trash.resolve_name(request.source_name()));
  co_return co_await run_rename(leadership, request);
}

}  // namespace

Response<proto::Rename> handle_request(Leadership& leadership, const proto::Rename::Request& request) {
  if (request.source_directory_id() == kTrashInode) return restore_trash_entry(leadership, request);
  return run_rename(leadership, request);
}

}  // namespace dcfs::metadata
