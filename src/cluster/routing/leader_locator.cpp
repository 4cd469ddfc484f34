#include "cluster/routing/leader_locator.h"

#include <algorithm>
#include <bit>

#include "cluster/recovery/lineage.h"
#include "common/timeouts.h"
#include "proto/rpc.pb.h"
#include "runtime/rpc/peer_health.h"

namespace dcfs {
namespace {

// How long the presumed leader has to answer before the other replicas are asked too.
constexpr Duration kLeaderSilence = timeouts::kMinSilenceTimeout;
// The longest head start is one election timeout.
constexpr int kMaxDelayFactor = timeouts::kMaxElectionTimeout / kLeaderSilence;
// A search asks again at this interval, so that a silent replica does not delay the discovery of an election.
constexpr Duration kQueryInterval = timeouts::kRaftHeartbeatInterval;
constexpr Duration kSearchDuration = 1s;
constexpr Duration kDirectQueryInterval = 2s;
// Bounds the queries that a replica gets from all servers together, at two searches for each, to 5,000 per second.
constexpr Duration kQueryIntervalPerServer = 400us;
// How long the map's server may go without relaying an answer before the replicas are asked directly.
constexpr Duration kMapServerSilence = 2 * kLeaderSilence;
// Replaces kMapServerSilence for a leader that the replicas follow. The map's server may be cut off from it, as a
// server that is its own source certainly is, and must find another route before its heartbeats are overdue.
constexpr Duration kRelayedLeaderSilence = 3 * kLeaderSilence;
// The manager is bootstrapped on the servers with the lowest ids, which usually come first.
constexpr size_t kPreferredSeedCount = 5;
// If most replicas have not answered by then, they are asked through other servers.
constexpr Duration kIndirectQueryDelay = 3 * kLeaderSilence;
constexpr size_t kRelaysPerRound = 4;
// After this many rounds in vain, relays are used only once per search.
constexpr uint64_t kRoundsPerSearch = kSearchDuration / kQueryInterval;
constexpr Duration kSuggestionLifetime = timeouts::kIoErrorDeadline;

}  // namespace

LeaderLocator::LeaderLocator(RpcEndpoint& endpoint, const ClusterMap& map, std::vector<Address> seeds)
    : endpoint_(endpoint), map_(map), seeds_(std::move(seeds)) {}

void LeaderLocator::suggest_manager_replica(const Address& address) {
  std::erase_if(suggestion_times_, [](const auto& entry) { return entry.second + kSuggestionLifetime < get_time(); });
  suggestion_times_[address] = get_time();
}

void LeaderLocator::update_first_term(RaftGroupId raft_group) {
  Group& group = groups_[raft_group];
  const uint64_t first_term = map_.get_latest_first_term(raft_group);
  if (std::exchange(group.first_term, first_term) == first_term || group.leader_term >= first_term) return;
  // A leader of the previous generation may still answer.
  group.leader = {};
  group.leader_term = 0;
  group.reported_members.clear();
  group.changed.notify_all();
}

Route LeaderLocator::get_leader(RaftGroupId raft_group) {
  Group& group = groups_[raft_group];
  const auto* record = map_.get_raft_groups().find(raft_group);
  update_first_term(raft_group);
  if (record != nullptr && group.leader.destination.empty() && record->generation().first_term() == group.first_term)
    group.leader.destination = record->leader_address();
  if (!group.leader.relay.empty() && get_time() >= group.next_direct_query_time) {
    group.next_direct_query_time = get_time() + kDirectQueryInterval;
    start_query(raft_group, {group.leader.destination});
  }
  return group.leader;
}

void LeaderLocator::record_response(RaftGroupId raft_group, const Route& route) {
  Group& group = groups_[raft_group];
  if (group.leader != route) return;
  group.last_response_time = get_time();
  group.election_wait.record_leader();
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

bool LeaderLocator::is_election_waiting(RaftGroupId raft_group) const {
  const auto group = groups_.find(raft_group);
  return group != groups_.end() && get_time() < group->second.election_wait.get_last_time() + kSearchDuration;
}

TimePoint LeaderLocator::get_last_contact_time(RaftGroupId raft_group) const {
  const auto group = groups_.find(raft_group);
  if (group == groups_.end()) return {};
  return std::max(group->second.last_response_time, group->second.last_replica_response_time);
}

Duration LeaderLocator::get_congested_round_trip() const {
  return get_time() < last_late_answer_time_ + timeouts::kLongCallTimeout ? late_round_trip_ : 0s;
}

// One late answer among timely ones comes from a paused replica or a healed partition, and says nothing of the link.
void LeaderLocator::record_round_trip(TimePoint send_time) {
  const TimePoint now = get_time();
  if (now - send_time < timeouts::kStallTimeout) {
    last_timely_answer_time_ = now;
    late_round_trip_ = 0s;
  } else if (last_timely_answer_time_ < send_time) {
    last_late_answer_time_ = now;
    late_round_trip_ = std::min(now - send_time, timeouts::kCallTimeout);
  }
}

bool LeaderLocator::is_other_rehearsal(uint64_t rehearsal_lineage_id) const {
  const std::optional<uint64_t> own_id = stored_lineage_id_ ? stored_lineage_id_ : find_lineage_id(map_);
  return rehearsal_lineage_id != 0 ? own_id != rehearsal_lineage_id : get_lineage(map_).is_rehearsal;
}

void LeaderLocator::start_search(RaftGroupId raft_group, bool ask_leader_first) {
  if (std::exchange(groups_[raft_group].is_searching, true)) return;
  searches_.spawn(run_search(raft_group, ask_leader_first));
}

Task<> LeaderLocator::run_search(RaftGroupId raft_group, bool ask_leader_first) {
  Group& group = groups_[raft_group];
  group.answering_replicas.clear();
  group.refusing_server.clear();
  group.is_found = false;
  const Address previous_leader = group.leader.destination;
  const TimePoint search_time = get_time();
  group.relay_time = search_time + group.delay_factor * kLeaderSilence;
  if (ask_leader_first && !group.leader.destination.empty()) {
    start_query(raft_group, group.leader);
    co_await group.found.wait_until(group.relay_time);
  }
  const TimePoint start_time = get_time();
  Address relay = group.failed_search_count == 0 ? map_server_ : Address();
  while (!group.is_found && get_time() < start_time + kSearchDuration) {
    const bool is_leader_silent = group.last_leader_report_time >= start_time + kRelayedLeaderSilence;
    if (is_leader_silent || get_time() >= std::max(start_time, group.last_replica_response_time) + kMapServerSilence)
      relay.clear();
    for (const Address& address : list_candidates(raft_group))
      start_query(raft_group, {address, address == relay ? "" : relay});
    if (get_time() >= start_time + kIndirectQueryDelay) {
      for (const Route& route : list_indirect_routes(raft_group)) start_query(raft_group, route);
    }
    co_await group.found.wait_until(get_time() + get_query_interval(group));
  }
  group.failed_search_count = group.is_found ? 0 : group.failed_search_count + 1;
  const bool is_leader_reported = group.last_leader_report_time >= get_time() - timeouts::kMinElectionTimeout;
  const bool is_leader_late =
      is_leader_reported && group.leader.destination == previous_leader && get_time() > search_time + kLeaderSilence;
  group.delay_factor = is_leader_late ? std::min(2 * group.delay_factor, kMaxDelayFactor) : 1;
  if (group.is_found) group.indirect_round_count = 0;
  // The next search asks the seeds too.
  if (!group.is_found && !is_leader_reported) group.leader_term = 0;
  // No server names the leader to a refused credential, so the calls fetch their error from one that has refused it.
  if (group.answering_replicas.empty() && !group.refusing_server.empty()) group.leader = {group.refusing_server};
  group.is_searching = false;
  group.changed.notify_all();
}

// A query outlives its search. A replica that is behind thus has at most one from each route in its queue.
void LeaderLocator::start_query(RaftGroupId raft_group, const Route& route) {
  Group& group = groups_[raft_group];
  if (group.queried_routes.contains(route)) return;
  if (route != group.leader && !endpoint_.get_peer_health()->get_budget().try_spend(ExtraWork::kRetry)) return;
  group.queried_routes.insert(route);
  searches_.spawn([this, raft_group, route, &group]() -> Task<> {
    const std::optional<Route> leader = co_await query_replica(raft_group, route);
    if (leader == route) {
      group.is_found = true;
      group.found.notify_all();
    } else if (leader && group.is_searching && !group.is_found && get_time() >= group.relay_time) {
      start_query(raft_group, *leader);
    }
    group.queried_routes.erase(route);
  });
}

std::vector<Address> LeaderLocator::list_candidates(RaftGroupId raft_group) {
  Group& group = groups_[raft_group];
  std::vector<Address> candidates = group.reported_members;
  const auto* record = map_.get_raft_groups().find(raft_group);
  if (record != nullptr) {
    for (const auto& member : record->members()) {
      const proto::ServerRecord* server = map_.get_servers().find(member.server_id());
      candidates.push_back(server != nullptr ? server->address() : member.address());
    }
  }
  // The map names the shards' replicas, but the manager has to be found without it.
  if (raft_group == kManagerRaftGroup && (record == nullptr || group.leader_term == 0)) {
    candidates.insert(candidates.end(), seeds_.begin(), seeds_.begin() + std::min(kPreferredSeedCount, seeds_.size()));
    for (const auto& [address, time] : suggestion_times_) candidates.push_back(address);
  }
  return candidates;
}

Duration LeaderLocator::get_query_interval(const Group& group) const {
  // Servers can wait for minutes until their cluster is initialized.
  if (map_.get_epoch() == 0)
    return std::min<Duration>(kQueryInterval * (1 + 2 * group.failed_search_count), kSearchDuration);
  return std::max<Duration>(kQueryInterval, kQueryIntervalPerServer * map_.get_servers().get_records().size());
}

// A server that is cut off from all replicas of one group can still lead another. Each relay costs a connection, so a
// process always uses the same sequence of them, and the part in use grows with the logarithm of the rounds.
std::vector<Route> LeaderLocator::list_indirect_routes(RaftGroupId raft_group) {
  Group& group = groups_[raft_group];
  const auto* record = map_.get_raft_groups().find(raft_group);
  const auto& servers = map_.get_servers().get_records();
  std::vector<Route> routes;
  if (record == nullptr || 2 * std::ssize(group.answering_replicas) > record->members_size()) return routes;
  const uint64_t round = ++group.indirect_round_count;
  if (round > kRoundsPerSearch && round % kRoundsPerSearch != 0) return routes;
  std::vector<const Address*> relays;
  for (const auto& [id, server] : servers) {
    const bool is_member = std::ranges::count(record->members(), id, &proto::RaftMember::server_id) > 0;
    if (server.state() == proto::UP && (!is_member || group.answering_replicas.contains(server.address()))) {
      relays.push_back(&server.address());
    }
  }
  const size_t relay_count = std::min<size_t>(2 * std::bit_width(round), relays.size());
  for (size_t count = 0; count < std::min(kRelaysPerRound, relay_count); ++count) {
    const size_t index = relay_offset_ % relays.size() + (round * kRelaysPerRound + count) % relay_count;
    routes.push_back(
        {record->members(get_random()() % record->members_size()).address(), *relays[index % relays.size()]});
  }
  return routes;
}

// A server of another cluster refuses the connection with the same code, but then a ping fails too.
Task<> LeaderLocator::record_refusal(RaftGroupId raft_group, Route route) {
  if (!route.relay.empty()) {
    start_query(raft_group, {route.relay});
  } else if ((co_await call_on_route<proto::Ping>(endpoint_, route, {}, timeouts::kPeerCallTimeout)).is_ok()) {
    groups_[raft_group].refusing_server = route.destination;
  }
}

Task<std::optional<Route>> LeaderLocator::query_replica(RaftGroupId raft_group, Route route) {
  proto::GetRaftStatus::Request request;
  request.set_raft_group_id(raft_group);
  const TimePoint send_time = get_time();
  const auto status =
      co_await call_on_route<proto::GetRaftStatus>(endpoint_, route, request, timeouts::kNoProgressTimeout);
  if (status.get_code() == ErrorCode::kPermissionDenied) co_await record_refusal(raft_group, route);
  if (status.is_ok() && is_other_rehearsal(status->rehearsal_lineage_id())) co_return std::nullopt;
  if (status.is_ok()) record_round_trip(send_time);
  Group& group = groups_[raft_group];
  // So late an answer may be outdated, and its route is no better than the present one. But on a slow link all answers
  // are late, so one from another leader counts unless the presumed leader has answered meanwhile.
  const bool replaces_leader = status.is_ok() && status->is_leader() && route.destination != group.leader.destination &&
                               group.last_response_time < send_time;
  if (get_time() > send_time + kSearchDuration && !replaces_leader) co_return std::nullopt;
  if (status.is_ok()) group.answering_replicas.insert(route.destination);
  if (!status.is_ok() || status->term() < std::max(group.leader_term, group.first_term)) co_return std::nullopt;
  group.last_replica_response_time = get_time();
  if (status->is_election_waiting()) group.election_wait.record_report();
  last_election_wait_time_ = std::max(last_election_wait_time_, group.election_wait.get_last_time());
  if (!status->leader_address().empty()) group.last_leader_report_time = get_time();
  if (!status->leader_address().empty() || group.reported_members.empty()) {
    group.reported_members.clear();
    for (const auto& member : status->members()) group.reported_members.push_back(member.address());
    // A leader that has moved is in no membership and no map until it is reached.
    if (!status->leader_address().empty()) group.reported_members.push_back(status->leader_address());
  }
  if (!status->is_leader()) {
    if (status->leader_address().empty()) co_return std::nullopt;
    co_return Route{status->leader_address(), route.relay.empty() ? route.destination : route.relay};
  }
  // An answer through a relay does not replace a route that works, because that would abandon the calls on it.
  const bool has_working_route = group.is_found || group.last_response_time > send_time;
  if (has_working_route && !route.relay.empty() && route != group.leader && status->term() == group.leader_term)
    co_return route;
  group.leader = {status->leader_address().empty() ? route.destination : status->leader_address(), route.relay};
  group.leader_term = status->term();
  group.election_wait.record_leader();
  group.last_response_time = get_time();
  group.changed.notify_all();
  co_return route;
}

}  // namespace dcfs
