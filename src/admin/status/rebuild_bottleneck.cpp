#include "admin/status/rebuild_bottleneck.h"

#include <algorithm>
#include <array>

#include "admin/status/server_activity.h"

namespace dcfs {
namespace {

constexpr uint32_t kMajorityPercent = 50;
// With at most one in this many servers at work, their speed decides and not that of the cluster.
constexpr size_t kMinServersPerStraggler = 4;

}  // namespace

RebuildBottleneck find_rebuild_bottleneck(const proto::GetClusterStatus::Response& status) {
  using Activity = proto::ServerActivity;
  if (!status.is_rebuild_active()) return {};
  RebuildBottleneck bottleneck;
  std::vector<ServerId> working_servers;
  size_t server_count = 0;
  std::array<uint64_t, kWaitCauseCount> waits{};
  uint64_t client_percent_sum = 0;
  for (const auto& server : status.servers()) {
    const Activity& activity = server.activity();
    if (server.record().state() != proto::UP || activity.recent_wait_percent_size() < kWaitCauseCount) continue;
    ++server_count;
    for (int cause = 0; cause < kWaitCauseCount; ++cause) waits[cause] += activity.recent_wait_percent(cause);
    client_percent_sum += activity.recent_client_percent();
    if (activity.recent_wait_percent(Activity::NO_TASK) < kMajorityPercent)
      working_servers.push_back(server.record().id());
    if (std::ranges::any_of(server.drives(), &proto::GetClusterStatus::Drive::is_slow))
      bottleneck.slow_servers.push_back(server.record().id());
  }

  const auto [resource_wait, resource] = std::max<std::pair<uint64_t, std::string_view>>(
      {{waits[Activity::SOURCE_LINK] + waits[Activity::OWN_LINK] + waits[Activity::CREDIT] +
            waits[Activity::DESTINATION],
        "links"},
       {waits[Activity::SOURCE_DRIVE] + waits[Activity::OWN_DRIVE], "drives"},
       {waits[Activity::CORE], "cores"}});
  const auto are_few = [&](const auto& servers) { return kMinServersPerStraggler * servers.size() <= server_count; };
  // When a shared resource is overloaded, drives all over the cluster seem slow.
  if (!are_few(bottleneck.slow_servers)) bottleneck.slow_servers.clear();
  // At the start, few servers work because the others have yet to get their tasks.
  const bool is_past_halfway = 2 * status.rebuild_remaining_bytes() <= status.rebuild_total_bytes();
  if (!working_servers.empty() && are_few(working_servers) && is_past_halfway) {
    bottleneck.limited_by = "slow_servers";
    bottleneck.slow_servers.insert(bottleneck.slow_servers.end(), working_servers.begin(), working_servers.end());
    std::ranges::sort(bottleneck.slow_servers);
    bottleneck.slow_servers.erase(std::ranges::unique(bottleneck.slow_servers).begin(), bottleneck.slow_servers.end());
  } else if (resource_wait > 0) {
    bottleneck.limited_by = client_percent_sum > kMajorityPercent * server_count ? "client_load" : resource;
  }
  return bottleneck;
}

}  // namespace dcfs
