#include "manager/shard_statistics.h"

namespace dcfs::manager {
namespace {

constexpr Duration kPollTimeout = 400ms;

}  // namespace

Task<proto::GetShardStatistics::Response> ShardStatistics::fetch_totals(Duration max_age) {
  const TimePoint earliest_time = get_time() - max_age;
  if (poll_time_ < earliest_time) co_await polls_.join();
  if (poll_time_ < earliest_time) {
    poll_time_ = get_time();
    const bool expedites_compaction = std::exchange(expedites_compaction_, false);
    for (ShardId shard = map_.get_shard_count(); shard-- > 0;) polls_.spawn(poll_shard(shard, expedites_compaction));
  }
  co_await polls_.join();
  proto::GetShardStatistics::Response totals;
  for (const auto& [shard, statistics] : shards_) {
    totals.set_inode_count(totals.inode_count() + statistics.inode_count());
    totals.set_file_bytes(totals.file_bytes() + statistics.file_bytes());
    totals.set_pinned_raw_bytes(totals.pinned_raw_bytes() + statistics.pinned_raw_bytes());
    totals.set_stripe_count(totals.stripe_count() + statistics.stripe_count());
    totals.set_pending_deletion_count(totals.pending_deletion_count() + statistics.pending_deletion_count());
    totals.set_has_pending_compaction(totals.has_pending_compaction() || statistics.has_pending_compaction());
  }
  co_return totals;
}

Task<Reclamation> ShardStatistics::request_reclamation(Duration max_age) {
  expedites_compaction_ = true;
  const proto::GetShardStatistics::Response totals = co_await fetch_totals(max_age);
  if (totals.has_pending_compaction()) co_return Reclamation::kCompaction;
  co_return totals.pending_deletion_count() > 0 ? Reclamation::kDeletion : Reclamation::kNone;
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
  if (response.is_ok()) shards_[shard] = *std::move(response);
}

}  // namespace dcfs::manager
