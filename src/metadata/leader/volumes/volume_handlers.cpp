#include <sys/stat.h>

#include "metadata/leader/handlers/coordinator.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/handlers/participant.h"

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
  // Other creations wait until the count includes this one.
  const KeyedMutex::Guard count_guard = co_await leadership.key_mutex.lock(make_key(Table::kVolumes));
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

// Includes the prepared renames into the trash, whose source may be gone already.
bool has_trash_entry(const Leadership& leadership, VolumeId volume_id) {
  const std::string prefix = make_trash_name(volume_id);
  const std::string key_prefix = make_name_key(Table::kEntries, kTrashInode, prefix);
  bool has_entry = false;
  leadership.get_state().scan(key_prefix, make_prefix_end(key_prefix), [&](std::string_view, std::string_view) {
    has_entry = true;
    return false;
  });
  scan_prefix(leadership.get_state(), make_key(Table::kPrepared), [&](std::string_view, std::string_view value) {
    const auto prepared = parse_record<proto::PreparedRecord>(value);
    has_entry |= std::ranges::any_of(prepared.change().steps(), [&](const proto::NamespaceStep& step) {
      return step.inode_id() == kTrashInode && step.set_entry().has_entry() &&
             step.set_entry().name().starts_with(prefix);
    });
  });
  return has_entry;
}

// If the applied state passes, the trash is also empty after all pending log entries: a rename into it needs a source
// that was applied before. So the deletion must be the next proposal.
Status check_volume_is_empty(const Leadership& leadership, const proto::VolumeRecord& volume) {
  if (has_trash_entry(leadership, volume.id())) {
    return make_error(ErrorCode::kBusy, "the trash of volume {0} is not empty: run `dcfs trash purge --all --wait {0}`",
                      volume.name());
  }
  DCFS_ASSIGN_OR_RETURN(const auto root, read_inode(leadership.get_state(), volume.id()));
  if (root.entry_count() == 0) return {};
  return make_error(ErrorCode::kDirectoryNotEmpty, "volume {} has {} entries", volume.name(), root.entry_count());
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
  uint64_t& last_update_count = leadership.volumes.last_update_counts[request.volume_id()];
  if (const auto& version = request.known_version();
      request.has_known_version() &&
      (version.term() != leadership.term || version.update_count() < last_update_count)) {
    co_return make_error(ErrorCode::kStaleVersion, "volume {} may have changed after known_version",
                         request.volume_id());
  }
  last_update_count = ++leadership.volumes.update_count;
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
  NamespacePlan plan;
  plan.add_set_entry(kRootInode, volume->name(), volume->id(), std::nullopt);
  plan.add_change_links(volume->id(), -1);
  plan.check_before_commit = [&]() -> Task<Status> { co_return check_volume_is_empty(leadership, *volume); };
  DCFS_CO_RETURN_IF_ERROR(co_await execute_plan(leadership, proto::RequestHeader(), std::move(plan)));
  co_return proto::DeleteVolume::Response();
}

Response<proto::ListVolumes> handle_request(Leadership& leadership, const proto::ListVolumes::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_root_shard(leadership));
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  QuotaCoordinator& coordinator = leadership.quota_coordinator;
  proto::ListVolumes::Response response;
  response.mutable_settings_version()->set_term(leadership.term);
  response.mutable_settings_version()->set_update_count(leadership.volumes.update_count);
  if (request.with_usage() && !leadership.volumes.records.empty()) {
    co_await coordinator.refresh_shares(request.volume_id());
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
  // The periodic polls of all volumes must not depend on other shards.
  if (request.volume_id() != 0 && !request.asks_for_free_bytes())
    DCFS_CO_RETURN_IF_ERROR(co_await finish_decided_transactions(leadership));
  co_return leadership.volumes.describe_usage(request);
}

Response<proto::SetQuotaShares> handle_request(Leadership& leadership, const proto::SetQuotaShares::Request& request) {
  leadership.volumes.shares = request.shares();
  co_return proto::SetQuotaShares::Response();
}

}  // namespace dcfs::metadata
