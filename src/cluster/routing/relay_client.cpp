#include "cluster/routing/relay_client.h"

#include "cluster/map/racks.h"
#include "cluster/recovery/generation.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "common/transient_error.h"
#include "proto/relay.pb.h"
#include "runtime/rpc/peer_health.h"

namespace dcfs {
namespace {

constexpr Duration kProbeInterval = timeouts::kStallTimeout / 2;
// A relay that answers probes is suspect after this long without a response. Most failovers end sooner.
constexpr Duration kResponseTimeout = 2 * timeouts::kStallTimeout;
// The most that a long round trip adds to kResponseTimeout.
constexpr Duration kMaxRoundTripAllowance = timeouts::kStallTimeout;
// With the suspect relay, they are in more racks than the tolerated faults.
constexpr size_t kInitialAlternativeCount = 2;
constexpr size_t kMaxAlternativeCount = 4;
constexpr Duration kAlternativeInterval = timeouts::kStallTimeout;
// After this many late renewals in a row the next is hedged at once, at most once in kFailureLifetime.
constexpr uint32_t kMaxLateRenewalCount = 2;
constexpr uint32_t kMaxFailureCount = 5;
constexpr Duration kFailureLifetime = timeouts::kLongCallTimeout;
constexpr int kMaxChoiceCount = 4;

static_assert(timeouts::kSessionRenewalInterval + kResponseTimeout + kMaxRoundTripAllowance + kAlternativeInterval <
                  timeouts::kClientLeaseDuration,
              "a failed relay must not expire a session");

uint32_t to_milliseconds(Duration duration) { return std::clamp<int64_t>(duration / 1ms, 1, UINT32_MAX); }

// A bijection whose order is unrelated to that of its argument.
uint64_t scramble_bits(uint64_t value) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  value *= kOddMultiplier;
  return (value ^ value >> 32) * kOddMultiplier;
}

}  // namespace

// The attempts of one call, each on its own route. The empty route is the direct one.
class RelayClient::PendingCall {
 public:
  PendingCall(RelayClient& client, Call call, const google::protobuf::MessageLite& request)
      : client_(client), call_(std::move(call)), request_(request), group_(client.groups_[call_.raft_group]) {}
  PendingCall(const PendingCall&) = delete;
  PendingCall& operator=(const PendingCall&) = delete;
  ~PendingCall() {
    if (hedge_time_ && !is_renewal()) group_.has_hedged_call = false;
  }

  // Returns the serialized response, or nothing if the direct attempt has filled the response.
  Task<Result<std::optional<std::string>>> run() {
    start_attempt(client_.get_route());
    tasks_.spawn(monitor_routes());
    co_return co_await outcome_.wait();
  }

 private:
  using Outcome = Result<std::optional<std::string>>;

  bool is_renewal() const { return call_.method_id == get_method_descriptor<proto::RenewSession>().id; }
  Duration get_remaining_time(Duration timeout) const { return timeout - (get_time() - start_time_); }

  Task<> monitor_routes() {
    while (true) {
      const Address route = client_.get_route();
      // A leader announces recalls only to the relay of the session's renewals.
      if (call_.is_long_poll && !client_.has_many_clients_)
        co_return outcome_.set(Status(ErrorCode::kUnreachable, "the client has stopped using a relay"));
      if (!running_routes_.contains(route)) {
        if (call_.is_long_poll) co_return outcome_.set(Status(ErrorCode::kUnreachable, "the relay was replaced"));
        if (may_start_attempt()) start_attempt(route);
      } else if (!call_.is_long_poll && !route.empty()) {
        if (get_time() >= start_time_ + kProbeInterval) start_probes();
        if (may_start_attempt() && (hedge_time_ || try_start_hedge(route))) add_alternatives();
      }
      co_await client_.route_changed_.wait_until(call_.is_long_poll ? TimePoint::max() : get_time() + kProbeInterval);
    }
  }

  bool may_start_attempt() const { return !outcome_.is_ready() && get_remaining_time(call_.retry_timeout) > 0s; }

  void start_probes() {
    for (const Address& route : running_routes_) {
      if (!route.empty()) client_.start_probe(call_.raft_group, route);
    }
  }

  // Other calls than renewals may wait for other clients, so any response of the group vouches for their relay. One of
  // them is hedged at a time, and the others follow the replacement.
  bool try_start_hedge(const Address& relay) {
    const TimePoint now = get_time();
    const TimePoint progress_time = is_renewal() ? start_time_ : std::max(start_time_, group_.last_response_time);
    const bool is_overdue =
        now >= progress_time + kResponseTimeout + std::min(client_.round_trip_, kMaxRoundTripAllowance);
    const bool is_slow =
        is_renewal() && group_.late_renewal_count >= kMaxLateRenewalCount && now >= group_.next_comparison_time;
    if (!is_overdue && !is_slow && !client_.is_silent(call_.raft_group, relay)) return false;
    if (!is_renewal() && std::exchange(group_.has_hedged_call, true)) return false;
    if (is_slow) group_.next_comparison_time = now + kFailureLifetime;
    hedge_time_ = now;
    return true;
  }

