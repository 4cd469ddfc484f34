#include <sys/stat.h>

#include "metadata/leader/handlers/coordinator.h"
#include "metadata/leader/handlers/handlers.h"

namespace dcfs::metadata {
namespace {

// Each round of the QuotaCoordinator sends a share of each volume to each shard.
constexpr size_t kMaxVolumeCount = 1000;
constexpr Duration kMaxTrashRetention = 3650 * 24h;

Status check_root_shard(const Leadership& leadership) { return check_local_directory(leadership, kRootInode); }

Status check_settings(const proto::VolumeSettings& settings) {
  for (const auto& [name, limit] : {std::pair("byte", settings.byte_limit()), {"inode", settings.inode_limit()}}) {
    if (limit <= kMaxFileSize) continue;
    return make_error(ErrorCode::kInvalidArgument, "the {} limit {} exceeds the maximum of {}", name, limit,
                      kMaxFileSize);
  }
  if (std::cmp_less_equal(settings.trash_retention_ms(), kMaxTrashRetention / 1ms)) return {};
  return make_error(ErrorCode::kInvalidArgument, "the trash retention of {} ms exceeds the maximum of {}",
                    settings.trash_retention_ms(), format_duration(kMaxTrashRetention));
}

proto::InodeRecord make_volume_root(const proto::CreateVolume::Request& request) {
  proto::InodeRecord root;
  *root.mutable_link() = make_link_record(kRootInode, request.volume().name());
  proto::Attributes& attributes = *root.mutable_attributes();
  attributes.set_mode(S_IFDIR | (request.root().mode() & ALLPERMS));
  attributes.set_user_id(request.root().user_id());
  attributes.set_group_id(request.root().group_id());
  attributes.set_parent_id(kRootInode);
  return root;
}

Task<Status> create_volume(Leadership& leadership, const proto::CreateVolume::Request& request) {
  const std::string& name = request.volume().name();
  const KeyedMutex::Guard guard = co_await lock_name(leadership, kRootInode, name);
  DCFS_CO_ASSIGN_OR_RETURN(const auto found, co_await inspect_name(leadership, kRootInode, name));
  if (const InodeId inode_id = found.entry().inode_id(); inode_id != 0) {
    const std::optional<proto::VolumeRecord> volume = read_volume(leadership.get_state(), inode_id);
    if (!volume) co_return make_error(ErrorCode::kAlreadyExists, "/{} already exists, and is not a volume", name);
    if (volume->creation_id() == request.volume().creation_id()) co_return Status();
    co_return make_error(ErrorCode::kAlreadyExists, "volume {} already exists", name);
  }
  if (leadership.volumes.records.size() - leadership.volumes.records.count(0) >= kMaxVolumeCount) {
    co_return make_error(ErrorCode::kNoSpace, "the cluster has the maximum of {} volumes", kMaxVolumeCount);
  }
  NamespacePlan plan;
  proto::EntryRecord entry;
  entry.set_file_type(S_IFDIR);
  plan.add_set_entry(kRootInode, name, 0, entry);
  *plan.changes[kRootShard].mutable_new_inode() = make_volume_root(request);
  *plan.changes[kRootShard].mutable_new_volume() = request.volume();
  co_return (co_await execute_plan(leadership, proto::RequestHeader(), std::move(plan))).get_status();
}

}  // namespace

Response<proto::CreateVolume> handle_request(Leadership& leadership, const proto::CreateVolume::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_root_shard(leadership));
  DCFS_CO_RETURN_IF_ERROR(check_resource_name("volume", request.volume().name()));
  DCFS_CO_RETURN_IF_ERROR(check_settings(request.volume().settings()));
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  DCFS_CO_RETURN_IF_ERROR(co_await create_volume(leadership, request));
  co_await leadership.quota_coordinator.refresh_shares();
  co_return proto::CreateVolume::Response();
}

Response<proto::UpdateVolume> handle_request(Leadership& leadership, const proto::UpdateVolume::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_root_shard(leadership));
  DCFS_CO_RETURN_IF_ERROR(check_settings(request.settings()));
  proto::ShardCommand command;
  command.mutable_update_volume()->set_id(request.volume_id());
  *command.mutable_update_volume()->mutable_settings() = request.settings();
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  co_await leadership.quota_coordinator.refresh_shares();
  co_return proto::UpdateVolume::Response();
}

Response<proto::DeleteVolume> handle_request(Leadership& leadership, const proto::DeleteVolume::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_root_shard(leadership));
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  const std::optional<proto::VolumeRecord> volume = read_volume(leadership.get_state(), request.volume_id());
  if (!volume || volume->id() == 0) co_return proto::DeleteVolume::Response();
  const KeyedMutex::Guard guard = co_await lock_name(leadership, kRootInode, volume->name());
  if (!leadership.volumes.records.contains(volume->id())) co_return proto::DeleteVolume::Response();
  const std::string trash_prefix = make_trash_name(volume->id());
  if (const auto entry = leadership.volumes.trash_entries.lower_bound(trash_prefix);
      entry != leadership.volumes.trash_entries.end() && entry->first.starts_with(trash_prefix)) {
    co_return make_error(ErrorCode::kBusy,
                         "the trash of volume {0} is not empty: run `dcfs trash purge --all --wait {0}`",
                         volume->name());
  }
  NamespacePlan plan;
  plan.add_set_entry(kRootInode, volume->name(), volume->id(), std::nullopt);
  plan.add_change_links(volume->id(), -1);
  DCFS_CO_RETURN_IF_ERROR(co_await execute_plan(leadership, proto::RequestHeader(), std::move(plan)));
  co_return proto::DeleteVolume::Response();
}

Response<proto::ListVolumes> handle_request(Leadership& leadership, const proto::ListVolumes::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_root_shard(leadership));
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  QuotaCoordinator& coordinator = leadership.quota_coordinator;
  proto::ListVolumes::Response response;
  if (request.with_usage() && !leadership.volumes.records.empty()) {
    co_await coordinator.refresh_shares();
    for (const ShardId shard_id : coordinator.get_silent_shard_ids()) response.add_silent_shard_ids(shard_id);
  }
  for (const auto& [volume_id, record] : leadership.volumes.records) {
    if (volume_id == 0 || (request.volume_id() != 0 && volume_id != request.volume_id())) continue;
    proto::ListVolumes::Volume& volume = *response.add_volumes();
    *volume.mutable_record() = record;
    if (request.with_usage()) *volume.mutable_usage() = coordinator.get_usage(volume_id);
  }
  co_return response;
}

Response<proto::GetShardUsage> handle_request(Leadership& leadership, const proto::GetShardUsage::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  co_return leadership.volumes.describe_usage(request);
}

Response<proto::SetQuotaShares> handle_request(Leadership& leadership, const proto::SetQuotaShares::Request& request) {
  leadership.volumes.shares = request.shares();
  co_return proto::SetQuotaShares::Response();
}

}  // namespace dcfs::metadata
