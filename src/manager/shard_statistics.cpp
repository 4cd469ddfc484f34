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
    for (ShardId shard = map_.get_shard_count(); shard-- > 0;) polls_.spawn(poll_shard(shard));
  }
  co_await polls_.join();
  proto::GetShardStatistics::Response totals;
  for (const auto& [shard, statistics] : shards_) {
    totals.set_inode_count(totals.inode_count() + statistics.inode_count());
    totals.set_file_bytes(totals.file_bytes() + statistics.file_bytes());
    totals.set_pending_deletion_count(totals.pending_deletion_count() + statistics.pending_deletion_count());
  }
  co_return totals;
}

Task<> ShardStatistics::poll_shard(ShardId shard) {
  proto::GetShardStatistics::Request request;
  request.mutable_header()->set_shard_id(shard);
  auto response =
      co_await cluster_.call_leader<proto::GetShardStatistics>(get_raft_group_of_shard(shard), request, kPollTimeout);
  if (response.is_ok()) shards_[shard] = *std::move(response);
}

}  // namespace dcfs::manager
