#include "admin/clients/client_calls.h"

#include "admin/bootstrap.h"
#include "admin/recovery/drive_marks.h"
#include "cluster/recovery/generation.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

// It covers the expiry of a session, the invalidation of a large page cache, and a failover.
constexpr Duration kEvictionTimeout = 1min;

// Afterwards the map has all shards.
Task<Status> require_client_identities(ClusterClient& cluster) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await get_cluster_status(cluster, timeouts::kLongCallTimeout));
  co_await cluster.wait_for_epoch(status.map_epoch(), get_time() + timeouts::kLongCallTimeout);
  if (cluster.get_map().has_feature(features::kClientIdentities)) co_return Status();
  co_return make_error(ErrorCode::kUnsupported, "this command needs feature level {}: run `dcfs upgrade finalize`",
                       features::kClientIdentities.level);
}

template <typename Method>
Task<Result<typename Method::Response>> call_shard(ClusterClient& cluster, ShardId shard, ClientId id, Duration timeout,
                                                   typename Method::Request request = {}) {
  request.mutable_header()->set_shard_id(shard);
  request.set_client_id(id);
  return cluster.call_leader<Method>(get_raft_group_of_shard(shard), std::move(request), timeout, timeout / 2);
}

template <typename Method>
auto call_all_shards(ClusterClient& cluster, ClientId id, Duration timeout) {
  std::vector<Task<Result<typename Method::Response>>> calls;
  calls.reserve(cluster.get_map().get_shard_count());
  for (ShardId shard = 0; shard < cluster.get_map().get_shard_count(); ++shard)
    calls.push_back(call_shard<Method>(cluster, shard, id, timeout));
  return when_all(std::move(calls));
}

Task<Result<proto::ListClients::Response>> fetch_page(ClusterClient& cluster, ClientId after_id) {
  proto::ListClients::Request request;
  request.set_after_id(after_id);
  return cluster.call_leader<proto::ListClients>(kManagerRaftGroup, request, timeouts::kNoProgressTimeout,
                                                 timeouts::kLongCallTimeout);
}

// An idle client has no session, and a paused one sends no reports.
Task<Status> check_client_exists(ClusterClient& cluster, ClientId id) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto page, co_await fetch_page(cluster, id - 1));
  if (!page.clients().empty() && page.clients(0).id() == id) co_return Status();
  Status failure =
      make_error(ErrorCode::kNotFound, "no client has the id {}; see `dcfs client list`", format_client_id(id));
  for (const auto& response : co_await call_all_shards<proto::InspectClient>(cluster, id, timeouts::kLongCallTimeout)) {
    if (response.is_ok() && response->is_known()) co_return Status();
    if (!response.is_ok()) failure = response.get_status();
  }
  co_return failure;
}

}  // namespace

Task<Result<proto::ListClients::Response>> list_clients(ClusterClient& cluster) {
  proto::ListClients::Response list;
  for (ClientId after_id = 0;; after_id = list.clients().rbegin()->id()) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto page, co_await fetch_page(cluster, after_id));
    list.MergeFrom(page);
    if (page.clients().empty()) co_return list;
  }
}

Task<Result<std::vector<proto::InspectClient::File>>> list_client_files(ClusterClient& cluster, ClientId id) {
  if (!cluster.get_map().has_feature(features::kClientIdentities))
    DCFS_CO_RETURN_IF_ERROR(co_await require_client_identities(cluster));
  std::vector<proto::InspectClient::File> files;
  for (ShardId shard = 0; shard < cluster.get_map().get_shard_count(); ++shard) {
    proto::InspectClient::Request request;
    for (request.set_after_inode_id(0);; request.set_after_inode_id(files.back().inode_id())) {
      DCFS_CO_ASSIGN_OR_RETURN(const auto page, co_await call_shard<proto::InspectClient>(
                                                    cluster, shard, id, timeouts::kNoProgressTimeout, request));
      if (page.files().empty()) break;
      files.insert(files.end(), page.files().begin(), page.files().end());
    }
  }
  co_return files;
}

Task<Status> evict_client(ClusterClient& cluster, ClientId id) {
  DCFS_CO_RETURN_IF_ERROR(co_await require_client_identities(cluster));
  // A recovery forgets the sessions, and may have lost the eviction of a client that is still silent.
  if (!has_unchecked_recovery(cluster.get_map())) DCFS_CO_RETURN_IF_ERROR(co_await check_client_exists(cluster, id));
  for (const auto& response : co_await call_all_shards<proto::EvictClient>(cluster, id, kEvictionTimeout))
    DCFS_CO_RETURN_IF_ERROR(response.get_status().add_context("the eviction is incomplete, so repeat the command"));
  const Status marked = co_await recovery::mark_eviction(cluster, id);
  DCFS_CO_RETURN_IF_ERROR(marked.add_context("a recovery could undo the eviction, so repeat the command"));
  proto::RecordEviction::Request request;
  request.set_client_id(id);
  const auto response =
      co_await cluster.call_leader<proto::RecordEviction>(kManagerRaftGroup, request, kEvictionTimeout);
  co_return response.get_status().add_context("the client is evicted, but the manager may still list it");
}

}  // namespace dcfs
