#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/map/cluster_map.h"
#include "cluster/routing/election_wait.h"
#include "runtime/rpc/rpc.h"

namespace dcfs::features {

// Servers relay the calls of clients to leaders, and batch their renewals.
inline constexpr Feature kRelays{4};

}  // namespace dcfs::features

namespace dcfs {

// A client's side of proto/relay.proto. It judges the relay by the leaders' responses that it delivers.
//
// A call that a suspect relay has left unanswered is hedged: it is also sent through servers in other racks, and the
// first route that delivers a response becomes the relay. No attempt is abandoned before that. If the direct route
// wins, or several relays in a row refuse calls, the client calls the leaders directly for a while.
class RelayClient {
 public:
  struct Call {
    RaftGroupId raft_group = 0;
    MethodId method_id = 0;
    Duration timeout{};
    Duration retry_timeout{};
    bool is_long_poll = false;
    // Makes the call without a relay, within the given timeout and retry timeout, and fills the response.
    std::function<Task<Status>(Duration, Duration)> call_directly;
  };

  // `choose_server` returns the next relay after a refusal. `on_replacement` receives a relay that has won a hedge.
  // `alternative_salt` is random, and orders the servers for hedges.
  RelayClient(RpcEndpoint& endpoint, const ClusterMap& map, std::function<Address()> choose_server,
              std::function<void(const Address&)> on_replacement, uint64_t alternative_salt);

  bool is_enabled() const;
  // Call it for each response of the server that supplies the map. A new such server becomes the relay.
  void observe_map_server(const Address& address, uint64_t estimated_client_count);
  // Returns the leader's error, or kUnreachable if every attempt has failed or the relay of a long poll was replaced.
  Task<Status> call_leader(Call call, const google::protobuf::MessageLite& request,
                           google::protobuf::MessageLite& response);
  // See ClusterClient::get_last_election_wait_time().
  TimePoint get_last_election_wait_time() const { return last_election_wait_time_; }
  // Returns the round trip to the relay while calls are late, and otherwise at most the latency of the last call.
  Duration get_round_trip() const { return round_trip_; }

 private:
  class PendingCall;

  struct Probe {
    TimePoint send_time = TimePoint::min();
    bool is_running = false;
  };

  struct Group {
    std::map<Address, Probe> probes;
    ElectionWait election_wait;
    TimePoint last_response_time = TimePoint::min();
    uint32_t late_renewal_count = 0;  // Consecutive.
    TimePoint next_comparison_time = TimePoint::min();
    bool has_hedged_call = false;  // Other than a renewal.
  };

  // Returns the relay, or an empty address while calls are direct.
  Address get_route() const;
  // Returns a server that is not in `routes`, and in none of their racks if possible, or an empty address.
  Address choose_alternative(const std::set<Address>& routes) const;
  void start_probe(RaftGroupId raft_group, const Address& relay);
  Task<> run_probe(RaftGroupId raft_group, Address relay);
  // True if `relay` has sent nothing since a probe that is overdue.
  bool is_silent(RaftGroupId raft_group, const Address& relay);
  void record_failure(const Address& relay, const Status& cause);
  void record_hedge_winner(const Address& route);
  void select_relay(Address address);

  RpcEndpoint& endpoint_;
  const ClusterMap& map_;
  const std::function<Address()> choose_server_;
  const std::function<void(const Address&)> on_replacement_;
  const uint64_t alternative_salt_;
  Address map_server_;
  Address relay_;
  bool has_many_clients_ = false;
  Duration round_trip_{};
  uint32_t failure_count_ = 0;
  TimePoint failure_expiry_time_ = TimePoint::min();  // From then on, `failure_count_` counts as 0.
  TimePoint last_election_wait_time_ = TimePoint::min();
  std::map<RaftGroupId, Group> groups_;
  Condition route_changed_;
  TaskScope probes_;
};

}  // namespace dcfs
