#include "metadata/leader/volumes/quota_coordinator.h"

#include "common/timeouts.h"

namespace dcfs::metadata {
namespace {

constexpr Duration kRefreshInterval = timeouts::kSessionRenewalInterval;
// Bounds the load that statfs calls and refused writes put on the shards.
constexpr Duration kMinRoundInterval = kRefreshInterval / 10;
// A silent shard delays the shares of the others by this much.
constexpr Duration kShardCallTimeout = timeouts::kStallTimeout;

}  // namespace

Task<> QuotaCoordinator::refresh_periodically() {
  const auto has_limit = [](const auto& entry) {
    return entry.second.settings().byte_limit() > 0 || entry.second.settings().inode_limit() > 0;
  };
  while (true) {
    co_await sleep_for(kRefreshInterval);
    if (std::ranges::any_of(volumes_.records, has_limit)) co_await refresh_shares();
  }
}

Task<> QuotaCoordinator::refresh_shares(VolumeId volume_id) {
  if (volume_id != 0) next_round_volume_id_ = volume_id;
  const uint64_t earlier_round_count = started_round_count_;
  const Semaphore::Permit lock = co_await round_lock_.acquire();
  if (started_round_count_ > earlier_round_count) co_return;
  co_await sleep_until(next_round_time_);
  next_round_time_ = get_time() + kMinRoundInterval;
  ++started_round_count_;
  const VolumeId round_volume_id = std::exchange(next_round_volume_id_, 0);
  TaskScope calls;
  for (ShardId shard_id = 0; shard_id < std::max(cluster_.get_map().get_shard_count(), 1U); ++shard_id) {
    calls.spawn(poll_shard(shard_id, round_volume_id));
  }
  co_await calls.join();
  for (auto& [shard_id, request] : compute_shares()) {
    if (!silent_shard_ids_.contains(shard_id)) calls.spawn(send_shares(shard_id, std::move(request)));
  }
  co_await calls.join();
}

proto::Usage QuotaCoordinator::get_usage(VolumeId volume_id) const {
  proto::Usage total;
  for (const auto& [shard_id, usages] : usages_) {
    if (usages.contains(volume_id)) add_usage(total, usages.at(volume_id));
  }
  return total;
}

Task<> QuotaCoordinator::poll_shard(ShardId shard_id, VolumeId volume_id) {
  // With a volume id the response still has all volumes, but it depends on the coordinators of the shard's
  // transactions. So the other call answers for a shard that has one in doubt.
  std::vector<Task<Result<proto::GetShardUsage::Response>>> calls;
  calls.push_back(call_shard_leader<proto::GetShardUsage>(cluster_, shard_id, {}, kShardCallTimeout));
  if (volume_id != 0) {
    proto::GetShardUsage::Request request;
    request.set_volume_id(volume_id);
    calls.push_back(call_shard_leader<proto::GetShardUsage>(cluster_, shard_id, request, kShardCallTimeout));
  }
  const auto responses = co_await when_all(std::move(calls));
  const auto& response = responses.back().is_ok() ? responses.back() : responses.front();
  if (!response.is_ok()) {
    silent_shard_ids_.insert(shard_id);
    co_return;
  }
  silent_shard_ids_.erase(shard_id);
  auto& usages = usages_[shard_id] = {};
  for (const proto::UserUsage& entry : response->usages()) usages[entry.volume_id()] = entry.usage();
}

std::map<ShardId, proto::SetQuotaShares::Request> QuotaCoordinator::compute_shares() const {
  std::map<ShardId, proto::SetQuotaShares::Request> requests;
  for (const auto& [shard_id, usages] : usages_) requests.try_emplace(shard_id);
  for (const auto& [volume_id, volume] : volumes_.records) {
    const auto byte_limit = static_cast<int64_t>(volume.settings().byte_limit());
    const auto inode_limit = static_cast<int64_t>(volume.settings().inode_limit());
    if (byte_limit == 0 && inode_limit == 0) continue;
    const proto::Usage total = get_usage(volume_id);
    for (const auto& [shard_id, usages] : usages_) {
      proto::Usage others = total;
      if (usages.contains(volume_id)) add_usage(others, usages.at(volume_id), -1);
      proto::SetQuotaShares::Share& share = (*requests[shard_id].mutable_shares())[volume_id];
      if (byte_limit > 0) share.set_max_bytes(byte_limit - others.file_bytes() - others.unlinked_bytes());
      if (inode_limit > 0) share.set_max_inode_count(inode_limit - others.inode_count());
    }
  }
  return requests;
}

// After a failure, the next round sends them again.
Task<> QuotaCoordinator::send_shares(ShardId shard_id, proto::SetQuotaShares::Request request) {
  std::ignore =
      co_await call_shard_leader<proto::SetQuotaShares>(cluster_, shard_id, std::move(request), kShardCallTimeout);
}

}  // namespace dcfs::metadata
