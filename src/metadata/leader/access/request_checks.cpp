#include <sys/stat.h>

#include "cluster/files/attribute_changes.h"
#include "cluster/files/file_size.h"
#include "cluster/files/ownership.h"
#include "common/file_mode.h"
#include "metadata/leader/access/team_access.h"

namespace dcfs::metadata {

Status TeamAccess::check_privilege(bool is_privileged, std::string_view operation) const {
  if (!is_privileged || !credential_.squashes_root()) return {};
  return make_error(ErrorCode::kNotPermitted, "credential {} squashes root, and does not permit {}", credential_.name(),
                    operation);
}

Status TeamAccess::squash_trash_user(proto::TrashUser& user) const {
  if (credential_.squashes_root())
    erase_elements_if(*user.mutable_group_ids(), [](uint32_t group_id) { return group_id == 0; });
  return check_privilege(user.user_id() == 0, "a purge as root");
}

Status TeamAccess::check_attribute_change(const proto::SetAttributes::Request& change,
                                          const proto::Attributes& inode) const {
  const bool changes_group = change.has_group_id() && change.group_id() != inode.group_id();
  DCFS_RETURN_IF_ERROR(check_privilege(
      (change.has_user_id() && change.user_id() != inode.user_id()) || (changes_group && change.group_id() == 0),
      "this change of ownership"));
  DCFS_RETURN_IF_ERROR(check_privilege(inode.user_id() == 0 && (change.has_permissions() || changes_group),
                                       "changing the permissions of root's files"));
  return check_privilege(S_ISREG(inode.mode()) && get_set_id_bits(S_IFREG | change.permissions()) != 0, "set-id files");
}

Task<Status> TeamAccess::check_request(proto::OpenSession::Request& request) {
  request.set_credential_id(credential_.id());
  remove_hidden_inodes(*request.mutable_open_inode_ids());
  co_return Status();
}

Task<Status> TeamAccess::check_request(proto::RenewSession::Request& request) {
  remove_hidden_inodes(*request.mutable_open_inode_ids());
  remove_hidden_inodes(*request.mutable_executed_inode_ids());
  co_return Status();
}

Task<Status> TeamAccess::check_request(proto::CloseSession::Request& /*request*/) { co_return Status(); }

Task<Status> TeamAccess::check_request(proto::WaitForRecalls::Request& /*request*/) { co_return Status(); }

Task<Status> TeamAccess::check_request(proto::ReleaseLeases::Request& request) {
  for (proto::Recall& release : *request.mutable_releases()) {
    if (release.watch_listing() != 0 && !is_visible(release.inode_id())) release.clear_watch_listing();
  }
  co_return Status();
}

Task<Status> TeamAccess::check_request(proto::Lookup::Request& request) {
  return check_inode(request.directory_id(), Access::kSearch);
}

Task<Status> TeamAccess::check_request(proto::GetAttributes::Request& request) {
  return check_inode(request.inode_id(), Access::kAttributes);
}

Task<Status> TeamAccess::check_request(proto::GetExtents::Request& request) {
  return check_inode(request.inode_id(), Access::kRead);
}

Task<Status> TeamAccess::check_request(proto::ReadDirectory::Request& request) {
  if (request.directory_id() == kRootInode) request.clear_with_attributes();
  return check_inode(request.directory_id(), Access::kRead);
}

Task<Status> TeamAccess::check_request(proto::CreateInode::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await check_inode(request.directory_id(), Access::kWrite));
  const uint32_t mode = request.mode();
  DCFS_CO_RETURN_IF_ERROR(check_privilege(request.user_id() == 0, "files of root"));
  DCFS_CO_RETURN_IF_ERROR(check_privilege(S_ISCHR(mode) || S_ISBLK(mode), "device files"));
  co_return check_privilege(S_ISREG(mode) && get_set_id_bits(mode) != 0, "set-id files");
}

Task<Status> TeamAccess::check_request(proto::Link::Request& request) {
  return check_inode(request.directory_id(), Access::kWrite);
}

Task<Status> TeamAccess::check_request(proto::Remove::Request& request) {
  return check_inode(request.directory_id(), Access::kWrite);
}

Task<Status> TeamAccess::check_request(proto::Rename::Request& request) {
  for (const InodeId directory_id : {request.source_directory_id(), request.target_directory_id()}) {
    // The handler requires that the trash entry belongs to the volume of the other directory.
    if (directory_id != kTrashInode) DCFS_CO_RETURN_IF_ERROR(co_await check_inode(directory_id, Access::kWrite));
  }
  DCFS_CO_RETURN_IF_ERROR(
      check_privilege(request.has_whiteout() && request.whiteout().user_id() == 0, "files of root"));
  if (request.target_directory_id() != kTrashInode) co_return Status();
  co_return squash_trash_user(*request.mutable_trash()->mutable_user());
}

