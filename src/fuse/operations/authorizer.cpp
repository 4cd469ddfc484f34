#include "fuse/operations/authorizer.h"

#include <unistd.h>

#include <fstream>

#include "cluster/access/team_credentials.h"
#include "cluster/files/ownership.h"
#include "common/file_mode.h"
#include "fuse/coherence/calls/call_classifier.h"
#include "fuse/procfs/permission_calls.h"
#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {
namespace {

Identity read_identity(const Request& request, const proto::Attributes& inode) {
  const fuse_ctx& caller = request.get_caller();
  if (request.is_squashed()) return {caller.uid, {caller.gid}, /*capabilities=*/0};
  // A caller outside the PID namespace has no entry in /proc. Nor does that show the credentials which the kernel
  // substitutes for a thread's, such as those of an overlay's creator, who is root or the root of a user namespace.
  const bool is_substituted = get_file_system_user_id(caller.pid).value_or(caller.uid) != caller.uid;
  const bool is_root = caller.uid == 0 ? caller.pid == 0 || is_substituted
                                       : is_substituted && get_root_user_id(caller.pid) == caller.uid &&
                                             are_owners_mapped(caller.pid, inode.user_id(), inode.group_id());
  if (is_root) return {caller.uid, {caller.gid}, Identity::kAllCapabilities};
  return {caller.uid, request.list_caller_groups(), get_capabilities(caller.pid, inode.user_id(), inode.group_id())};
}

}  // namespace

Task<Result<Authorizer::Subject>> Authorizer::load_subject(NodeId node) {
  if (auto cached = state_.ownerships.find_unambiguous_attributes(node, /*may_overlap_update=*/true);
      cached && trusts_kernel_) {
    co_return Subject{*std::move(cached), {request_.get_caller().uid, {}, Identity::kAllCapabilities}};
  }
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes inode,
                           co_await file_system_.get_attributes(state_.nodes.get_inode(node), RemoteWrites::kIgnored));
  co_return Subject{inode, read_identity(request_, inode)};
}

Task<Status> Authorizer::check_access(NodeId node, int access) {
  if (const auto cached = state_.ownerships.find_unambiguous_attributes(node, /*may_overlap_update=*/true);
      cached && trusts_kernel_) {
    *preconditions_.add_ownerships() = make_ownership(*cached);
    co_return {};
  }
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes inode,
                           co_await file_system_.get_attributes(state_.nodes.get_inode(node), RemoteWrites::kIgnored));
  co_return check_access(inode, access);
}

Task<Status> Authorizer::check_open(NodeId node, int access) {
  if (!request_.is_squashed() && state_.ownerships.find_unambiguous_attributes(node, /*may_overlap_update=*/false))
    co_return {};
  co_return co_await check_access(node, access);
}

Status Authorizer::check_access(const proto::Attributes& inode, int access) {
  *preconditions_.add_ownerships() = make_ownership(inode);
  // Most modes give the answer without the groups and capabilities, which take several reads of /proc.
  const auto is_permitted = [&](std::vector<gid_t> groups) {
    return Identity(request_.get_caller().uid, std::move(groups), 0).check_access(inode, access).is_ok();
  };
  if (is_permitted({}) && is_permitted({inode.group_id()})) return {};
  return read_identity(request_, inode).check_access(inode, access);
}

// The other namespaces need a capability, whatever the inode.
Task<Status> Authorizer::check_extended_attribute(NodeId node, std::string_view name, int access) {
  if (!name.starts_with(kUserNamespace)) {
    if (!request_.is_squashed()) co_return {};
    co_return co_await check_squashed_attribute(node, name, access);
  }
  DCFS_CO_ASSIGN_OR_RETURN(const Subject subject, co_await load_subject(node));
  subject.identity.require_ownership(subject.inode, preconditions_);
  co_return subject.identity.check_user_attribute_access(subject.inode, access);
}

// The kernel has seen root's capabilities. It removes those of a file on behalf of a writer, and of an owner who
// changes its group. The shard refuses to set them.
Task<Status> Authorizer::check_squashed_attribute(NodeId node, std::string_view name, int access) {
  if (access == R_OK) {
    if (!name.starts_with("trusted.")) co_return {};
    co_return make_error(ErrorCode::kNoAttribute, "squashed root cannot read extended attribute {}", name);
  }
  if (name != kCapabilitiesAttribute && (name.starts_with("trusted.") || name.starts_with("security.")))
    co_return make_error(ErrorCode::kNotPermitted, "squashed root cannot change extended attribute {}", name);
  DCFS_CO_ASSIGN_OR_RETURN(const Subject subject, co_await load_subject(node));
  subject.identity.require_ownership(subject.inode, preconditions_);
  if (subject.identity.check_access(subject.inode, W_OK).is_ok()) co_return {};
  co_return subject.identity.check_owner(subject.inode);
}

