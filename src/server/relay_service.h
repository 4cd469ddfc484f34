#pragma once

#include <map>
#include <unordered_set>

#include "proto/relay.pb.h"
#include "server/session_relay.h"

namespace dcfs {

// A server's side of proto/relay.proto.
class RelayService {
 public:
  RelayService(ClusterClient& cluster, ServerId server_id);

  // Counts the client that polls the map on `connection_id`, and returns an estimate of the cluster's client count.
  uint64_t count_client(uint64_t connection_id);

 private:
  Task<Result<proto::RelayLeaderCall::Response>> relay_call(proto::RelayLeaderCall::Request request, Role caller_role);
  Task<Result<std::string>> call_leader(proto::RelayLeaderCall::Request request, Role caller_role);
  Status check_map(const proto::RelayLeaderCall::Request& request) const;
  SessionRelay& get_session_relay(RaftGroupId raft_group);

  ClusterClient& cluster_;
  const ServerId server_id_;
  std::map<ShardId, SessionRelay> session_relays_;
  std::unordered_set<uint64_t> client_connection_ids_;  // Of the current period.
  size_t previous_client_count_ = 0;
  TimePoint period_end_time_ = get_time();
  RpcService service_;
};

}  // namespace dcfs
