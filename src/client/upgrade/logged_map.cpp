#include "client/upgrade/logged_map.h"

#include "cluster/map/group_loader.h"

namespace dcfs::client {
namespace {

// Limits the copies while the map keeps changing.
constexpr Duration kMinLogInterval = 1s;

}  // namespace

Task<> log_each_map(ClusterClient& cluster, RestartLog& log) {
  const ClusterMap& map = cluster.get_map();
  while (true) {
    const uint64_t epoch = map.get_epoch();
    // A client's own map has at least these groups.
    if (const proto::MapDelta delta = map.has_feature(features::kPartialMaps)
                                          ? map.make_partial_delta(ClusterClient::kDefaultInitialGroupCount)
                                          : map.make_delta(0);
        delta.epoch() == epoch) {
      log.put({RestartRecord::kClusterMap, {}}, delta);
    } else {
      log.erase({RestartRecord::kClusterMap, {}});
    }
    co_await sleep_for(kMinLogInterval);
    co_await cluster.wait_for_epoch(epoch + 1, TimePoint::max());
  }
}

std::optional<proto::MapDelta> find_logged_map(std::shared_ptr<char> memory, size_t size) {
  RestartLog log;
  log.attach(std::move(memory), size);
  std::optional<proto::MapDelta> map;
  for (const RestartLog::Entry& record : log.list_entries(RestartRecord::kClusterMap)) record.decode(map.emplace());
  return map;
}

}  // namespace dcfs::client
