#include "admin/upgrade/upgrade.h"

#include "admin/bootstrap.h"
#include "common/timeouts.h"
#include "manager/membership/upgrade_rules.h"
#include "proto/metadata.pb.h"
#include "proto/recovery.pb.h"

namespace dcfs {

Task<Status> finalize_upgrade(ClusterClient& cluster, std::optional<uint32_t> min_client_level) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await get_cluster_status(cluster, timeouts::kLongCallTimeout));
  // A leader that reports no level lacks the method, so the call would only time out.
  if (status.feature_level() == 0) co_return manager::check_servers_support(status, kMaxFeatureLevel);
  proto::FinalizeUpgrade::Request request;
  request.set_target_level(kMaxFeatureLevel.number);
  if (min_client_level) request.set_min_client_level(*min_client_level);
  const auto response =
      co_await cluster.call_leader<proto::FinalizeUpgrade>(kManagerRaftGroup, request, timeouts::kLongCallTimeout);
  // A leader of an earlier release refuses the level without naming the servers to upgrade.
  if (response.get_code() == ErrorCode::kInvalidArgument)
    DCFS_CO_RETURN_IF_ERROR(manager::check_servers_support(status, kMaxFeatureLevel));
  DCFS_CO_RETURN_IF_ERROR(response);

  // The restore of an earlier backup reads the levels from the drives. A drive that misses this call copies them from
  // the map later.
  proto::StoreFloors::Request floors;
  floors.set_cluster_level(request.target_level());
  floors.set_min_client_level(request.min_client_level());
  std::vector<Task<Result<proto::StoreFloors::Response>>> calls;
  for (const proto::GetClusterStatus::Server& server : status.servers()) {
    if (server.record().state() != proto::UP) continue;
    calls.push_back(cluster.get_endpoint().call<proto::StoreFloors>(server.record().data_address(), floors));
  }
  co_await when_all(std::move(calls));
  co_return Status();
}

Task<Result<std::set<std::string>>> list_outdated_client_hosts(ClusterClient& cluster) {
  DCFS_CO_RETURN_IF_ERROR(co_await cluster.wait_for_map(timeouts::kCallTimeout));
  std::set<std::string> hosts;
  for (ShardId shard = 0; shard < cluster.get_map().get_shard_count(); ++shard) {
    proto::GetShardStatistics::Request request;
    request.mutable_header()->set_shard_id(shard);
    request.set_lists_outdated_clients(true);
    DCFS_CO_ASSIGN_OR_RETURN(const auto statistics,
                             co_await cluster.call_leader<proto::GetShardStatistics>(get_raft_group_of_shard(shard),
                                                                                     request, timeouts::kCallTimeout));
    hosts.insert(statistics.outdated_client_hosts().begin(), statistics.outdated_client_hosts().end());
  }
  co_return hosts;
}

}  // namespace dcfs
