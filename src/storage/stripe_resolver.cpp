#include "storage/stripe_resolver.h"

#include <map>
#include <span>

#include "cluster/generation.h"
#include "common/log.h"

namespace dcfs::storage {
namespace {

constexpr Duration kResolveTimeout = 10s;
constexpr size_t kMaxStripesPerCall = 1024;

// Sets `fates` at `indexes`, whose stripes all belong to `shard`.
Task<> resolve_on_shard(ClusterClient& cluster, ShardId shard, std::span<const size_t> indexes,
                        const std::vector<StripeId>& stripes, OpenRanges open_ranges, std::vector<Fate>& fates) {
  while (!indexes.empty()) {
    const auto batch = indexes.first(std::min(indexes.size(), kMaxStripesPerCall));
    indexes = indexes.subspan(batch.size());
    proto::ResolveStripes::Request request;
    request.mutable_header()->set_shard_id(shard);
    request.set_close_ranges(open_ranges == OpenRanges::kClose);
    for (const size_t index : batch) request.add_stripe_ids(stripes[index]);
    const auto response = co_await cluster.call_leader<proto::ResolveStripes>(get_raft_group_of_shard(shard),
                                                                              std::move(request), kResolveTimeout);
    if (!response.is_ok() || static_cast<size_t>(response->fates_size()) != batch.size()) {
      DCFS_LOG_DEBUG("shard {} did not resolve {} stripes: {}", shard, batch.size(), response.get_status().to_string());
      co_return;
    }
    if (!is_current_generation(cluster.get_map(), shard, response->term())) co_return;
    for (int position = 0; position < response->fates_size(); ++position) {
      fates[batch[position]] = response->fates(position);
    }
  }
}

}  // namespace

Task<std::vector<Fate>> resolve_stripes(ClusterClient& cluster, std::vector<StripeId> stripes, OpenRanges open_ranges) {
  std::map<ShardId, std::vector<size_t>> indexes_by_shard;
  for (size_t index = 0; index < stripes.size(); ++index) {
    indexes_by_shard[get_owner_shard(stripes[index])].push_back(index);
  }
  std::vector<Fate> fates(stripes.size(), proto::ResolveStripes::UNDECIDED);
  TaskScope scope;
  for (const auto& [shard, indexes] : indexes_by_shard) {
    scope.spawn(resolve_on_shard(cluster, shard, indexes, stripes, open_ranges, fates));
  }
  co_await scope.join();
  co_return fates;
}

}  // namespace dcfs::storage