  void add_alternatives() {
    PeerHealth& peer_health = *client_.endpoint_.get_peer_health();
    const Duration elapsed_time = get_time() - *hedge_time_;
    const size_t expected_count =
        std::min<size_t>(kInitialAlternativeCount + elapsed_time / kAlternativeInterval, kMaxAlternativeCount);
    // A leader without a quorum must not attract all clients, so this is only for one that reaches no alternative.
    const auto has_answered = [&](const Address& route) {
      return running_routes_.contains(route) && peer_health.get_last_answer_time(route) >= *hedge_time_;
    };
    if (elapsed_time >= kAlternativeInterval + 2 * client_.round_trip_ && !used_routes_.contains({}) &&
        std::ranges::none_of(alternatives_, has_answered)) {
      start_attempt({});
    }
    while (alternatives_.size() < expected_count) {
      Address route = client_.choose_alternative(used_routes_);
      if (route.empty() || !peer_health.get_budget().try_spend(ExtraWork::kRetry)) break;
      start_attempt(alternatives_.emplace_back(std::move(route)));
    }
  }

  void start_attempt(const Address& route) {
    running_routes_.insert(route);
    used_routes_.insert(route);
    tasks_.spawn(route.empty() ? run_direct_attempt() : run_relayed_attempt(route));
  }

  Task<> run_direct_attempt() {
    const Status status =
        co_await call_.call_directly(get_remaining_time(call_.timeout), get_remaining_time(call_.retry_timeout));
    finish_attempt({}, status.is_ok() ? Outcome(std::nullopt) : status);
  }

  Task<> run_relayed_attempt(Address relay) {
    const Duration timeout = get_remaining_time(call_.timeout);
    proto::RelayLeaderCall::Request relayed;
    relayed.set_raft_group_id(call_.raft_group);
    relayed.set_method_id(call_.method_id);
    relayed.set_message(request_.SerializeAsString());
    relayed.set_timeout_ms(to_milliseconds(timeout));
    relayed.set_retry_timeout_ms(to_milliseconds(get_remaining_time(call_.retry_timeout)));
    relayed.set_is_long_poll(call_.is_long_poll);
    if (const auto lineage_id = find_lineage_id(client_.map_)) relayed.set_lineage_id(*lineage_id);
    relayed.set_first_term(client_.map_.get_latest_first_term(call_.raft_group));
    auto reply = co_await client_.endpoint_.call<proto::RelayLeaderCall>(relay, std::move(relayed), {timeout});
    if (reply.get_code() == ErrorCode::kTimeout) {
      finish_attempt(relay, reply.get_status());
    } else if (!reply.is_ok()) {
      client_.record_failure(relay, reply.get_status());
      finish_attempt(relay,
                     make_error(ErrorCode::kUnreachable, "relay {}: {}", relay, reply.get_status().get_message()));
    } else if (reply->error_code() != 0) {
      finish_attempt(relay, Status(static_cast<ErrorCode>(reply->error_code()), reply->message()));
    } else {
      finish_attempt(relay, std::optional(std::move(*reply->mutable_message())));
    }
  }

  void finish_attempt(const Address& route, Outcome outcome) {
    running_routes_.erase(route);
    if (outcome_.is_ready()) return;
    if (!is_transient_error(outcome.get_code())) {
      record_response(route);
    } else if (!running_routes_.empty() && route != client_.get_route()) {
      return;
    }
    outcome_.set(std::move(outcome));
  }

  void record_response(const Address& route) {
    const Duration latency = get_time() - start_time_;
    group_.last_response_time = get_time();
    group_.election_wait.record_leader();
    client_.round_trip_ = std::min(client_.round_trip_, latency);
    if (is_renewal()) group_.late_renewal_count = latency > kProbeInterval ? group_.late_renewal_count + 1 : 0;
    if (route.empty() || std::ranges::count(alternatives_, route) > 0) client_.record_hedge_winner(route);
  }

  RelayClient& client_;
  const Call call_;
  const google::protobuf::MessageLite& request_;
  Group& group_;
  const TimePoint start_time_ = get_time();
  std::optional<TimePoint> hedge_time_;
  std::set<Address> used_routes_;
  std::set<Address> running_routes_;
  std::vector<Address> alternatives_;
  const Future<Outcome> outcome_;
  TaskScope tasks_;
};

RelayClient::RelayClient(RpcEndpoint& endpoint, const ClusterMap& map, std::function<Address()> choose_server,
                         std::function<void(const Address&)> on_replacement, uint64_t alternative_salt)
    : endpoint_(endpoint),
      map_(map),
      choose_server_(std::move(choose_server)),
      on_replacement_(std::move(on_replacement)),
      alternative_salt_(alternative_salt) {}