Task<Status> TeamAccess::check_request(proto::SetAttributes::Request& request) {
  if (credential_.squashes_root() && changes_contents(request)) request.set_clear_set_id_bits(true);
  return check_inode(request.inode_id(), Access::kWrite,
                     [&](const proto::Attributes& inode) { return check_attribute_change(request, inode); });
}

// A lease for reading permits no change, because each commit is checked too.
Task<Status> TeamAccess::check_request(proto::AcquireWriteLease::Request& request) {
  return check_inode(request.inode_id(), get_lease_access(request));
}

Task<Status> TeamAccess::check_request(proto::AnnounceSize::Request& request) {
  request.mutable_header()->clear_request_id();  // It has no stored outcome.
  const FileSize size = FileSize::from_proto(request.size());
  // A change of the mode commits the writes whose size is still to be announced.
  const auto is_committed = [&] {
    const auto inode = read_inode(leadership_.get_state(), request.inode_id());
    return inode.is_ok() && size <= FileSize::from_proto(inode->attributes());
  };
  const bool is_write = size != FileSize() && !(credential_.squashes_root() && is_committed());
  return check_inode(request.inode_id(), is_write ? Access::kWrite : Access::kAttributes);
}

Task<Status> TeamAccess::check_request(proto::AllocateStripeIds::Request& /*request*/) {
  if (!std::ranges::all_of(credential_.grants(), &proto::CredentialRecord::Grant::is_read_only)) co_return Status();
  co_return make_error(ErrorCode::kReadOnly, "credential {} has only read-only access", credential_.name());
}

Task<Status> TeamAccess::check_request(proto::Commit::Request& request) {
  request.clear_attributes();
  request.clear_attribute_change();  // The client then sends a SetAttributes, which is checked.
  if (request.extents().empty()) co_return Status();
  co_return co_await check_inode(request.inode_id(), Access::kWrite);
}

Task<Status> TeamAccess::check_request(proto::GetExtendedAttributes::Request& request) {
  const Access access = request.name().starts_with("user.") ? Access::kRead : Access::kAttributes;
  DCFS_CO_RETURN_IF_ERROR(co_await check_inode(request.inode_id(), access));
  if (!credential_.squashes_root() || !request.name().starts_with("trusted.")) co_return Status();
  co_return make_error(ErrorCode::kNoAttribute, "inode {} has no such extended attribute", request.inode_id());
}

Task<Status> TeamAccess::check_request(proto::SetExtendedAttribute::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await check_inode(request.inode_id(), Access::kWrite));
  // Any writer removes the capabilities of a file.
  const bool removes_capabilities = request.name() == kCapabilitiesAttribute && !request.has_value();
  const bool is_privileged =
      request.name().starts_with("trusted.") || (request.name().starts_with("security.") && !removes_capabilities);
  co_return check_privilege(is_privileged, "security and trusted attributes");
}

Task<Status> TeamAccess::check_request(proto::SetLock::Request& request) {
  // The file of a lock may have been purged before its release.
  if (request.lock().type() == proto::FileLock::UNLOCKED && !request.test_only()) co_return Status();
  co_return co_await check_inode(request.inode_id(), request.has_lost_stores() ? Access::kWrite : Access::kAttributes);
}

Task<Status> TeamAccess::check_request(proto::ListVolumes::Request& /*request*/) { co_return Status(); }

Task<Status> TeamAccess::check_request(proto::GetShardUsage::Request& request) {
  const bool is_for_one_volume = request.is_by_user() || request.asks_for_free_bytes();
  co_return check_grant(credential_, is_for_one_volume ? request.volume_id() : 0, /*is_write=*/false);
}

Task<Status> TeamAccess::check_request(proto::SummarizeTrees::Request& request) {
  proto::SummarizeTrees::Work& work = *request.mutable_work();
  const bool has_root = std::ranges::count(work.inode_ids(), kRootInode) > 0;
  erase_elements_if(*work.mutable_inode_ids(), [this](InodeId inode_id) { return !is_visible(inode_id); });
  erase_elements_if(*work.mutable_listings(),
                    [this](const auto& listing) { return !is_visible(listing.directory_id()); });
  if (has_root) {
    for (const proto::CredentialRecord::Grant& grant : credential_.grants()) work.add_inode_ids(grant.volume_id());
  }
  co_return Status();
}

Task<Status> TeamAccess::check_request(proto::ListTrash::Request& request) {
  co_return check_grant(credential_, request.volume_id(), /*is_write=*/false);
}

Task<Status> TeamAccess::check_request(proto::PurgeTrashEntry::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_grant(credential_, request.volume_id(), /*is_write=*/true));
  co_return squash_trash_user(*request.mutable_user());
}

}  // namespace dcfs::metadata
