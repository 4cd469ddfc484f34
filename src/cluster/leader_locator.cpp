#include "cluster/leader_locator.h"

#include <algorithm>
#include <set>

namespace dcfs {
namespace {

constexpr Duration kQueryTimeout = 1s;
// How long the presumed leader has to answer before the other replicas are asked too.
constexpr Duration kLeaderHeadStart = 100ms;
// A search asks again at this interval, so that a silent replica does not delay news of an election.
constexpr Duration kQueryInterval = 100ms;
constexpr Duration kSearchDuration = 1s;
constexpr size_t kSeedsPerRound = 8;

}  // namespace

LeaderLocator::LeaderLocator(RpcEndpoint& endpoint, const ClusterMap& map, std::vector<Address> seeds)
    : endpoint_(endpoint), map_(map), seeds_(std::move(seeds)) {}

Address LeaderLocator::get_leader(RaftGroupId raft_group) {
  Group& group = groups_[raft_group];
  if (const auto* record = map_.get_raft_groups().find(raft_group); record != nullptr && group.leader.empty()) {
    group.leader = record->leader_address();
  }
  return group.leader;
}

void LeaderLocator::record_response(RaftGroupId raft_group, const Address& address) {
  Group& group = groups_[raft_group];
  if (group.leader == address) group.last_response_time = get_time();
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

Task<bool> LeaderLocator::wait_for_change(RaftGroupId raft_group, Address address, TimePoint deadline) {
  Group& group = groups_[raft_group];
  while (group.leader == address) {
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
  bool is_found = false;
  Condition found;
  std::set<Address> pending;
  TaskScope queries;
  const auto start_query = [&](const Address& address) {
    if (!pending.insert(address).second) return;
    queries.spawn([&, address]() -> Task<> {
      if (co_await query_replica(raft_group, address)) {
        is_found = true;
        found.notify_all();
      }
      pending.erase(address);
    });
  };

  if (ask_leader_first && !group.leader.empty()) {
    start_query(group.leader);
    co_await found.wait_until(get_time() + kLeaderHeadStart);
  }
  for (const TimePoint deadline = get_time() + kSearchDuration; !is_found && get_time() < deadline;) {
    for (const Address& address : list_candidates(raft_group)) start_query(address);
    co_await found.wait_until(get_time() + kQueryInterval);
  }
  // A group that was restored from a backup can lead at a lower term.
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
    for (size_t count = 0; count < std::min(kSeedsPerRound, seeds_.size()); ++count) {
      candidates.push_back(seeds_[group.next_seed_index++ % seeds_.size()]);
    }
  }
  return candidates;
}

Task<bool> LeaderLocator::query_replica(RaftGroupId raft_group, Address address) {
  proto::GetRaftStatus::Request request;
  request.set_raft_group_id(raft_group);
  const auto status = co_await endpoint_.call<proto::GetRaftStatus>(address, request, {.timeout = kQueryTimeout});
  Group& group = groups_[raft_group];
  if (!status.is_ok() || status->term() < group.leader_term) co_return false;
  if (!status->leader_address().empty() || group.reported_members.empty()) {
    group.reported_members.clear();
    for (const auto& member : status->members()) group.reported_members.push_back(member.address());
  }
  if (!status->is_leader()) co_return false;
  group.leader = status->leader_address().empty() ? address : status->leader_address();
  group.leader_term = status->term();
  group.last_response_time = get_time();
  co_return true;
}

}  // namespace dcfs
