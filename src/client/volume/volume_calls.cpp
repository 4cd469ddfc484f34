#include "client/volume/volume_calls.h"

#include "common/timeouts.h"
#include "proto/manager.pb.h"

namespace dcfs {
namespace {

template <typename Method>
Task<Result<typename Method::Response>> call_root_shard(ClusterClient& cluster, typename Method::Request request) {
  return call_shard_leader<Method>(cluster, kRootShard, std::move(request), cluster.get_outage_timeout());
}

}  // namespace

Task<Status> require_volume_support(ClusterClient& cluster) {
  if (!cluster.get_map().has_feature(features::kVolumes)) {
    // This process's map may predate a finalization that has just returned.
    DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await cluster.call_leader<proto::GetClusterStatus>(
                                                    kManagerRaftGroup, {}, timeouts::kLongCallTimeout));
    co_await cluster.wait_for_epoch(status.map_epoch(), get_time() + timeouts::kCallTimeout);
  }
  if (cluster.get_map().has_feature(features::kVolumes)) co_return Status();
  co_return make_error(ErrorCode::kUnsupported,
                       "this needs feature level {}, but the cluster is at level {}: run `dcfs upgrade finalize`",
                       features::kVolumes.level, cluster.get_map().get_feature_level().number);
}

Task<Result<proto::ListVolumes::Response>> list_volumes(ClusterClient& cluster, Duration timeout) {
  if (!cluster.get_map().has_feature(features::kVolumes)) co_return proto::ListVolumes::Response();
  proto::ListVolumes::Request request;
  request.set_with_usage(true);
  co_return co_await call_shard_leader<proto::ListVolumes>(cluster, kRootShard, std::move(request), timeout);
}

Task<Result<VolumeId>> find_volume(ClusterClient& cluster, std::string name) {
  DCFS_CO_RETURN_IF_ERROR(co_await require_volume_support(cluster));
  if (name == "/") co_return VolumeId{0};
  if (name.starts_with('/')) name.erase(0, 1);
  if (name.ends_with('/')) name.pop_back();
  DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await call_root_shard<proto::ListVolumes>(cluster, {}));
  for (const auto& volume : response.volumes()) {
    if (volume.record().name() == name) co_return volume.record().id();
  }
  co_return make_error(ErrorCode::kNotFound, "volume {:?} does not exist; `dcfs volume list` shows the volumes", name);
}

Task<Status> create_volume(ClusterClient& cluster, std::string name, proto::VolumeSettings settings,
                           proto::Ownership root) {
  DCFS_CO_RETURN_IF_ERROR(co_await require_volume_support(cluster));
  proto::CreateVolume::Request request;
  request.mutable_volume()->set_name(std::move(name));
  request.mutable_volume()->set_creation_id(get_random()());
  *request.mutable_volume()->mutable_settings() = std::move(settings);
  *request.mutable_root() = std::move(root);
  co_return (co_await call_root_shard<proto::CreateVolume>(cluster, std::move(request))).get_status();
}

Task<Status> change_volume(ClusterClient& cluster, std::string name, proto::VolumeSettings settings) {
  DCFS_CO_ASSIGN_OR_RETURN(const VolumeId volume_id, co_await find_volume(cluster, std::move(name)));
  if (volume_id == 0 && (settings.has_byte_limit() || settings.has_inode_limit())) {
    co_return Status(ErrorCode::kInvalidArgument, "/ is not a volume, and cannot have a limit");
  }
  proto::UpdateVolume::Request request;
  request.set_volume_id(volume_id);
  *request.mutable_settings() = std::move(settings);
  proto::ListVolumes::Request list_request;
  list_request.set_volume_id(volume_id);
  for (const TimePoint deadline = get_time() + cluster.get_outage_timeout();;) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto list, co_await call_root_shard<proto::ListVolumes>(cluster, list_request));
    request.clear_known_version();
    if (list.has_settings_version()) *request.mutable_known_version() = list.settings_version();
    const auto response = co_await call_root_shard<proto::UpdateVolume>(cluster, request);
    if (response.get_code() != ErrorCode::kStaleVersion || get_time() >= deadline) co_return response.get_status();
  }
}

Task<Status> delete_volume(ClusterClient& cluster, std::string name) {
  DCFS_CO_ASSIGN_OR_RETURN(const VolumeId volume_id, co_await find_volume(cluster, name));
  if (volume_id == 0) co_return Status(ErrorCode::kInvalidArgument, "/ is not a volume, and cannot be deleted");
  proto::DeleteVolume::Request request;
  request.set_volume_id(volume_id);
  const auto response = co_await call_root_shard<proto::DeleteVolume>(cluster, std::move(request));
  if (response.get_code() != ErrorCode::kDirectoryNotEmpty) co_return response.get_status();
  co_return make_error(ErrorCode::kDirectoryNotEmpty, "volume {} is not empty: delete its files first", name);
}

Task<Result<uint64_t>> query_free_quota(ClusterClient& cluster, VolumeId volume_id, ShardId shard) {
  proto::ListVolumes::Request request;
  request.set_with_usage(true);
  request.set_volume_id(volume_id);
  const auto response = co_await call_shard_leader<proto::ListVolumes>(
      cluster, kRootShard, request, shard == kRootShard ? timeouts::kNoProgressTimeout : timeouts::kPeerCallTimeout);
  if (response.is_ok()) {
    const uint64_t limit = response->volumes().empty() ? 0 : response->volumes(0).record().settings().byte_limit();
    if (limit == 0) co_return UINT64_MAX;
    const proto::Usage& usage = response->volumes(0).usage();
    co_return limit - std::min<uint64_t>(limit, usage.file_bytes() + usage.unlinked_bytes());
  }
  if (response.get_code() != ErrorCode::kTimeout || shard == kRootShard) co_return response.get_status();
  proto::GetShardUsage::Request share_request;
  share_request.set_volume_id(volume_id);
  share_request.set_asks_for_free_bytes(true);
  const auto share =
      co_await call_shard_leader<proto::GetShardUsage>(cluster, shard, share_request, timeouts::kPeerCallTimeout);
  if (share.is_ok() && share->has_free_bytes()) co_return share->free_bytes();
  co_return response.get_status();
}

void apply_volume_limits(const proto::ListVolumes::Volume& volume, struct statvfs& statistics) {
  const proto::Usage& usage = volume.usage();
  const uint64_t block_limit = divide_round_up(volume.record().settings().byte_limit(), statistics.f_frsize);
  const uint64_t block_count = divide_round_up(usage.file_bytes() + usage.unlinked_bytes(), statistics.f_frsize);
  statistics.f_blocks = block_limit > 0 ? block_limit : block_count + statistics.f_bavail;
  statistics.f_bfree = statistics.f_blocks - std::min(statistics.f_blocks, block_count);
  statistics.f_bavail = std::min(statistics.f_bavail, statistics.f_bfree);

  const uint64_t inode_limit = volume.record().settings().inode_limit();
  const auto inode_count = static_cast<uint64_t>(usage.inode_count());
  statistics.f_files = inode_limit > 0 ? inode_limit : inode_count + statistics.f_ffree;
  statistics.f_ffree = statistics.f_favail = statistics.f_files - std::min(statistics.f_files, inode_count);
}

}  // namespace dcfs
