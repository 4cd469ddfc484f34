#include "storage/pieces/stripe_resolver.h"

#include <map>
#include <span>

#include "cluster/recovery/generation.h"
#include "common/log.h"
#include "common/timeouts.h"

namespace dcfs::storage {
namespace {

constexpr size_t kMaxStripesPerCall = 1024;

struct ResolveOptions {
  OpenRanges open_ranges = OpenRanges::kKeep;
  bool is_background = false;
  std::optional<TimePoint> live_time;
};

// Sets `stripe_states` at `indexes`, whose stripes all belong to `shard`.
Task<> resolve_on_shard(ClusterClient& cluster, ShardId shard, std::span<const size_t> indexes,
                        const std::vector<StripeId>& stripes, ResolveOptions options,
                        std::vector<StripeState>& stripe_states) {
  while (!indexes.empty()) {
    const auto batch = indexes.first(std::min(indexes.size(), kMaxStripesPerCall));
    indexes = indexes.subspan(batch.size());
    proto::ResolveStripes::Request request;
    request.mutable_header()->set_shard_id(shard);
    request.set_close_ranges(options.open_ranges == OpenRanges::kClose);
    request.set_is_background(options.is_background);
    if (options.live_time) request.set_live_age_ms((get_time() - *options.live_time) / 1ms);
    for (const size_t index : batch) request.add_stripe_ids(stripes[index]);
    const auto response = co_await cluster.call_leader<proto::ResolveStripes>(
        get_raft_group_of_shard(shard), std::move(request),
        options.is_background ? timeouts::kNoProgressTimeout : timeouts::kLongCallTimeout);
    if (!response.is_ok() || static_cast<size_t>(response->stripe_states_size()) != batch.size()) {
      DCFS_LOG_DEBUG("shard {} did not resolve {} stripes: {}", shard, batch.size(), response.get_status().to_string());
      co_return;
    }
    if (!is_current_generation(cluster.get_map(), shard, response->term())) co_return;
    for (int position = 0; position < response->stripe_states_size(); ++position) {
      stripe_states[batch[position]] = response->stripe_states(position);
    }
  }
}

Task<std::vector<StripeState>> resolve_on_shards(ClusterClient& cluster, std::vector<StripeId> stripes,
                                                 ResolveOptions options) {
  std::map<ShardId, std::vector<size_t>> indexes_by_shard;
  for (size_t index = 0; index < stripes.size(); ++index) {
    indexes_by_shard[get_owner_shard(stripes[index])].push_back(index);
  }
  std::vector<StripeState> stripe_states(stripes.size(), proto::ResolveStripes::UNDECIDED);
  TaskScope scope;
  for (const auto& [shard, indexes] : indexes_by_shard) {
    scope.spawn(resolve_on_shard(cluster, shard, indexes, stripes, options, stripe_states));
  }
  co_await scope.join();
  co_return stripe_states;
}

Task<std::vector<StripeState>> resolve_on_primary(ClusterClient& cluster, std::vector<StripeId> stripes,
                                                  ResolveOptions options) {
  return cluster.call_on_primary([stripes = std::move(stripes), options](ClusterClient& primary) mutable {
    return resolve_on_shards(primary, std::move(stripes), options);
  });
}

}  // namespace

Task<std::vector<StripeState>> resolve_stripes(ClusterClient& cluster, std::vector<StripeId> stripes,
                                               OpenRanges open_ranges) {
  return resolve_on_primary(cluster, std::move(stripes), {.open_ranges = open_ranges});
}

Task<std::vector<StripeState>> resolve_stripes_in_background(ClusterClient& cluster, std::vector<StripeId> stripes,
                                                             std::optional<TimePoint> live_time) {
  return resolve_on_primary(cluster, std::move(stripes), {.is_background = true, .live_time = live_time});
}

}  // namespace dcfs::storage