bool RelayClient::is_enabled() const { return has_many_clients_ && !get_route().empty(); }

Address RelayClient::get_route() const {
  return failure_count_ < kMaxFailureCount || get_time() >= failure_expiry_time_ ? relay_ : Address();
}

void RelayClient::observe_map_server(const Address& address, uint64_t estimated_client_count) {
  const uint64_t threshold = map_.get_settings().relay_threshold / (has_many_clients_ ? 2 : 1);
  const bool has_many_clients = estimated_client_count >= threshold && map_.has_feature(features::kRelays);
  if (std::exchange(has_many_clients_, has_many_clients) && !has_many_clients) route_changed_.notify_all();
  if (std::exchange(map_server_, address) != address && relay_ != address) select_relay(address);
}

Task<Status> RelayClient::call_leader(Call call, const google::protobuf::MessageLite& request,
                                      google::protobuf::MessageLite& response) {
  PendingCall pending_call(*this, std::move(call), request);
  DCFS_CO_ASSIGN_OR_RETURN(const std::optional<std::string> message, co_await pending_call.run());
  if (!message || response.ParseFromString(*message)) co_return Status();
  co_return make_error(ErrorCode::kCorruption, "the {} from relay {} is malformed", response.GetTypeName(), relay_);
}

// Each new server costs a connection, so a process prefers them in a fixed order of its own.
Address RelayClient::choose_alternative(const std::set<Address>& routes) const {
  const auto& servers = map_.get_servers().get_records();
  std::set<uint64_t> used_racks;
  for (const auto& [id, server] : servers) {
    if (routes.contains(server.address())) used_racks.insert(get_rack(server));
  }
  std::optional<std::tuple<bool, bool, uint64_t, std::string_view>> best;
  for (const auto& [id, server] : servers) {
    if (server.mode() == proto::REMOVED || routes.contains(server.address())) continue;
    const std::tuple candidate(server.state() != proto::UP, used_racks.contains(get_rack(server)),
                               scramble_bits(alternative_salt_ + id), std::string_view(server.address()));
    if (!best || candidate < *best) best = candidate;
  }
  return best ? Address(std::get<std::string_view>(*best)) : Address();
}

// An alternative is probed only for its reports of an election.
void RelayClient::start_probe(RaftGroupId raft_group, const Address& relay) {
  Probe& probe = groups_[raft_group].probes[relay];
  const Duration interval = relay == relay_ ? kProbeInterval / 2 : kResponseTimeout;
  if (probe.is_running || get_time() < probe.send_time + interval) return;
  probe = {.send_time = get_time(), .is_running = true};
  probes_.spawn(run_probe(raft_group, relay));
}

Task<> RelayClient::run_probe(RaftGroupId raft_group, Address relay) {
  proto::ProbeRelay::Request request;
  request.set_raft_group_id(raft_group);
  const auto response = co_await endpoint_.call<proto::ProbeRelay>(relay, request, {timeouts::kCallTimeout});
  Group& group = groups_[raft_group];
  Probe& probe = group.probes[relay];
  probe.is_running = false;
  if (!response.is_ok()) co_return;
  if (relay == relay_) round_trip_ = get_time() - probe.send_time;
  if (response->is_election_waiting()) group.election_wait.record_report();
  last_election_wait_time_ = std::max(last_election_wait_time_, group.election_wait.get_last_time());
}

bool RelayClient::is_silent(RaftGroupId raft_group, const Address& relay) {
  const Probe& probe = groups_[raft_group].probes[relay];
  const TimePoint contact_time = std::max(probe.send_time, endpoint_.get_peer_health()->get_last_answer_time(relay));
  return probe.is_running && get_time() >= contact_time + std::max(kProbeInterval, 2 * round_trip_);
}

void RelayClient::record_failure(const Address& relay, const Status& cause) {
  if (relay != get_route()) return;
  DCFS_LOG_INFO("replacing relay {}: {}", relay_, cause.get_message());
  failure_count_ = get_time() < failure_expiry_time_ ? failure_count_ + 1 : 1;
  failure_expiry_time_ = get_time() + kFailureLifetime;
  Address address = relay_;
  for (int count = 0; count < kMaxChoiceCount && address == relay_; ++count) address = choose_server_();
  select_relay(std::move(address));
}

void RelayClient::record_hedge_winner(const Address& route) {
  if (route == get_route()) return;
  DCFS_LOG_INFO("replacing relay {}: {} has answered first", relay_, route.empty() ? "the leader itself" : route);
  failure_count_ = route.empty() ? kMaxFailureCount : 0;
  failure_expiry_time_ = get_time() + kFailureLifetime;
  select_relay(route.empty() ? relay_ : route);
  if (!route.empty()) on_replacement_(route);
}

void RelayClient::select_relay(Address address) {
  relay_ = std::move(address);
  route_changed_.notify_all();
}

}  // namespace dcfs
