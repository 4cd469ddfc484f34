#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/map/cluster_map.h"
#include "cluster/routing/leader_locator.h"
#include "runtime/async/mailbox.h"
#include "runtime/rpc/rpc.h"

namespace dcfs {

class GroupLoader;
class RelayClient;

// One executor's view of the cluster: a copy of the map that follows the manager within milliseconds, and calls to
// the leaders of Raft groups.
class ClusterClient {
 public:
  enum class MapSource {
    kManager,    // For a server's control executor, which then serves the map to others.
    kAnyServer,  // Starts with the first seed that answers.
    kOwnServer,  // For a server's other executors. Uses another server only while that is ahead of the only seed.
  };

  // For a file system client. The groups of up to about 40 drives then need no further call.
  static constexpr GroupId kDefaultInitialGroupCount = 4096;

  // `seeds` are control addresses of any servers. There is at least one. Unless `initial_group_count` is 0, the map may
  // start with only about that many groups, and load_groups() adds the others. That needs MapSource::kAnyServer.
  // An `initial_map` is a delta since epoch 0 that an earlier client of this cluster has made of its map.
  ClusterClient(RpcEndpoint& endpoint, std::vector<Address> seeds, MapSource map_source,
                GroupId initial_group_count = 0, const std::optional<proto::MapDelta>& initial_map = std::nullopt);
  // Creates a replica, whose map follows that of `primary`, a client on another thread that must outlive it.
  ClusterClient(RpcEndpoint& endpoint, ClusterClient& primary);
  ~ClusterClient();

  RpcEndpoint& get_endpoint() { return endpoint_; }
  // Its epoch never decreases, and it is always a state that the manager has committed.
  const ClusterMap& get_map() const { return map_; }
  // Returns false if `deadline` passes before the map reaches `epoch`.
  Task<bool> wait_for_epoch(uint64_t epoch, TimePoint deadline);
  // Waits for the first map, until its transfer has not progressed for `timeout`. The error names the last failure.
  Task<Status> wait_for_map(Duration timeout);
  // Adds the omitted groups with ids in [first_id, end_id) to the map. Returns kUnavailable after `timeout` without
  // progress. The request then continues, and a later call can use it.
  Task<Status> load_groups(GroupId first_id, GroupId end_id, Duration timeout);
  // False if the map's source has not answered for a few seconds, or is superseded. Not for a replica.
  bool is_map_current() const;
  // Call it when an outdated map could explain a failure or a delay. Asks another server whether the map's source is
  // behind, long before a timeout would show that, and switches to it if so. Frequent calls cost little.
  void verify_map_source();
  // Adds a server to ask while the map does not lead to the manager.
  void suggest_manager_replica(const Address& address) { locator_.suggest_manager_replica(address); }
  // From now on, refuses the leaders and maps of rehearsals with another lineage, even before it has a map.
  void set_stored_lineage_id(uint64_t lineage_id) { locator_.set_stored_lineage_id(lineage_id); }
  // From now on, refuses the leaders and maps of the group's earlier generations. Not for a replica.
  void add_generation(const proto::RaftGeneration& generation);

  // Awaits `function(primary)` on the primary's thread, by the rules of Mailbox::call. A client that is no replica is
  // its own primary. Control calls go this way, so that a process has one connection to a peer and one search for a
  // leader.
  template <typename Function>
  auto call_on_primary(Function function) {
    return primary_.mailbox_.call(
        [&primary = primary_, function = std::move(function)]() mutable { return function(primary); });
  }

