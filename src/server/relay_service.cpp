#include "server/relay_service.h"

#include "cluster/recovery/generation.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

// Each client polls the map at least once in this time.
constexpr Duration kCountingPeriod = 3s;

template <typename Method>
std::optional<typename Method::Request> parse_shard_request(const proto::RelayLeaderCall::Request& relayed) {
  if (relayed.method_id() != get_method_descriptor<Method>().id) return std::nullopt;
  typename Method::Request request;
  const bool is_valid = request.ParseFromString(relayed.message()) && relayed.raft_group_id() != kManagerRaftGroup &&
                        get_raft_group_of_shard(request.header().shard_id()) == relayed.raft_group_id();
  return is_valid ? std::optional(std::move(request)) : std::nullopt;
}

}  // namespace

RelayService::RelayService(ClusterClient& cluster, ServerId server_id)
    : cluster_(cluster), server_id_(server_id), service_(cluster.get_endpoint()) {
  service_.add_method<proto::RelayLeaderCall>(
      Role::kClient,
      [this](proto::RelayLeaderCall::Request request, CallContext& context) {
        return relay_call(std::move(request), context.caller_role);
      },
      OnCancellation::kStop);
  service_.add_method<proto::ProbeRelay>(
      Role::kClient,
      [this](proto::ProbeRelay::Request request, CallContext&) -> Task<Result<proto::ProbeRelay::Response>> {
        const LeaderLocator& locator = cluster_.get_locator();
        proto::ProbeRelay::Response response;
        response.set_silence_ms((get_time() - locator.get_last_contact_time(request.raft_group_id())) / 1ms);
        response.set_is_election_waiting(locator.is_election_waiting(request.raft_group_id()));
        co_return response;
      });
}

uint64_t RelayService::count_client(uint64_t connection_id) {
  if (const TimePoint now = get_time(); now >= period_end_time_) {
    previous_client_count_ = now < period_end_time_ + kCountingPeriod ? client_connection_ids_.size() : 0;
    client_connection_ids_.clear();
    period_end_time_ = now + kCountingPeriod;
  }
  client_connection_ids_.insert(connection_id);
  return std::max(previous_client_count_, client_connection_ids_.size()) *
         cluster_.get_map().get_servers().get_records().size();
}

Task<Result<proto::RelayLeaderCall::Response>> RelayService::relay_call(proto::RelayLeaderCall::Request request,
                                                                        Role caller_role) {
  DCFS_CO_RETURN_IF_ERROR(check_forwardable(request.method_id()));
  DCFS_CO_RETURN_IF_ERROR(check_map(request));
  Result<std::string> result = co_await call_leader(std::move(request), caller_role);
  proto::RelayLeaderCall::Response response;
  if (result.is_ok()) {
    response.set_message(*std::move(result));
  } else {
    response.set_error_code(static_cast<uint32_t>(result.get_code()));
    response.set_message(result.get_status().get_message());
  }
  co_return response;
}

Task<Result<std::string>> RelayService::call_leader(proto::RelayLeaderCall::Request request, Role caller_role) {
  const RaftGroupId raft_group = request.raft_group_id();
  const Duration timeout = request.timeout_ms() * 1ms;
  if (auto renewal = parse_shard_request<proto::RenewSession>(request))
    return get_session_relay(raft_group).renew_session(*std::move(renewal), timeout);
  if (auto poll = parse_shard_request<proto::WaitForRecalls>(request))
    return get_session_relay(raft_group).wait_for_recalls(*std::move(poll));
  return cluster_.forward_to_leader(raft_group, request.method_id(), std::move(*request.mutable_message()), caller_role,
                                    timeout, request.retry_timeout_ms() * 1ms, request.is_long_poll());
}

Status RelayService::check_map(const proto::RelayLeaderCall::Request& request) const {
  const ClusterMap& map = cluster_.get_map();
  const RaftGroupId raft_group = request.raft_group_id();
  if (request.has_lineage_id() && find_lineage_id(map) != request.lineage_id()) {
    return make_error(ErrorCode::kUnavailable, "the map of server {} does not have lineage_id {:016x}", server_id_,
                      request.lineage_id());
  }
  if (map.get_raft_groups().find(raft_group) == nullptr ||
      map.get_latest_first_term(raft_group) < request.first_term()) {
    return make_error(ErrorCode::kUnavailable, "the map of server {} lacks {} with first_term {}", server_id_,
                      describe_raft_group(raft_group), request.first_term());
  }
  return {};
}

SessionRelay& RelayService::get_session_relay(RaftGroupId raft_group) {
  const ShardId shard = get_shard_of_raft_group(raft_group);
  return session_relays_.try_emplace(shard, cluster_, server_id_, shard).first->second;
}

}  // namespace dcfs
