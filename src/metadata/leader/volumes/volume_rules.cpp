#include "metadata/leader/volumes/volume_rules.h"

#include <sys/stat.h>

#include "common/timeouts.h"
#include "metadata/leader/handlers/namespace_plan.h"

namespace dcfs::metadata {
namespace {

Status make_volume_root_error(InodeId inode_id) {
  return make_error(ErrorCode::kNotPermitted, "directory {} is the root of a volume, and cannot be moved or removed",
                    inode_id);
}

// Returns false for id 0, too.
Task<Result<bool>> has_volume_record(Leadership& leadership, VolumeId volume_id) {
  if (volume_id == 0) co_return false;
  if (leadership.shard_id == kRootShard) co_return leadership.volumes.records.contains(volume_id);
  proto::ListVolumes::Request request;
  request.set_volume_id(volume_id);
  DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await leadership.call_shard<proto::ListVolumes>(
                                                    kRootShard, std::move(request), timeouts::kLongCallTimeout));
  co_return !response.volumes().empty();
}

}  // namespace

Task<Status> check_same_volume(Leadership& leadership, const proto::RequestHeader& header, VolumeId source_volume_id,
                               VolumeId target_volume_id) {
  if (source_volume_id == target_volume_id) co_return Status();
  const Status error(ErrorCode::kCrossVolume, "the source and the target are in different volumes");
  // A team's grant of a lost volume gives no access to other inodes.
  if (const auto session = leadership.sessions.find(header.session_id()); !session || session->credential_id != 0) {
    co_return error;
  }
  for (const VolumeId volume_id : {source_volume_id, target_volume_id}) {
    DCFS_CO_ASSIGN_OR_RETURN(const bool exists, co_await has_volume_record(leadership, volume_id));
    if (exists) co_return error;
  }
  co_return Status();
}

Status check_not_volume_root(const Leadership& leadership, InodeId inode_id) {
  return leadership.volumes.records.contains(inode_id) ? make_volume_root_error(inode_id) : Status();
}

Task<Status> check_rename_volumes(Leadership& leadership, const proto::Rename::Request& request,
                                  const proto::EntryRecord& source, const proto::InspectInode::Response& target) {
  DCFS_CO_RETURN_IF_ERROR(check_not_volume_root(leadership, source.inode_id()));
  if (request.source_directory_id() != request.target_directory_id()) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto parent, read_inode(leadership.get_state(), request.source_directory_id()));
    DCFS_CO_RETURN_IF_ERROR(co_await check_same_volume(leadership, request.header(), parent.attributes().volume_id(),
                                                       target.inode().attributes().volume_id()));
  }
  const InodeId replaced_id = target.entry().inode_id();
  if (request.target_directory_id() != kRootInode || !S_ISDIR(target.entry().file_type()) ||
      get_owner_shard(replaced_id) != kRootShard) {
    co_return Status();
  }
  const auto replaced = co_await inspect_inode(leadership, replaced_id, "");
  // The step on the target's entry detects that the directory was removed.
  if (replaced.get_code() == ErrorCode::kStaleInode) co_return Status();
  DCFS_CO_RETURN_IF_ERROR(replaced);
  co_return is_volume_root(replaced->inode().attributes()) ? make_volume_root_error(replaced_id) : Status();
}

}  // namespace dcfs::metadata
