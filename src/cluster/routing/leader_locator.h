#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/routing/election_wait.h"
#include "cluster/routing/route.h"
#include "runtime/rpc/rpc.h"

namespace dcfs {

// Tracks which server leads each Raft group. It asks the replicas, so it does not depend on the manager. If replicas
// follow a leader that does not answer, another server relays the calls.
//
// Thousands of callers search at the same moment, and a busy leader looks like a lost one. So a search first goes
// through the server that supplies the map, which needs no new connection, and every search that finds the leader
// merely late doubles the delays of the next.
class LeaderLocator {
 public:
  // `seeds` are asked for the manager while the map does not lead to it.
  LeaderLocator(RpcEndpoint& endpoint, const ClusterMap& map, std::vector<Address> seeds);

  // An empty `address` means that no server is known to supply the map.
  void set_map_server(Address address) { map_server_ = std::move(address); }
  void suggest_manager_replica(const Address& address);
  // Forgets a leader of an earlier generation than the map knows of.
  void update_first_term(RaftGroupId raft_group);
  // Returns the route to the presumed leader. Its destination is empty if none is known.
  Route get_leader(RaftGroupId raft_group);
  // Records that the destination of `route` answered as the leader.
  void record_response(RaftGroupId raft_group, const Route& route);
  // Looks for the leader in the background, unless it has answered within `silence`.
  void verify_leader(RaftGroupId raft_group, Duration silence);
  // Looks for the leader, until it is found, the search fails or `deadline` passes. Concurrent calls share a search.
  Task<> search_leader(RaftGroupId raft_group, TimePoint deadline);
  // Returns once the route to the leader differs from `route`. Returns false if `deadline` passed first.
  Task<bool> wait_for_change(RaftGroupId raft_group, Route route, TimePoint deadline);
  // When a search last found that an election waits for a voter. See GetRaftStatus::Response::is_election_waiting.
  TimePoint get_last_election_wait_time() const { return last_election_wait_time_; }
  bool is_election_waiting(RaftGroupId raft_group) const;
  // Returns when any replica last answered a call or a query.
  TimePoint get_last_contact_time(RaftGroupId raft_group) const;

  // Returns the round trip of the last query if all recent answers were late, as on a saturated link, and otherwise 0.
  Duration get_congested_round_trip() const;

  // For a server, whose store has its lineage before it has a map.
  void set_stored_lineage_id(uint64_t lineage_id) { stored_lineage_id_ = lineage_id; }
  // True if a response with `rehearsal_lineage_id` comes from a rehearsal that this process does not belong to.
  bool is_other_rehearsal(uint64_t rehearsal_lineage_id) const;

 private:
  struct Group {
    Route leader;
    TimePoint next_direct_query_time;  // While the route has a relay.
    uint64_t leader_term = 0;
    uint64_t first_term = 0;  // Of the latest generation that the map knows of.
    TimePoint last_response_time;
    std::vector<Address> reported_members;  // Can be newer than the map.
    TimePoint last_replica_response_time;
    TimePoint last_leader_report_time;  // When a replica last named a leader.
    ElectionWait election_wait;
    uint32_t failed_search_count = 0;      // Consecutive.
    std::set<Address> answering_replicas;  // Since the last search began.
    Address refusing_server;               // It has refused this process's credential since then.
    uint64_t indirect_round_count = 0;     // Since the leader was last found.
    std::set<Route> queried_routes;        // With a query in progress, which may be from an earlier search.
    TimePoint relay_time;                  // From then on, the search calls a leader through a replica that names it.
    int delay_factor = 1;
    bool is_searching = false;
    bool is_found = false;  // Since the last search began.
    Condition found;
    Condition changed;
  };

  void start_search(RaftGroupId raft_group, bool ask_leader_first);
  Task<> run_search(RaftGroupId raft_group, bool ask_leader_first);
  void start_query(RaftGroupId raft_group, const Route& route);
  std::vector<Address> list_candidates(RaftGroupId raft_group);
  Duration get_query_interval(const Group& group) const;
  std::vector<Route> list_indirect_routes(RaftGroupId raft_group);
  // Returns the route to the leader by the replica's account: `route` itself if it leads, or else one through it.
  Task<> record_refusal(RaftGroupId raft_group, Route route);
  Task<std::optional<Route>> query_replica(RaftGroupId raft_group, Route route);
  void record_round_trip(TimePoint send_time);

  RpcEndpoint& endpoint_;
  const ClusterMap& map_;
  const std::vector<Address> seeds_;
  std::map<Address, TimePoint> suggestion_times_;
  Address map_server_;
  const size_t relay_offset_ = get_random()();
  std::map<RaftGroupId, Group> groups_;
  TimePoint last_election_wait_time_ = TimePoint::min();
  TimePoint last_timely_answer_time_ = TimePoint::min();
  TimePoint last_late_answer_time_ = TimePoint::min();
  Duration late_round_trip_{};  // 0 after a timely answer.
  std::optional<uint64_t> stored_lineage_id_;
  TaskScope searches_;
};

}  // namespace dcfs
