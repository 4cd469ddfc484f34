#pragma once

#include <functional>
#include <map>

#include "cluster/cluster_map.h"
#include "cluster/election_wait.h"
#include "runtime/rpc/rpc.h"

namespace dcfs::features {

// Servers relay the calls of clients to leaders, and batch their renewals.
inline constexpr Feature kRelays{4};

}  // namespace dcfs::features

namespace dcfs {

// A client's side of proto/relay.proto. It selects the relay, and replaces one that is silent or reaches no replica.
// After several such failures in a row it disables itself for a while, and the client calls the leaders directly.
class RelayClient {
 public:
  struct Call {
    RaftGroupId raft_group = 0;
    MethodId method_id = 0;
    Duration timeout{};
    Duration retry_timeout{};
    bool is_long_poll = false;
  };

  // `choose_server` returns the next relay after a failure.
  RelayClient(RpcEndpoint& endpoint, const ClusterMap& map, std::function<Address()> choose_server);

  bool is_enabled() const;
  // Call it for each response of the server that supplies the map. A new such server becomes the relay.
  void observe_map_server(const Address& address, uint64_t estimated_client_count);
  // Makes one attempt. Returns the leader's error, or kUnreachable if the relay has failed or was replaced.
  Task<Status> call_leader(Call call, const google::protobuf::MessageLite& request,
                           google::protobuf::MessageLite& response);
  // See ClusterClient::get_last_election_wait_time().
  TimePoint get_last_election_wait_time() const { return last_election_wait_time_; }

 private:
  struct Group {
    TimePoint next_probe_time = TimePoint::min();  // TimePoint::max() while a probe runs.
    ElectionWait election_wait;
  };

  // Returns once the relay of `selection` has been replaced. Probes it meanwhile, unless `call` is a long poll.
  Task<> monitor_relay(Call call, uint64_t selection);
  Task<> probe_relay(RaftGroupId raft_group, TimePoint call_start_time);
  void record_failure(uint64_t selection, const Status& cause);
  void select_relay(Address address);

  RpcEndpoint& endpoint_;
  const ClusterMap& map_;
  const std::function<Address()> choose_server_;
  Address map_server_;
  Address relay_;
  uint64_t selection_ = 0;  // Counts the changes of `relay_`.
  bool has_many_clients_ = false;
  uint32_t failure_count_ = 0;
  TimePoint failure_expiry_time_ = TimePoint::min();  // From then on, `failure_count_` counts as 0.
  TimePoint last_election_wait_time_ = TimePoint::min();
  std::map<RaftGroupId, Group> groups_;
  Condition relay_changed_;
  TaskScope probes_;
};

}  // namespace dcfs
