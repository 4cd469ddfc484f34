#include "metadata/leader/handlers/namespace_plan.h"

#include <sys/stat.h>

#include "common/timeouts.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/recall.h"
#include "metadata/leader/trash/trash.h"
#include "metadata/state/namespace_change.h"

namespace dcfs::metadata {
namespace {

using proto::InspectInode;

Response<InspectInode> inspect_local_inode(Leadership& leadership, const InspectInode::Request& request) {
  if (request.inode_id() == kTrashInode) DCFS_CO_RETURN_IF_ERROR(co_await ensure_trash_directory(leadership));
  DCFS_CO_ASSIGN_OR_RETURN(
      const Claim claim, co_await leadership.claims.acquire_unless_in_doubt(request.inode_id(), ClaimMode::kRead, {},
                                                                            DirectoryAccess::for_name(request.name())));
  InspectInode::Response response;
  DCFS_CO_ASSIGN_OR_RETURN(*response.mutable_inode(), read_inode(leadership.get_state(), request.inode_id()));
  *response.mutable_entry() = read_entry(leadership.get_state(), request.inode_id(), request.name());
  co_return response;
}

}  // namespace

void NamespacePlan::add_set_entry(InodeId directory_id, const std::string& name, InodeId expected_inode_id,
                                  const std::optional<proto::EntryRecord>& entry) {
  proto::NamespaceStep::SetEntry& step = *add_step(directory_id).mutable_set_entry();
  step.set_name(name);
  step.set_expected_inode_id(expected_inode_id);
  if (entry) *step.mutable_entry() = *entry;
}

proto::NamespaceStep::ChangeLinks& NamespacePlan::add_change_links(InodeId inode_id, int link_delta) {
  proto::NamespaceStep::ChangeLinks& step = *add_step(inode_id).mutable_change_links();
  step.set_link_delta(link_delta);
  return step;
}

void NamespacePlan::add_parent_check(InodeId directory_id, InodeId expected_parent_id) {
  add_step(directory_id).set_expected_parent_id(expected_parent_id);
}

proto::NamespaceStep& NamespacePlan::add_step(InodeId inode_id) {
  proto::NamespaceStep& step = *changes[get_owner_shard(inode_id)].add_steps();
  step.set_inode_id(inode_id);
  return step;
}

void NamespacePlan::add_ownership_checks(const proto::Preconditions& preconditions) {
  for (const proto::Ownership& ownership : preconditions.ownerships()) {
    const auto change = changes.find(get_owner_shard(ownership.inode_id()));
    if (change == changes.end()) continue;
    for (proto::NamespaceStep& step : *change->second.mutable_steps()) {
      if (step.inode_id() == ownership.inode_id()) *step.mutable_expected_ownership() = ownership;
    }
  }
}

proto::LinkRecord make_link_record(InodeId directory_id, const std::string& name) {
  proto::LinkRecord link;
  link.set_directory_id(directory_id);
  link.set_name(name);
  return link;
}

proto::InodeRecord make_inode(const proto::CreateInode::Request& request, const proto::InodeRecord& parent) {
  const bool inherits_group = (parent.attributes().mode() & S_ISGID) != 0;
  uint32_t mode = request.mode() & (S_IFMT | ALLPERMS);
  proto::InodeRecord inode;
  *inode.mutable_link() = make_link_record(request.directory_id(), request.name());
  proto::Attributes& attributes = *inode.mutable_attributes();
  if (S_ISDIR(mode)) {
    if (inherits_group) mode |= S_ISGID;
    attributes.set_parent_id(request.directory_id());
  } else if (S_ISLNK(mode)) {
    attributes.set_symlink_target(request.symlink_target());
    attributes.set_size(request.symlink_target().size());
  } else if (S_ISCHR(mode) || S_ISBLK(mode)) {
    attributes.set_device_number(request.device_number());
  }
  attributes.set_mode(mode);
  attributes.set_volume_id(parent.attributes().volume_id());
  attributes.set_user_id(request.user_id());
  attributes.set_group_id(inherits_group ? parent.attributes().group_id() : request.group_id());
  return inode;
}

proto::EntryRecord make_entry(InodeId inode_id, uint32_t mode) {
  proto::EntryRecord entry;
  entry.set_inode_id(inode_id);
  entry.set_file_type(mode & S_IFMT);
  return entry;
}

Status check_name(const std::string& name) {
  if (name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kNameTooLong, "name has {} bytes, expected at most {}", name.size(), kMaxNameLength);
  }
  if (name.empty() || name == "." || name == ".." || name.find_first_of(std::string_view("/\0", 2)) != name.npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name is empty, \".\" or \"..\", or contains a slash or a null byte");
  }
  return {};
}