Task<Status> Authorizer::check_permission_call(const proto::Attributes& inode, Semaphore& workers) {
  if (!request_.is_squashed()) co_return {};
  const Identity identity = read_identity(request_, inode);
  // The kernel lets not even root execute a file without an execute bit.
  const bool may_be_executed = S_ISDIR(inode.mode()) || (inode.mode() & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  if (identity.check_access(inode, R_OK | W_OK | (may_be_executed ? X_OK : 0)).is_ok()) co_return {};
  const pid_t thread_id = request_.get_caller().pid;
  const std::optional<SystemCall> system_call = co_await wait_for_system_call(thread_id, workers);
  const std::optional<PermissionCall> call = system_call ? parse_permission_call(*system_call) : std::nullopt;
  if (!call || identity.check_access(inode, call->access | (S_ISDIR(inode.mode()) ? X_OK : 0)).is_ok()) co_return {};
  // The request can also be for a directory on the path, or come from an overlay.
  const auto access = std::make_shared<int>(0);
  co_await state_.notifier.run_function([access, thread_id, call = *call, device = state_.device, inode] {
    *access = find_required_access(thread_id, call, device, inode);
  });
  co_return identity.check_access(inode, *access);
}

Task<Status> Authorizer::check_link_source(NodeId node) {
  if (!request_.is_squashed() || std::ifstream("/proc/sys/fs/protected_hardlinks").get() == '0') co_return {};
  DCFS_CO_ASSIGN_OR_RETURN(const Subject subject, co_await load_subject(node));
  co_return subject.identity.check_link_source(subject.inode);
}

Task<Status> Authorizer::check_removal(NodeId directory, std::string name) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto inode, co_await check_entry({directory, name}, /*changes_parent=*/false));
  if (inode) preconditions_.set_source_inode_id(*inode);
  co_return {};
}

Task<Status> Authorizer::check_rename(DirectoryNodes::Location source, DirectoryNodes::Location target,
                                      bool is_exchange) {
  const bool changes_parent = state_.nodes.get_inode(source.parent) != state_.nodes.get_inode(target.parent);
  DCFS_CO_ASSIGN_OR_RETURN(const auto source_inode, co_await check_entry(source, changes_parent));
  DCFS_CO_ASSIGN_OR_RETURN(const auto target_inode, co_await check_entry(target, changes_parent && is_exchange));
  if (source_inode) preconditions_.set_source_inode_id(*source_inode);
  if (target_inode) preconditions_.set_target_inode_id(*target_inode);
  co_return {};
}

// The name may refer to another inode than the one that the kernel has checked.
Task<Result<std::optional<InodeId>>> Authorizer::check_entry(DirectoryNodes::Location entry, bool changes_parent) {
  DCFS_CO_ASSIGN_OR_RETURN(const Subject directory, co_await load_subject(entry.parent));
  DCFS_CO_RETURN_IF_ERROR(directory.identity.check_access(directory.inode, W_OK | X_OK));
  directory.identity.require_ownership(directory.inode, preconditions_);
  const bool is_restricted = directory.identity.is_restricted_by_sticky_bit(directory.inode);
  if (!is_restricted && !changes_parent) co_return std::optional<InodeId>();

  const auto inode = co_await file_system_.lookup(directory.inode.inode_id(), entry.name, RemoteWrites::kIgnored);
  if (inode.get_code() == ErrorCode::kNotFound) co_return std::optional<InodeId>(0);
  DCFS_CO_RETURN_IF_ERROR(inode);
  if (is_restricted) {
    const Identity identity = read_identity(request_, *inode);
    DCFS_CO_RETURN_IF_ERROR(identity.check_owner(*inode).add_context("the directory is sticky"));
    identity.require_ownership(*inode, preconditions_);
  }
  // A directory that moves has its ".." changed.
  if (changes_parent && S_ISDIR(inode->mode())) DCFS_CO_RETURN_IF_ERROR(check_access(*inode, W_OK));
  co_return std::optional(inode->inode_id());
}

Task<Status> Authorizer::check_changes(NodeId node, proto::SetAttributes::Request& changes, int field_mask,
                                       bool has_handle) {
  // With these, the kernel sends its cached mode less the set-id bits, which could undo another client's chmod.
  const bool changes_owner = changes.has_user_id() || changes.has_group_id();
  if (changes.has_size()) changes.set_clear_set_id_bits(request_.get_caller().uid != 0 || changes.has_permissions());
  if (changes.has_size() || changes_owner) changes.clear_permissions();
  if (changes.has_size()) {
    if (!has_handle) DCFS_CO_RETURN_IF_ERROR(co_await check_access(node, W_OK));
    *changes.mutable_preconditions() = preconditions_;
    co_return {};
  }
  DCFS_CO_ASSIGN_OR_RETURN(const Subject subject, co_await load_subject(node));
  // The kernel clears the set-id bits in this way on behalf of any writer.
  const uint32_t mode = subject.inode.mode();
  if (changes.has_permissions() && get_set_id_bits(mode) != 0 &&
      changes.permissions() == (mode & ALLPERMS & ~get_set_id_bits(mode)) &&
      !subject.identity.check_owner(subject.inode).is_ok()) {
    changes.clear_permissions();
    changes.set_clear_set_id_bits(true);
  }
  constexpr int kTouchFields = FUSE_SET_ATTR_ATIME_NOW | FUSE_SET_ATTR_MTIME_NOW;
  co_return subject.identity.authorize_changes(subject.inode, changes, (field_mask & kTouchFields) == kTouchFields);
}

bool Authorizer::should_repeat(const Status& result) {
  trusts_kernel_ = false;
  preconditions_.Clear();
  return result.get_code() == ErrorCode::kPreconditionFailed;
}

}  // namespace dcfs::fuse