  // True while call_leader() goes through a relay, because the cluster has many clients.
  bool uses_relay() const;
  const LeaderLocator& get_locator() const { return locator_; }
  // Returns the route that call_leader() would try first.
  Route get_leader_route(RaftGroupId raft_group) { return locator_.get_leader(raft_group); }
  // After a power cut, an election can wait for a paused voter for most of timeouts::kNoProgressTimeout. It ends in a
  // bounded time, so timeouts that fail a call or revoke a lease count from when this executor last knew of one.
  TimePoint get_last_election_wait_time() const;
  // How long a call without a session waits for a cluster that does not answer. A FileSystem sets it from io_timeout.
  Duration get_outage_timeout() const;
  void set_io_timeout_extension(Duration extension) { io_timeout_extension_ = extension; }
  // By this executor's own searches, so that servers do not keep repeating each other's reports.
  bool is_manager_election_waiting() const { return locator_.is_election_waiting(kManagerRaftGroup); }
  // Calls the leader of `raft_group`. Finds it, and retries after kNotLeader, kUnreachable, kUnavailable and a
  // change of leader, so the request must be idempotent. Returns kTimeout with the last cause after `timeout`.
  // A request that the same leader has left unanswered for `attempt_timeout` is sent again. After
  // `retry_timeout` the call only waits for the current attempt.
  template <typename Method>
  Task<Result<typename Method::Response>> call_leader(RaftGroupId raft_group, typename Method::Request request,
                                                      Duration timeout,
                                                      Duration attempt_timeout = kDefaultAttemptTimeout,
                                                      Duration retry_timeout = Duration::max()) {
    Duration long_poll_duration = 0s;
    if constexpr (requires { request.wait_ms(); }) long_poll_duration = std::chrono::milliseconds(request.wait_ms());
    typename Method::Response response;
    const Attempt attempt = [&](Route route, Duration call_timeout) -> Task<Status> {
      auto result = co_await call_on_route<Method>(endpoint_, std::move(route), request, call_timeout);
      if constexpr (requires { response.is_leader(); }) {
        // A former leader whose replica was removed answers kNotFound.
        if (result.is_ok() ? !result->is_leader() : result.get_code() == ErrorCode::kNotFound) {
          co_return Status(ErrorCode::kNotLeader, "the replica is not the leader");
        }
      }
      DCFS_CO_ASSIGN_OR_RETURN(response, std::move(result));
      co_return Status();
    };
    const Messages messages{get_method_descriptor<Method>().id, request, response};
    // A relay cannot tell that such a response comes from a follower.
    constexpr bool kIsRelayable = !requires { response.is_leader(); };
    DCFS_CO_RETURN_IF_ERROR(co_await retry_at_leader(raft_group, attempt, timeout, attempt_timeout, retry_timeout,
                                                     long_poll_duration, kIsRelayable ? &messages : nullptr));
    co_return response;
  }
  // Like call_leader(), for a peer that has `caller_role`, with serialized messages.
  Task<Result<std::string>> forward_to_leader(RaftGroupId raft_group, MethodId method_id, std::string message,
                                              Role caller_role, Duration timeout, Duration retry_timeout,
                                              bool is_long_poll);

 private:
  static constexpr Duration kDefaultAttemptTimeout = 5s;

  using Attempt = std::function<Task<Status>(Route, Duration)>;
  struct Messages {
    MethodId method_id;
    const google::protobuf::MessageLite& request;
    google::protobuf::MessageLite& response;
  };

  // With `relayable_messages`, a relay replaces `attempt` while uses_relay().
  Task<Status> retry_at_leader(RaftGroupId raft_group, const Attempt& attempt, Duration timeout,
                               Duration attempt_timeout, Duration retry_timeout, Duration long_poll_duration,
                               const Messages* relayable_messages);
  // Abandons the attempt as soon as another server is known to lead, or the leader needs another route.
  Task<Status> run_attempt(RaftGroupId raft_group, Route leader, Task<Status> attempt, Duration silence);

  Task<> follow_map();
  Task<> follow_primary();
  // Fetches from the manager if `server` is unset.
  Task<Status> update_map(std::optional<Address> server, Duration wait);
  Task<Result<proto::MapDelta>> fetch_delta(const std::optional<Address>& server, uint64_t since_epoch, Duration wait);
  Task<Result<proto::WatchMap::Response>> watch_map(Address server, proto::WatchMap::Request request, Duration timeout);
  // Waits beyond `timeout` for as long as bytes keep arriving from `server`.
  Task<Result<proto::WatchMap::Response>> call_map_server(Address server, proto::WatchMap::Request request,
                                                          Duration timeout);
  // Call it after each change of the map. `server` is asked first for the omitted groups.
  void create_group_loader(const Address& server);
  Address choose_map_server();
  void update_relay(const Address& map_server);

  RpcEndpoint& endpoint_;
  ClusterClient& primary_ = *this;
  const std::vector<Address> seeds_;
  const MapSource map_source_;
  const GroupId initial_group_count_ = 0;
  ClusterMap map_;
  std::vector<proto::MapDelta> pages_;  // Of the delta that is being fetched.
  uint64_t latest_epoch_ = 0;           // The highest that a source has reported.
  Condition map_changed_;
  Condition verification_requested_;
  std::optional<Address> faster_map_server_;
  TimePoint map_current_until_;
  TimePoint last_page_time_ = TimePoint::min();
  // When the last bytes of an overdue response from the map's server arrived. Reset when that call ends.
  TimePoint partial_response_time_ = TimePoint::min();
  ElectionWait reported_election_wait_;  // By a source of the map.
  Status last_map_error_;
  const uint32_t map_server_offset_ = get_random()();
  uint64_t map_server_step_ = 0;
  uint64_t map_server_choice_count_ = 0;
  std::array<std::optional<uint64_t>, 2> map_server_racks_;  // Of the latest choices.
  LeaderLocator locator_;
  std::unique_ptr<GroupLoader> group_loader_;  // Null unless the first map omitted groups.
  std::unique_ptr<RelayClient> relay_;         // Null until a server has counted this process as a client.
  uint64_t estimated_client_count_ = 0;
  Duration io_timeout_extension_{};
  TaskScope scope_;
  Mailbox mailbox_;
};

}  // namespace dcfs