Status check_local_directory(const Leadership& leadership, InodeId directory_id) {
  if (get_owner_shard(directory_id) == leadership.shard_id) return {};
  return make_error(ErrorCode::kInvalidArgument, "directory {} does not belong to shard {}", directory_id,
                    leadership.shard_id);
}

Status check_entry_type(const proto::EntryRecord& entry, bool expects_directory) {
  if (S_ISDIR(entry.file_type()) == expects_directory) return {};
  if (expects_directory) return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory", entry.inode_id());
  return make_error(ErrorCode::kIsDirectory, "inode {} is a directory", entry.inode_id());
}

Status check_expected_entries(const proto::Preconditions& preconditions, InodeId source_id, InodeId target_id) {
  if ((preconditions.has_source_inode_id() && preconditions.source_inode_id() != source_id) ||
      (preconditions.has_target_inode_id() && preconditions.target_inode_id() != target_id)) {
    return {ErrorCode::kPreconditionFailed, "a name refers to another inode than the expected one"};
  }
  return {};
}

Response<InspectInode> inspect_inode(Leadership& leadership, InodeId inode_id, std::string name) {
  InspectInode::Request request;
  request.set_inode_id(inode_id);
  request.set_name(std::move(name));
  const ShardId owner_id = get_owner_shard(inode_id);
  if (owner_id == leadership.shard_id) co_return co_await inspect_local_inode(leadership, request);
  co_return co_await leadership.call_shard<InspectInode>(owner_id, std::move(request), timeouts::kLongCallTimeout);
}

Response<InspectInode> inspect_name(Leadership& leadership, InodeId directory_id, std::string name) {
  DCFS_CO_RETURN_IF_ERROR(check_name(name));
  DCFS_CO_ASSIGN_OR_RETURN(auto found, co_await inspect_inode(leadership, directory_id, std::move(name)));
  DCFS_CO_RETURN_IF_ERROR(check_live_directory(found.inode().attributes()));
  co_return found;
}

Task<Result<proto::EntryRecord>> inspect_existing_entry(Leadership& leadership, InodeId directory_id,
                                                        std::string name) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto found, co_await inspect_name(leadership, directory_id, std::move(name)));
  if (found.entry().inode_id() != 0) co_return found.entry();
  co_return make_error(ErrorCode::kNotFound, "directory {} has no such entry", directory_id);
}

Response<InspectInode> handle_request(Leadership& leadership, const InspectInode::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  co_return co_await inspect_local_inode(leadership, request);
}

Task<KeyedMutex::Guard> lock_name(Leadership& leadership, InodeId directory_id, const std::string& name) {
  return leadership.key_mutex.lock(make_name_key(Table::kEntries, directory_id, name));
}

std::map<InodeId, PlannedClaim> plan_claims(const proto::NamespaceChange& change, bool is_participant) {
  std::map<InodeId, PlannedClaim> claims;
  for (const proto::NamespaceStep& step : change.steps()) {
    PlannedClaim& claim = claims[step.inode_id()];
    claim.modifies_inode |= !step.has_expected_parent_id();
    claim.access.changes_links |= step.has_change_links();
    if (step.has_set_entry()) claim.access.add_name(step.set_entry().name());
    if (is_participant) {
      claim.mode = claim.access.changes_links ? ClaimMode::kExclusive : ClaimMode::kPreparedEntries;
    } else {
      claim.mode = claim.modifies_inode ? ClaimMode::kUpdate : ClaimMode::kRead;
    }
  }
  return claims;
}

Task<Result<std::vector<Claim>>> claim_change(Leadership& leadership, const proto::NamespaceChange& change,
                                              SessionId requester_id, bool is_participant) {
  const std::map<InodeId, PlannedClaim> planned_claims = plan_claims(change, is_participant);
  std::vector<Claim> claims;
  claims.reserve(planned_claims.size());
  for (const auto& [inode_id, planned] : planned_claims) {
    DCFS_CO_ASSIGN_OR_RETURN(
        Claim claim, co_await leadership.claims.acquire_unless_in_doubt(inode_id, planned.mode, {}, planned.access));
    claims.push_back(std::move(claim));
  }
  for (const auto& [inode_id, planned] : planned_claims) {
    if (planned.modifies_inode) co_await recall_read_leases(leadership, inode_id, requester_id);
  }
  // Fences a writer that has crashed, whose session would otherwise keep the space of the deleted file for minutes.
  for (const proto::NamespaceStep& step : change.steps()) {
    if (step.change_links().link_delta() < 0 &&
        leadership.write_leases.has_other_holder(step.inode_id(), requester_id)) {
      leadership.scope.spawn(wait_for_buffered_writes(leadership, step.inode_id()));
    }
  }
  co_return claims;
}

}  // namespace dcfs::metadata
