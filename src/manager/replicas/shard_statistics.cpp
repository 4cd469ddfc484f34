#include "manager/replicas/shard_statistics.h"

#include "placement/space.h"

namespace dcfs::manager {
namespace {

constexpr Duration kPollTimeout = 400ms;

}  // namespace

Task<proto::GetShardStatistics::Response> ShardStatistics::fetch_totals(Duration max_age) {
  const TimePoint earliest_time = get_time() - max_age;
  const auto needs_poll = [&] { return poll_time_ < earliest_time || (expedites_compaction_ && !was_poll_expedited_); };
  if (needs_poll()) co_await polls_.join();
  if (needs_poll()) {
    poll_time_ = get_time();
    has_unanswered_poll_ = false;
    was_poll_expedited_ = std::exchange(expedites_compaction_, false);
    for (ShardId shard = map_.get_shard_count(); shard-- > 0;) polls_.spawn(poll_shard(shard, was_poll_expedited_));
  }
  co_await polls_.join();
  proto::GetShardStatistics::Response totals;
  for (const auto& [shard, statistics] : shards_) {
    totals.set_inode_count(totals.inode_count() + statistics.inode_count());
    totals.set_file_bytes(totals.file_bytes() + statistics.file_bytes());
    totals.set_pinned_raw_bytes(totals.pinned_raw_bytes() + statistics.pinned_raw_bytes());
    totals.set_stripe_count(totals.stripe_count() + statistics.stripe_count());
  }
  co_return totals;
}

Task<ReclaimableSpace> ShardStatistics::request_reclamation(Duration max_age) {
  expedites_compaction_ = true;
  co_await fetch_totals(max_age);
  ReclaimableSpace reclaimable;
  // The earlier answer of such a shard does not show its latest deletions.
  if (has_unanswered_poll_) reclaimable.pending_bytes += placement::kUnknownSize;
  for (const auto& [shard, statistics] : shards_) {
    reclaimable.pending_bytes += statistics.reclaimable_raw_bytes();
    reclaimable.orphan_bytes += statistics.orphan_raw_bytes();
    if (statistics.has_reclaimable_raw_bytes()) continue;
    // A server of feature level 2 reports no sizes.
    if (statistics.has_pending_compaction()) reclaimable.pending_bytes += placement::kUnknownSize;
    if (statistics.pending_deletion_count() > 0) reclaimable.orphan_bytes += placement::kUnknownSize;
  }
  co_return reclaimable;
}

std::vector<ShardId> ShardStatistics::list_shards_awaiting_repair() const {
  std::vector<ShardId> shards;
  for (const auto& [shard, statistics] : shards_) {
    if (statistics.awaits_repair()) shards.push_back(shard);
  }
  return shards;
}

Task<> ShardStatistics::poll_shard(ShardId shard, bool expedites_compaction) {
  proto::GetShardStatistics::Request request;
  request.mutable_header()->set_shard_id(shard);
  request.set_expedites_compaction(expedites_compaction);
  auto response =
      co_await cluster_.call_leader<proto::GetShardStatistics>(get_raft_group_of_shard(shard), request, kPollTimeout);
  has_unanswered_poll_ |= !response.is_ok();
  if (response.is_ok()) shards_[shard] = *std::move(response);
}

}  // namespace dcfs::manager
