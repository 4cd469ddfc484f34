#pragma once

#include <set>

#include "metadata/leader/volumes/volume_table.h"

namespace dcfs::metadata {

// Runs on the root's shard. It sums the usage of all shards, and tells each how much of a limit the others leave it.
class QuotaCoordinator {
 public:
  QuotaCoordinator(ClusterClient& cluster, const VolumeTable& volumes) : cluster_(cluster), volumes_(volumes) {}

  // Calls refresh_shares() periodically while a volume has a limit.
  Task<> refresh_periodically();
  // Waits for a round that starts after the call. Concurrent callers share rounds. Unless `volume_id` is 0, the shards
  // first finish their decided transactions, so that the usage reflects every removal that has returned.
  Task<> refresh_shares(VolumeId volume_id = 0);

  // Both are as of the last round. A shard that did not answer counts with its last known usage.
  proto::Usage get_usage(VolumeId volume_id) const;
  const std::set<ShardId>& get_silent_shard_ids() const { return silent_shard_ids_; }

 private:
  Task<> poll_shard(ShardId shard_id, VolumeId volume_id);
  std::map<ShardId, proto::SetQuotaShares::Request> compute_shares() const;
  Task<> send_shares(ShardId shard_id, proto::SetQuotaShares::Request request);

  ClusterClient& cluster_;
  const VolumeTable& volumes_;
  std::map<ShardId, std::map<VolumeId, proto::Usage>> usages_;
  std::set<ShardId> silent_shard_ids_;
  Semaphore round_lock_{1};
  uint64_t started_round_count_ = 0;
  TimePoint next_round_time_;
  VolumeId next_round_volume_id_ = 0;  // The last that a caller of the next round has passed.
};

}  // namespace dcfs::metadata
