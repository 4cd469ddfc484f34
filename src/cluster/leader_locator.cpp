#include "cluster/leader_locator.h"

#include <algorithm>
#include <functional>
#include <set>

namespace dcfs {
namespace {

constexpr Duration kQueryTimeout = 1s;
// How long the presumed leader has to answer before the other replicas are asked too.
constexpr Duration kLeaderHeadStart = 100ms;
// A search asks again at this interval, so that a silent replica does not delay news of an election.
constexpr Duration kQueryInterval = 100ms;
constexpr Duration kSearchDuration = 1s;
constexpr Duration kDirectQueryInterval = 2s;
// Bounds the queries that a replica gets from all servers together, at two searches for each, to 5,000 per second.
constexpr Duration kQueryIntervalPerServer = 400us;
// How long the map's server may go without relaying an answer before the replicas are asked directly.
constexpr Duration kMapServerSilence = 200ms;
// The same, for a leader that the replicas follow. The map's server may be cut off from it, as a server that is its own
// source certainly is, and must find another route before its heartbeats are overdue.
constexpr Duration kRelayedLeaderSilence = 300ms;
// The manager is founded on the servers with the lowest ids, which usually come first.
constexpr size_t kPreferredSeedCount = 5;
// If most replicas have not answered by then, they are asked through other servers.
constexpr Duration kIndirectQueryDelay = 300ms;
constexpr size_t kRelaysPerRound = 4;
constexpr size_t kMaxEagerRelayServerCount = 32;
constexpr uint64_t kRoundsPerLargeClusterRelay = 8;

}  // namespace

LeaderLocator::LeaderLocator(RpcEndpoint& endpoint, const ClusterMap& map, std::vector<Address> seeds)
    : endpoint_(endpoint), map_(map), seeds_(std::move(seeds)) {}

Route LeaderLocator::get_leader(RaftGroupId raft_group) {
  Group& group = groups_[raft_group];
  const auto* record = map_.get_raft_groups().find(raft_group);
  if (record != nullptr && group.first_term < record->generation().first_term()) {
    // A leader of the previous generation may still answer.
    group.first_term = record->generation().first_term();
    if (group.leader_term < group.first_term) group.leader = {};
  }
  if (record != nullptr && group.leader.destination.empty()) group.leader.destination = record->leader_address();
  if (!group.leader.relay.empty() && get_time() >= group.next_direct_query_time) {
    group.next_direct_query_time = get_time() + kDirectQueryInterval;
    searches_.spawn([this, raft_group, route = Route{group.leader.destination}]() -> Task<> {
      co_await query_replica(raft_group, route);
    });
  }
  return group.leader;
}

void LeaderLocator::record_response(RaftGroupId raft_group, const Route& route) {
  Group& group = groups_[raft_group];
  if (group.leader == route) group.last_response_time = get_time();
}

void LeaderLocator::verify_leader(RaftGroupId raft_group, Duration silence) {
  if (get_time() - groups_[raft_group].last_response_time >= silence) start_search(raft_group, true);
}

Task<> LeaderLocator::search_leader(RaftGroupId raft_group, TimePoint deadline) {
  start_search(raft_group, false);
  Group& group = groups_[raft_group];
  while (group.is_searching && co_await group.changed.wait_until(deadline)) {
  }
}

Task<bool> LeaderLocator::wait_for_change(RaftGroupId raft_group, Route route, TimePoint deadline) {
  Group& group = groups_[raft_group];
  while (group.leader == route) {
    if (!co_await group.changed.wait_until(deadline)) co_return false;
  }
  co_return true;
}

void LeaderLocator::start_search(RaftGroupId raft_group, bool ask_leader_first) {
  if (std::exchange(groups_[raft_group].is_searching, true)) return;
  searches_.spawn(run_search(raft_group, ask_leader_first));
}

Task<> LeaderLocator::run_search(RaftGroupId raft_group, bool ask_leader_first) {
  Group& group = groups_[raft_group];
  group.answering_replicas.clear();
  bool is_found = false;
  Condition found;
  const TimePoint relay_time = get_time() + kLeaderHeadStart;
  std::set<Route> pending;
  TaskScope queries;
  const std::function<void(const Route&)> start_query = [&](const Route& route) {
    if (!pending.insert(route).second) return;
    queries.spawn([&, route]() -> Task<> {
      const std::optional<Route> leader = co_await query_replica(raft_group, route);
      if (leader == route) {
        is_found = true;
        found.notify_all();
      } else if (leader && get_time() >= relay_time) {
        start_query(*leader);
      }
      pending.erase(route);
    });
  };

  if (ask_leader_first && !group.leader.destination.empty()) {
    start_query(group.leader);
    co_await found.wait_until(get_time() + kLeaderHeadStart);
  }
  const TimePoint start_time = get_time();
  Address relay = group.failed_search_count == 0 ? map_server_ : Address();
  while (!is_found && get_time() < start_time + kSearchDuration) {
    const bool is_leader_silent = group.last_leader_report_time >= start_time + kRelayedLeaderSilence;
    if (is_leader_silent || get_time() >= std::max(start_time, group.last_replica_response_time) + kMapServerSilence)
      relay.clear();
    for (const Address& address : list_candidates(raft_group)) start_query({address, address == relay ? "" : relay});
    if (get_time() >= start_time + kIndirectQueryDelay)
      std::ranges::for_each(list_indirect_routes(raft_group), start_query);
    co_await found.wait_until(get_time() + get_query_interval(group));
  }
  group.failed_search_count = is_found ? 0 : group.failed_search_count + 1;
  // The next search asks the seeds too.
  if (!is_found) group.leader_term = 0;
  group.is_searching = false;
  group.changed.notify_all();
}

std::vector<Address> LeaderLocator::list_candidates(RaftGroupId raft_group) {
  Group& group = groups_[raft_group];
  std::vector<Address> candidates = group.reported_members;
  const auto* record = map_.get_raft_groups().find(raft_group);
  if (record != nullptr) {
    for (const auto& member : record->members()) candidates.push_back(member.address());
  }
  // The map names the shards' replicas, but the manager has to be found without it.
  if (raft_group == kManagerRaftGroup && (record == nullptr || group.leader_term == 0)) {
    candidates.insert(candidates.end(), seeds_.begin(), seeds_.begin() + std::min(kPreferredSeedCount, seeds_.size()));
    // Asking all seeds at once would cost a connection from every server to each of them.
    candidates.push_back(seeds_[(seed_offset_ + group.failed_search_count) % seeds_.size()]);
  }
  return candidates;
}

Duration LeaderLocator::get_query_interval(const Group& group) const {
  // Servers can wait for minutes until their cluster is initialized.
  if (map_.get_epoch() == 0)
    return std::min<Duration>(kQueryInterval * (1 + 2 * group.failed_search_count), kSearchDuration);
  return std::max<Duration>(kQueryInterval, kQueryIntervalPerServer * map_.get_servers().get_records().size());
}

// A server that is cut off from all replicas of one group can still lead another.
std::vector<Route> LeaderLocator::list_indirect_routes(RaftGroupId raft_group) {
  Group& group = groups_[raft_group];
  const auto* record = map_.get_raft_groups().find(raft_group);
  const auto& servers = map_.get_servers().get_records();
  std::vector<Route> routes;
  if (record == nullptr || 2 * std::ssize(group.answering_replicas) > record->members_size()) return routes;
  // In a large cluster, a busy replica is the likelier cause, and each relay costs every caller a connection.
  const bool is_large = servers.size() > kMaxEagerRelayServerCount;
  if (is_large && get_random()() % kRoundsPerLargeClusterRelay != 0) return routes;
  if (is_large) group.last_relay_id = std::next(servers.begin(), get_random()() % servers.size())->first;
  for (size_t count = 0; count < std::min(is_large ? 1 : kRelaysPerRound, servers.size()); ++count) {
    auto relay = servers.upper_bound(group.last_relay_id);
    if (relay == servers.end()) relay = servers.begin();
    group.last_relay_id = relay->first;
    const Address& destination = record->members(get_random()() % record->members_size()).address();
    if (relay->second.state() == proto::UP) routes.push_back({destination, relay->second.address()});
  }
  return routes;
}

Task<std::optional<Route>> LeaderLocator::query_replica(RaftGroupId raft_group, Route route) {
  proto::GetRaftStatus::Request request;
  request.set_raft_group_id(raft_group);
  const auto status = co_await call_on_route<proto::GetRaftStatus>(endpoint_, route, request, kQueryTimeout);
  Group& group = groups_[raft_group];
  if (status.is_ok()) group.answering_replicas.insert(route.destination);
  if (!status.is_ok() || status->term() < std::max(group.leader_term, group.first_term)) co_return std::nullopt;
  group.last_replica_response_time = get_time();
  if (!status->leader_address().empty()) group.last_leader_report_time = get_time();
  if (!status->leader_address().empty() || group.reported_members.empty()) {
    group.reported_members.clear();
    for (const auto& member : status->members()) group.reported_members.push_back(member.address());
  }
  if (!status->is_leader()) {
    if (status->leader_address().empty()) co_return std::nullopt;
    co_return Route{status->leader_address(), route.relay.empty() ? route.destination : route.relay};
  }
  group.leader = {status->leader_address().empty() ? route.destination : status->leader_address(), route.relay};
  group.leader_term = status->term();
  group.last_response_time = get_time();
  group.changed.notify_all();
  co_return route;
}

}  // namespace dcfs
