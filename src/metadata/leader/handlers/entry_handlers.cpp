#include <sys/stat.h>

#include "metadata/leader/handlers/coordinator.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/mutation.h"
#include "metadata/leader/volumes/quota_enforcement.h"
#include "metadata/leader/volumes/volume_rules.h"
#include "metadata/state/sessions.h"

namespace dcfs::metadata {
namespace {

Status check_new_inode(const proto::CreateInode::Request& request) {
  const uint32_t mode = request.mode();
  if (!(S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISCHR(mode) || S_ISBLK(mode) || S_ISFIFO(mode) ||
        S_ISSOCK(mode))) {
    return make_error(ErrorCode::kInvalidArgument, "mode {:#o} has no valid file type", mode);
  }
  if (request.symlink_target().size() > kMaxSymlinkLength) {
    return make_error(ErrorCode::kNameTooLong, "symlink_target has {} bytes, expected at most {}",
                      request.symlink_target().size(), kMaxSymlinkLength);
  }
  if (!request.extents().empty() && (!S_ISREG(mode) || request.acquire_write_lease())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "extents need a regular file without a write lease, but mode is {:#o}", mode);
  }
  if (S_ISLNK(mode) && request.symlink_target().empty()) {
    return make_error(ErrorCode::kNotFound, "symlink_target is empty");
  }
  return {};
}

// Returns the directory, if `name` is valid and absent from it.
Task<Result<proto::InodeRecord>> inspect_free_name(Leadership& leadership, InodeId directory_id, std::string name) {
  DCFS_CO_ASSIGN_OR_RETURN(auto found, co_await inspect_name(leadership, directory_id, std::move(name)));
  if (found.entry().inode_id() == 0) co_return std::move(*found.mutable_inode());
  co_return make_error(ErrorCode::kAlreadyExists, "directory {} already has the name", directory_id);
}

Task<Result<proto::Outcome>> create_inode(Leadership& leadership, const proto::CreateInode::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_new_inode(request));
  DCFS_CO_ASSIGN_OR_RETURN(const auto parent,
                           co_await inspect_free_name(leadership, request.directory_id(), request.name()));
  DCFS_CO_RETURN_IF_ERROR(co_await check_creation_quota(leadership, parent.attributes().volume_id()));
  NamespacePlan plan;
  plan.grants_write_lease = request.acquire_write_lease() && S_ISREG(request.mode()) &&
                            !leadership.volumes.has_reached_byte_limit(parent.attributes().volume_id());
  plan.extents = request.extents();
  // The client then creates an empty file, and its request for a write lease decides.
  if (!plan.extents.empty() && leadership.volumes.has_reached_byte_limit(parent.attributes().volume_id()))
    co_return Status(ErrorCode::kUnsupported, "a volume at its byte limit takes no new file with extents");
  InodePlacer& placer = leadership.inode_placer;
  ShardId shard_id = leadership.shard_id;
  if (S_ISDIR(request.mode())) shard_id = placer.place_directory(parent.attributes());
  if (plan.grants_write_lease) shard_id = placer.place_file(request.directory_id(), request.header().session_id());
  plan.add_set_entry(request.directory_id(), request.name(), 0, make_entry(0, request.mode()));
  plan.add_ownership_checks(request.preconditions());
  *plan.changes[shard_id].mutable_new_inode() = make_inode(request, parent);
  DCFS_CO_ASSIGN_OR_RETURN(proto::Outcome outcome,
                           co_await execute_plan(leadership, request.header(), std::move(plan)));
  if (outcome.has_write_lease()) placer.record_leased_file(request.directory_id(), outcome.inode().inode_id());
  co_return outcome;
}

Task<Result<proto::Attributes>> read_link_target(Leadership& leadership, InodeId inode_id) {
  const auto found = co_await inspect_inode(leadership, inode_id, "");
  if (found.get_code() == ErrorCode::kStaleInode)
    co_return Status(ErrorCode::kNotFound, found.get_status().get_message());
  DCFS_CO_RETURN_IF_ERROR(found);
  co_return found->inode().attributes();
}

Task<Result<proto::Outcome>> link_inode(Leadership& leadership, const proto::Link::Request& request) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto parent,
                           co_await inspect_free_name(leadership, request.directory_id(), request.name()));
  DCFS_CO_ASSIGN_OR_RETURN(proto::Attributes target, co_await read_link_target(leadership, request.inode_id()));
  DCFS_CO_RETURN_IF_ERROR(
      co_await check_same_volume(leadership, request.header(), target.volume_id(), parent.attributes().volume_id()));
  NamespacePlan plan;
  plan.add_set_entry(request.directory_id(), request.name(), 0, make_entry(request.inode_id(), target.mode()));
  plan.add_change_links(request.inode_id(), 1);
  plan.add_ownership_checks(request.preconditions());
  target.set_link_count(target.link_count() + 1);
  if (get_owner_shard(request.inode_id()) != leadership.shard_id) *plan.outcome.mutable_inode() = std::move(target);
  co_return co_await execute_plan(leadership, request.header(), std::move(plan));
}

