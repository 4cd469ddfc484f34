#pragma once

#include "cluster/cluster_client.h"
#include "proto/recovery.pb.h"

namespace dcfs::recovery {

using PageVisitor = std::function<Task<Status>(proto::StatePage)>;

// A snapshot that a server holds of its replica.
struct RemoteExport {
  // Visits the keys in [begin_key, end_key). Every table of every state machine begins below the default `end_key`.
  Task<Status> visit_pages(PageVisitor visitor, std::string begin_key = "", std::string end_key = "\xff") const;
  // An export that is not closed expires.
  Task<> close() const;

  RpcEndpoint* endpoint = nullptr;
  Route route;
  RaftGroupId raft_group = 0;
  uint64_t id = 0;
  proto::LogPosition position;
};

Task<Result<RemoteExport>> open_export(RpcEndpoint& endpoint, Route route, RaftGroupId raft_group,
                                       proto::OpenStateExport::Kind kind);
// Visits the state of the replica at `address` as it would be if its whole log were committed.
Task<Status> read_survivor(RpcEndpoint& endpoint, Address address, RaftGroupId raft_group, PageVisitor visitor);
// Exports the manager, at index 0, and every shard, all as of one instant. Clients wait for about two round trips.
// If `accept` returns an error for the exports, it tries again with new ones.
Task<Result<std::vector<RemoteExport>>> open_consistent_exports(
    ClusterClient& cluster, std::function<Task<Status>(const std::vector<RemoteExport>&)> accept = nullptr);
// Never returns. It keeps the exports from expiring while others are read.
Task<> keep_exports_open(const std::vector<RemoteExport>& exports);
Task<> close_exports(const std::vector<RemoteExport>& exports);

}  // namespace dcfs::recovery
