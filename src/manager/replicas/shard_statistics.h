#pragma once

#include <map>

#include "cluster/cluster_client.h"
#include "manager/state/space_ledger.h"
#include "proto/metadata.pb.h"

namespace dcfs::manager {

// The totals of the metadata shards, polled on demand. A shard that does not answer keeps its last figures.
class ShardStatistics {
 public:
  ShardStatistics(ClusterClient& cluster, const ClusterMap& map) : cluster_(cluster), map_(map) {}

  // Uses a poll that started at most `max_age` before the call. Concurrent callers share polls.
  Task<proto::GetShardStatistics::Response> fetch_totals(Duration max_age);
  // Has the shards compact at once, for a write that waits for space, and returns what they may free.
  Task<ReclaimableSpace> request_reclamation(Duration max_age);
  // As of the last poll.
  std::vector<ShardId> list_shards_awaiting_repair() const;

 private:
  Task<> poll_shard(ShardId shard, bool expedites_compaction);

  ClusterClient& cluster_;
  const ClusterMap& map_;
  std::map<ShardId, proto::GetShardStatistics::Response> shards_;
  bool has_unanswered_poll_ = false;  // Some entry of `shards_` is missing, or older than `poll_time_`.
  TimePoint poll_time_ = TimePoint::min();
  bool expedites_compaction_ = false;  // In the next poll.
  bool was_poll_expedited_ = false;
  TaskScope polls_;
};

}  // namespace dcfs::manager
