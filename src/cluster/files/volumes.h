#pragma once

#include "cluster/cluster_client.h"
#include "proto/volumes.pb.h"

// What clients and shards share about volumes. See docs/operator/teams.md.
namespace dcfs {

namespace features {
// Inodes belong to volumes, shards count their usage, and the root's shard has a trash directory.
inline constexpr Feature kVolumes{4};
}  // namespace features

// Stores the records and the root directories of all volumes.
inline constexpr ShardId kRootShard = get_owner_shard(kRootInode);
// The parent of all trash entries. It has no name, and no counter reaches its id.
inline constexpr InodeId kTrashInode = make_sharded_id(kRootShard + 1, 0) - 1;

inline bool is_volume_root(const proto::Attributes& attributes) {
  return attributes.volume_id() == attributes.inode_id();
}

// Adds `factor` times `usage` to `total`.
void add_usage(proto::Usage& total, const proto::Usage& usage, int factor = 1);

// Checks the name of a volume or a credential. `kind` names it in the error.
Status check_resource_name(std::string_view kind, std::string_view name);

// Calls the leader of `shard_id` without a session.
template <typename Method>
Task<Result<typename Method::Response>> call_shard_leader(ClusterClient& cluster, ShardId shard_id,
                                                          typename Method::Request request, Duration timeout) {
  request.mutable_header()->set_shard_id(shard_id);
  return cluster.call_leader<Method>(get_raft_group_of_shard(shard_id), std::move(request), timeout);
}

}  // namespace dcfs
