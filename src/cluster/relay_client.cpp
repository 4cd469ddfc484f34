#include "cluster/relay_client.h"

#include "cluster/generation.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "proto/relay.pb.h"

namespace dcfs {
namespace {

constexpr Duration kProbeInterval = timeouts::kStallTimeout / 2;
// It doubles with each failure beyond the tolerated faults, because the cause is then probably an overload.
constexpr Duration kProbeTimeout = timeouts::kStallTimeout;
constexpr uint32_t kToleratedFailureCount = 2;
constexpr uint32_t kMaxFailureCount = 5;
constexpr Duration kFailureLifetime = timeouts::kLongCallTimeout;
constexpr int kMaxChoiceCount = 4;

static_assert(timeouts::kSessionRenewalInterval + kToleratedFailureCount * (kProbeInterval + kProbeTimeout) <
                  timeouts::kClientLeaseDuration,
              "two failed relays must not expire a session");

uint32_t to_milliseconds(Duration duration) { return std::clamp<int64_t>(duration / 1ms, 1, UINT32_MAX); }

}  // namespace

RelayClient::RelayClient(RpcEndpoint& endpoint, const ClusterMap& map, std::function<Address()> choose_server)
    : endpoint_(endpoint), map_(map), choose_server_(std::move(choose_server)) {}

bool RelayClient::is_enabled() const {
  return has_many_clients_ && (failure_count_ < kMaxFailureCount || get_time() >= failure_expiry_time_);
}

void RelayClient::observe_map_server(const Address& address, uint64_t estimated_client_count) {
  const uint64_t threshold = map_.get_settings().relay_threshold / (has_many_clients_ ? 2 : 1);
  has_many_clients_ = estimated_client_count >= threshold && map_.has_feature(features::kRelays);
  if (std::exchange(map_server_, address) != address && relay_ != address) select_relay(address);
}

Task<Status> RelayClient::call_leader(Call call, const google::protobuf::MessageLite& request,
                                      google::protobuf::MessageLite& response) {
  proto::RelayLeaderCall::Request relayed;
  relayed.set_raft_group_id(call.raft_group);
  relayed.set_method_id(call.method_id);
  relayed.set_message(request.SerializeAsString());
  relayed.set_timeout_ms(to_milliseconds(call.timeout));
  relayed.set_retry_timeout_ms(to_milliseconds(call.retry_timeout));
  relayed.set_is_long_poll(call.is_long_poll);
  if (const auto lineage_id = find_lineage_id(map_)) relayed.set_lineage_id(*lineage_id);
  relayed.set_first_term(map_.get_latest_first_term(call.raft_group));

  const uint64_t selection = selection_;
  const Address relay = relay_;
  const Future<Result<proto::RelayLeaderCall::Response>> outcome;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    outcome.set(co_await endpoint_.call<proto::RelayLeaderCall>(relay, std::move(relayed), {call.timeout}));
  });
  scope.spawn([&]() -> Task<> {
    co_await monitor_relay(call, selection);
    outcome.set(Status(ErrorCode::kUnreachable, "it was replaced"));
  });
  const auto reply = co_await outcome.wait();
  if (reply.get_code() == ErrorCode::kTimeout) co_return reply.get_status();
  if (!reply.is_ok()) {
    record_failure(selection, reply.get_status());
    co_return make_error(ErrorCode::kUnreachable, "relay {}: {}", relay, reply.get_status().get_message());
  }
  if (reply->error_code() != 0) co_return Status(static_cast<ErrorCode>(reply->error_code()), reply->message());
  groups_[call.raft_group].election_wait.record_leader();
  if (response.ParseFromString(reply->message())) co_return Status();
  co_return make_error(ErrorCode::kCorruption, "the {} from relay {} is malformed", response.GetTypeName(), relay);
}

Task<> RelayClient::monitor_relay(Call call, uint64_t selection) {
  const TimePoint start_time = get_time();
  while (selection == selection_) {
    co_await relay_changed_.wait_until(call.is_long_poll ? TimePoint::max() : get_time() + kProbeInterval);
    if (Group& group = groups_[call.raft_group]; selection == selection_ && get_time() >= group.next_probe_time) {
      group.next_probe_time = TimePoint::max();
      probes_.spawn(probe_relay(call.raft_group, start_time));
    }
  }
}

Task<> RelayClient::probe_relay(RaftGroupId raft_group, TimePoint call_start_time) {
  const uint64_t selection = selection_;
  const TimePoint send_time = get_time();
  const bool is_overloaded = send_time < failure_expiry_time_ && failure_count_ >= kToleratedFailureCount;
  const Duration timeout = kProbeTimeout * (is_overloaded ? 2 << (failure_count_ - kToleratedFailureCount) : 1);
  proto::ProbeRelay::Request request;
  request.set_raft_group_id(raft_group);
  const auto response = co_await endpoint_.call<proto::ProbeRelay>(relay_, request, {timeout});
  Group& group = groups_[raft_group];
  group.next_probe_time = send_time + kProbeInterval / 2;
  if (!response.is_ok()) co_return record_failure(selection, response.get_status());
  if (response->is_election_waiting()) group.election_wait.record_report();
  last_election_wait_time_ = std::max(last_election_wait_time_, group.election_wait.get_last_time());
  const Duration silence = std::min<Duration>(response->silence_ms() * 1ms, send_time - call_start_time);
  if (silence < kProbeInterval + timeout) co_return;
  record_failure(selection, make_error(ErrorCode::kUnreachable, "no replica of {} has answered it for {}",
                                       describe_raft_group(raft_group), format_duration(silence)));
}

void RelayClient::record_failure(uint64_t selection, const Status& cause) {
  if (selection != selection_) return;
  DCFS_LOG_INFO("replacing relay {}: {}", relay_, cause.get_message());
  failure_count_ = get_time() < failure_expiry_time_ ? std::min(failure_count_ + 1, kMaxFailureCount) : 1;
  failure_expiry_time_ = get_time() + kFailureLifetime;
  Address address = relay_;
  for (int count = 0; count < kMaxChoiceCount && address == relay_; ++count) address = choose_server_();
  select_relay(std::move(address));
}

void RelayClient::select_relay(Address address) {
  relay_ = std::move(address);
  ++selection_;
  relay_changed_.notify_all();
}

}  // namespace dcfs