Task<Result<proto::Outcome>> remove_entry(Leadership& leadership, const proto::Remove::Request& request) {
  DCFS_CO_ASSIGN_OR_RETURN(const proto::EntryRecord entry,
                           co_await inspect_existing_entry(leadership, request.directory_id(), request.name()));
  DCFS_CO_RETURN_IF_ERROR(check_expected_entries(request.preconditions(), entry.inode_id(), /*target_id=*/0));
  DCFS_CO_RETURN_IF_ERROR(check_entry_type(entry, request.is_directory()));
  DCFS_CO_RETURN_IF_ERROR(check_not_volume_root(leadership, entry.inode_id()));
  NamespacePlan plan;
  plan.add_set_entry(request.directory_id(), request.name(), entry.inode_id(), std::nullopt);
  plan.add_change_links(entry.inode_id(), -1);
  plan.add_ownership_checks(request.preconditions());
  co_return co_await execute_plan(leadership, request.header(), std::move(plan));
}

// Runs `attempt` as a mutation of the request's name.
template <typename Request>
Task<Result<proto::Outcome>> mutate_entry(Leadership& leadership, const Request& request,
                                          Task<Result<proto::Outcome>> (*attempt)(Leadership&, const Request&)) {
  DCFS_CO_RETURN_IF_ERROR(check_local_directory(leadership, request.directory_id()));
  if (request.directory_id() == kTrashInode)
    co_return Status(ErrorCode::kNotPermitted, "only a rename may change the trash directory");
  const auto guard = co_await lock_name(leadership, request.directory_id(), request.name());
  co_return co_await run_mutation(leadership, request.header(), [&] { return attempt(leadership, request); });
}

}  // namespace

Response<proto::CreateInode> handle_request(Leadership& leadership, const proto::CreateInode::Request& request) {
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Outcome outcome, co_await mutate_entry(leadership, request, create_inode));
  proto::CreateInode::Response response;
  *response.mutable_changes() = outcome.changes();
  *response.mutable_inode() = lease_outcome_attributes(leadership, outcome.inode(), request.header().session_id());
  if (outcome.has_write_lease()) *response.mutable_write_lease() = outcome.write_lease().order();
  co_return response;
}

Response<proto::CreateInode> free_stripes_if_refused(Leadership& leadership, const proto::CreateInode::Request& request,
                                                     CredentialId credential_id,
                                                     Response<proto::CreateInode> creation) {
  const Result<proto::CreateInode::Response> response = co_await creation;
  const std::shared_ptr<Session> session = leadership.sessions.find(request.header().session_id());
  if (!is_final_error(response.get_code()) || !session || session->credential_id != credential_id) co_return response;
  // Only a logged refusal keeps a delayed copy of the request from creating the file.
  std::ignore = co_await run_mutation(leadership, request.header(),
                                      [&]() -> Task<Result<proto::Outcome>> { co_return response.get_status(); });
  const std::optional<proto::Outcome> outcome = read_outcome(leadership.get_state(), request.header());
  if (!outcome || outcome->error_code() == 0) co_return response;
  proto::ShardCommand command;
  command.mutable_header()->set_session_id(session->id);
  for (const proto::Extent& extent : request.extents()) {
    proto::Stripe& stripe = *command.mutable_commit()->add_abandoned_stripes() = extent.stripe();
    stripe.clear_access_token();
  }
  // After an error, the stripes are collected once their range of ids is closed.
  std::ignore = co_await leadership.propose(std::move(command));
  co_return response;
}

Response<proto::Link> handle_request(Leadership& leadership, const proto::Link::Request& request) {
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Outcome outcome, co_await mutate_entry(leadership, request, link_inode));
  proto::Link::Response response;
  *response.mutable_changes() = outcome.changes();
  if (outcome.has_inode()) *response.mutable_inode() = outcome.inode();
  co_return response;
}

Response<proto::Remove> handle_request(Leadership& leadership, const proto::Remove::Request& request) {
  co_return make_changes_response<proto::Remove>(co_await mutate_entry(leadership, request, remove_entry));
}

}  // namespace dcfs::metadata
