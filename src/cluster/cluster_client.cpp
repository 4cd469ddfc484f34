#include "cluster/cluster_client.h"

#include <algorithm>
#include <bit>

#include "cluster/map/group_loader.h"
#include "cluster/map/racks.h"
#include "cluster/recovery/address_check.h"
#include "cluster/recovery/generation.h"
#include "cluster/routing/relay_client.h"
#include "cluster/routing/seed_search.h"
#include "common/scope_exit.h"
#include "common/timeouts.h"
#include "common/transient_error.h"
#include "proto/rpc.pb.h"
#include "runtime/async/watchdog.h"
#include "runtime/rpc/peer_health.h"

namespace dcfs {
namespace {

// How long the leader may be silent during a call before the other replicas are asked who leads.
constexpr Duration kCallSilence = timeouts::kStallTimeout / 2;
constexpr Duration kLongPollSilence = 2 * timeouts::kStallTimeout;
constexpr Duration kFirstRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 100ms;

constexpr Duration kMapPollDuration = 900ms;
// The calls through a relay reveal its failure sooner than the poll does.
constexpr Duration kRelayedMapPollDuration = 3 * kMapPollDuration;
constexpr Duration kMapReplyTimeout = 1s;
constexpr Duration kMapLifetime = 4s;
constexpr Duration kMapRetryDelay = 20ms;
// A source that has been silent for this long may be compared with another, and is replaced if it is this far behind.
constexpr Duration kMapVerificationDelay = timeouts::kMinSilenceTimeout;
// Enough to get past the servers of the tolerated faults.
constexpr uint64_t kInitialMapServerCount = 3;
// A prime, so that the sequence reaches every server, and consecutive ones are rarely in one rack.
constexpr uint64_t kMapServerStride = 2'654'435'761;
// Bounds the deltas that the manager sends to all servers together at 10,000 per second.
constexpr Duration kMapIntervalPerServer = 100us;

// A server of another cluster or version may have taken the leader's address. Its rejection of the connection has the
// same codes as a handler's answer, but a ping fails with it too.
Task<bool> is_handshake_error(RpcEndpoint& endpoint, Route route, ErrorCode code) {
  if (code != ErrorCode::kPermissionDenied && code != ErrorCode::kUnsupported) co_return false;
  co_return !(co_await call_on_route<proto::Ping>(endpoint, std::move(route), {}, timeouts::kPeerCallTimeout)).is_ok();
}

// A process that gets the map from any server learns the manager's replicas from it.
std::vector<Address> select_manager_seeds(const std::vector<Address>& seeds, ClusterClient::MapSource map_source) {
  DCFS_CHECK(!seeds.empty());
  return map_source == ClusterClient::MapSource::kManager ? seeds : std::vector{seeds.front()};
}

}  // namespace

ClusterClient::ClusterClient(RpcEndpoint& endpoint, std::vector<Address> seeds, MapSource map_source,
                             GroupId initial_group_count, const std::optional<proto::MapDelta>& initial_map)
    : endpoint_(endpoint),
      seeds_(std::move(seeds)),
      map_source_(map_source),
      initial_group_count_(initial_group_count),
      locator_(endpoint, map_, select_manager_seeds(seeds_, map_source)) {
  DCFS_CHECK(initial_group_count == 0 || map_source == MapSource::kAnyServer);
  if (initial_map) {
    map_.apply(*initial_map);
    latest_epoch_ = map_.get_epoch();
    create_group_loader(seeds_.front());
  }
  scope_.spawn(follow_map());
}

ClusterClient::ClusterClient(RpcEndpoint& endpoint, ClusterClient& primary)
    : endpoint_(endpoint),
      primary_(primary),
      seeds_(primary.seeds_),
      map_source_(primary.map_source_),
      locator_(endpoint, map_, select_manager_seeds(seeds_, map_source_)) {
  DCFS_CHECK(primary.initial_group_count_ == 0);
  scope_.spawn(follow_primary());
}

ClusterClient::~ClusterClient() = default;

Task<bool> ClusterClient::wait_for_epoch(uint64_t epoch, TimePoint deadline) {
  while (map_.get_epoch() < epoch) {
    if (!co_await map_changed_.wait_until(deadline)) break;
  }
  co_return map_.get_epoch() >= epoch;
}

Task<Status> ClusterClient::wait_for_map(Duration timeout) {
  TimePoint deadline = get_time() + timeout;
  do {
    if (co_await wait_for_epoch(1, deadline)) co_return Status();
    deadline = std::max(last_page_time_, partial_response_time_) + timeout;
  } while (deadline > get_time());
  const bool is_refused = last_map_error_.get_code() == ErrorCode::kPermissionDenied;
  co_return make_error(is_refused ? ErrorCode::kPermissionDenied : ErrorCode::kUnreachable,
                       "none of the {} configured servers returned the cluster map{}{}", seeds_.size(),
                       last_map_error_.is_ok() ? "" : ": ", last_map_error_.get_message());
}

Task<Status> ClusterClient::load_groups(GroupId first_id, GroupId end_id, Duration timeout) {
  if (!group_loader_) co_return Status();
  co_return co_await group_loader_->load_groups(first_id, end_id, timeout);
}

bool ClusterClient::is_map_current() const {
  DCFS_CHECK(&primary_ == this);
  return get_time() < map_current_until_ && !map_.is_superseded();
}

void ClusterClient::add_generation(const proto::RaftGeneration& generation) {
  DCFS_CHECK(&primary_ == this);
  if (!map_.add_generation(generation.raft_group_id(), generation.first_term())) return;
  locator_.update_first_term(generation.raft_group_id());
  map_changed_.notify_all();
}

void ClusterClient::verify_map_source() {
  primary_.mailbox_.send([&primary = primary_] { primary.verification_requested_.notify_all(); });
}

bool ClusterClient::uses_relay() const { return relay_ && relay_->is_enabled(); }

TimePoint ClusterClient::get_last_election_wait_time() const {
  return std::max({locator_.get_last_election_wait_time(), reported_election_wait_.get_last_time(),
                   relay_ ? relay_->get_last_election_wait_time() : TimePoint::min()});
}

Duration ClusterClient::get_outage_timeout() const { return timeouts::kNoProgressTimeout + io_timeout_extension_; }

void ClusterClient::update_relay(const Address& map_server) {
  if (estimated_client_count_ == 0) return;
  if (!relay_) {
    const auto choose_server = [this] {
      verify_map_source();
      return choose_map_server();
    };
    const auto follow_relay = [this](const Address& relay) {
      faster_map_server_ = relay;
      verify_map_source();
    };
    relay_ = std::make_unique<RelayClient>(endpoint_, map_, choose_server, follow_relay, map_server_offset_);
  }
  relay_->observe_map_server(map_server, estimated_client_count_);
}

Task<Result<std::string>> ClusterClient::forward_to_leader(RaftGroupId raft_group, MethodId method_id,
                                                           std::string message, Role caller_role, Duration timeout,
                                                           Duration retry_timeout, bool is_long_poll) {
  std::string response;
  const Attempt attempt = [&](Route route, Duration call_timeout) -> Task<Status> {
    DCFS_CO_ASSIGN_OR_RETURN(response, co_await forward_on_route(endpoint_, std::move(route), method_id, message,
                                                                 caller_role, call_timeout));
    co_return Status();
  };
  DCFS_CO_RETURN_IF_ERROR(co_await retry_at_leader(raft_group, attempt, timeout, /*attempt_timeout=*/timeout,
                                                   retry_timeout, is_long_poll ? timeout : 0s, nullptr));
  co_return response;
}

Task<Status> ClusterClient::retry_at_leader(RaftGroupId raft_group, const Attempt& attempt, Duration timeout,
                                            Duration attempt_timeout, Duration retry_timeout,
                                            Duration long_poll_duration, const Messages* relayable_messages) {
  const TimePoint response_deadline = get_time() + timeout;
  const TimePoint deadline = get_time() + std::min(timeout, retry_timeout);
  const Duration silence = long_poll_duration > 0s ? kLongPollSilence : kCallSilence;
  Status status(ErrorCode::kNotLeader, "no replica reports that it leads");
  for (Duration delay = kFirstRetryDelay; get_time() < deadline; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const Duration call_timeout = std::min(response_deadline - get_time(), long_poll_duration + attempt_timeout);
    if (relayable_messages != nullptr && uses_relay()) {
      const auto call_directly = [&](Duration direct_timeout, Duration direct_retry_timeout) {
        return retry_at_leader(raft_group, attempt, direct_timeout, attempt_timeout, direct_retry_timeout,
                               long_poll_duration, nullptr);
      };
      status = co_await relay_->call_leader({raft_group, relayable_messages->method_id, call_timeout,
                                             deadline - get_time(), long_poll_duration > 0s, call_directly},
                                            relayable_messages->request, relayable_messages->response);
      if (!is_transient_error(status.get_code())) co_return status;
      co_await sleep_until(std::min(deadline, get_time() + delay));
      continue;
    }
    const Route leader = locator_.get_leader(raft_group);
    if (!leader.destination.empty()) {
      status = co_await run_attempt(raft_group, leader, attempt(leader, call_timeout), silence);
      if (!is_transient_error(status.get_code()) &&
          !co_await is_handshake_error(endpoint_, leader, status.get_code())) {
        locator_.record_response(raft_group, leader);
        co_return status;
      }
      if (locator_.get_leader(raft_group) != leader || (relayable_messages != nullptr && uses_relay())) continue;
    }
    co_await locator_.search_leader(raft_group, deadline);
    co_await locator_.wait_for_change(raft_group, leader, std::min(deadline, get_time() + delay));
  }
  co_return make_error(ErrorCode::kTimeout, "{} did not answer within {}: {}", describe_raft_group(raft_group),
                       format_duration(timeout), status.get_message());
}

Task<Status> ClusterClient::run_attempt(RaftGroupId raft_group, Route leader, Task<Status> attempt, Duration silence) {
  const Future<Status> outcome;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    Task<Status> owned_attempt = std::move(attempt);
    outcome.set(co_await owned_attempt);
  });
  scope.spawn([&]() -> Task<> {
    while (!co_await locator_.wait_for_change(raft_group, leader, get_time() + silence)) {
      if (silence == kLongPollSilence && uses_relay()) break;
      locator_.verify_leader(raft_group, silence);
    }
    outcome.set(make_error(ErrorCode::kNotLeader, "{} no longer leads", leader.destination));
  });
  co_return co_await outcome.wait();
}

Task<> ClusterClient::follow_map() {
  std::optional<Address> server;
  if (map_source_ != MapSource::kManager) server = seeds_.front();
  size_t next_seed_index = 0;
  const auto poll_source = [&]() -> Task<Status> {
    if (server && map_.get_epoch() == 0 && seeds_.size() > 1) {
      DCFS_CO_ASSIGN_OR_RETURN(const size_t index, co_await find_live_seed(endpoint_, seeds_, next_seed_index));
      server = seeds_[index];
      next_seed_index = index + 1;
    }
    const Duration poll_duration = uses_relay() ? kRelayedMapPollDuration : kMapPollDuration;
    co_return co_await update_map(server, map_.get_epoch() == 0 && server ? kCallSilence : poll_duration);
  };
  bool has_left_seeds = false;
  while (true) {
    const Status status = co_await poll_source();
    locator_.set_map_server(status.is_ok() ? server.value_or("") : "");
    if (status.is_ok()) {
      map_current_until_ = get_time() + kMapLifetime;
      if (faster_map_server_) server = std::exchange(faster_map_server_, std::nullopt);
      if (server) update_relay(*server);
      // Otherwise a few configured servers would be the relays of all clients.
      if (uses_relay() && 2 * seeds_.size() < map_.get_servers().get_records().size() &&
          !std::exchange(has_left_seeds, true)) {
        update_relay(server.emplace(choose_map_server()));
      }
      co_await sleep_for(kMapIntervalPerServer * map_.get_servers().get_records().size());
      continue;
    }
    if (last_map_error_.get_code() != ErrorCode::kPermissionDenied) last_map_error_ = status;
    co_await sleep_for(kMapRetryDelay);
    if (server) {
      server = uses_relay() && faster_map_server_ ? *std::exchange(faster_map_server_, {}) : choose_map_server();
    } else {
      // A peer may know where the manager's replicas have moved.
      Status peer_status = co_await update_map(choose_map_server(), 0s);
      if (peer_status.get_code() == ErrorCode::kPermissionDenied) last_map_error_ = std::move(peer_status);
    }
  }
}

Task<> ClusterClient::follow_primary() {
  while (true) {
    const auto fetch_update = [epoch = map_.get_epoch(), first_terms = map_.get_unpublished_first_terms()](
                                  ClusterClient& primary) -> Task<ReplicaUpdate> {
      while (primary.map_.get_epoch() <= epoch && primary.map_.get_unpublished_first_terms() == first_terms)
        co_await primary.map_changed_.wait();
      co_return primary.map_.make_replica_update(epoch);
    };
    map_.apply(co_await call_on_primary(fetch_update));
    map_changed_.notify_all();
  }
}

// The pages of a long delta are applied together, because one page can refer to records of a later one. They are kept
// after a failure, since any source that has reached the same epoch can continue the delta.
Task<Status> ClusterClient::update_map(std::optional<Address> server, Duration wait) {
  uint64_t epoch = pages_.empty() ? map_.get_epoch() : pages_.back().epoch();
  do {
    DCFS_CO_ASSIGN_OR_RETURN(proto::MapDelta page, co_await fetch_delta(server, epoch, wait));
    const uint64_t source_epoch = std::max(page.latest_epoch(), page.epoch());
    if (source_epoch < latest_epoch_ || page.epoch() < epoch) {
      co_return make_error(ErrorCode::kStaleVersion, "received map epoch {} after epoch {}", source_epoch,
                           latest_epoch_);
    }
    if (source_epoch < map_.get_latest_first_term(kManagerRaftGroup)) {
      co_return make_error(ErrorCode::kStaleVersion, "received map epoch {}, which precedes the manager's recovery",
                           source_epoch);
    }
    DCFS_CO_RETURN_IF_ERROR(GroupMirror::validate(page.packed_groups()));
    latest_epoch_ = source_epoch;
    if (std::exchange(epoch, page.epoch()) == page.epoch()) continue;
    pages_.push_back(std::move(page));
    last_page_time_ = get_time();
  } while (epoch < latest_epoch_);
  if (pages_.empty()) co_return Status();
  for (const proto::MapDelta& page : std::exchange(pages_, {})) map_.apply(page);
  if (server) create_group_loader(*server);
  map_changed_.notify_all();
  co_return Status();
}

void ClusterClient::create_group_loader(const Address& server) {
  if (!group_loader_ && map_.get_groups().get_omission_epoch() != 0)
    group_loader_ = std::make_unique<GroupLoader>(endpoint_, map_, server, [this] { return choose_map_server(); });
}

Task<Result<proto::MapDelta>> ClusterClient::fetch_delta(const std::optional<Address>& server, uint64_t since_epoch,
                                                         Duration wait) {
  const auto fill_request = [&](auto request) {
    request.set_since_epoch(since_epoch);
    request.set_wait_ms(wait / 1ms);
    return request;
  };
  const Duration congestion_delay = 2 * (uses_relay() ? relay_->get_round_trip() : locator_.get_congested_round_trip());
  if (server) {
    auto request = fill_request(proto::WatchMap::Request());
    if (since_epoch == 0) request.set_initial_group_count(initial_group_count_);
    DCFS_CO_ASSIGN_OR_RETURN(auto response,
                             co_await watch_map(*server, request, wait + kMapReplyTimeout + congestion_delay));
    const uint64_t rehearsal_id = response.rehearsal_lineage_id();
    // GenerationService decides this for a server's control endpoint.
    if (map_source_ != MapSource::kManager && map_.get_epoch() == 0 && locator_.is_other_rehearsal(rehearsal_id)) {
      DCFS_CO_RETURN_IF_ERROR(co_await check_seeds_in_rehearsal(endpoint_, seeds_, *server, rehearsal_id));
      locator_.set_stored_lineage_id(rehearsal_id);
    }
    if (locator_.is_other_rehearsal(rehearsal_id)) {
      co_return make_error(ErrorCode::kUnavailable, "the server at {} belongs to {}", *server,
                           rehearsal_id != 0 ? "a rehearsal of a restore" : "another cluster than this rehearsal");
    }
    for (const proto::RaftGeneration& generation : response.generations()) {
      if (generation.lineage_id() == find_lineage_id(map_)) add_generation(generation);
    }
    estimated_client_count_ = response.estimated_client_count();
    if (response.is_election_waiting()) {
      reported_election_wait_.record_report();
    } else if (response.has_delta()) {
      reported_election_wait_.record_leader();
    }
    if (!response.has_delta())
      co_return make_error(ErrorCode::kUnavailable, "the server at {} has no contact with the manager", *server);
    co_return std::move(*response.mutable_delta());
  }
  DCFS_CO_ASSIGN_OR_RETURN(auto response, co_await call_leader<proto::WatchManagerMap>(
                                              kManagerRaftGroup, fill_request(proto::WatchManagerMap::Request()),
                                              wait + 2s + congestion_delay));
  co_return std::move(*response.mutable_delta());
}

Task<Result<proto::WatchMap::Response>> ClusterClient::watch_map(Address server, proto::WatchMap::Request request,
                                                                 Duration timeout) {
  const Future<Result<proto::WatchMap::Response>> outcome;
  TaskScope scope;
  const auto ask_other_server = [&]() -> Task<> {
    if (!endpoint_.get_peer_health()->get_budget().try_spend(ExtraWork::kRetry)) co_return;
    const Address other = uses_relay() && faster_map_server_ ? *faster_map_server_ : choose_map_server();
    proto::WatchMap::Request immediate_request = request;
    immediate_request.clear_wait_ms();
    auto response = co_await endpoint_.call<proto::WatchMap>(other, immediate_request, {kMapReplyTimeout});
    if (!response.is_ok() || response->delta().epoch() <= request.since_epoch()) co_return;
    co_await sleep_for(kMapVerificationDelay);
    faster_map_server_ = other;
    outcome.set(std::move(response));
  };
  scope.spawn([&]() -> Task<> { outcome.set(co_await call_map_server(server, request, timeout)); });
  if (map_source_ == MapSource::kOwnServer && server != seeds_.front()) {
    scope.spawn([&]() -> Task<> {
      auto response = co_await endpoint_.call<proto::WatchMap>(seeds_.front(), request, {timeout});
      if (!response.is_ok() || response->delta().epoch() <= request.since_epoch()) co_return;
      faster_map_server_ = seeds_.front();
      outcome.set(std::move(response));
    });
  }
  scope.spawn([&]() -> Task<> {
    for (TimePoint last_time = get_time();;) {
      co_await verification_requested_.wait();
      if (get_time() < last_time + kMapVerificationDelay) continue;
      last_time = get_time();
      scope.spawn(ask_other_server);
    }
  });
  co_return co_await outcome.wait();
}

Task<Result<proto::WatchMap::Response>> ClusterClient::call_map_server(Address server, proto::WatchMap::Request request,
                                                                       Duration timeout) {
  const client::ScopeExit reset_progress([this] { partial_response_time_ = TimePoint::min(); });
  const auto check_progress = [&]() -> Task<Status> {
    const TimePoint arrival_time = endpoint_.get_peer_health()->get_last_answer_time(server);
    if (arrival_time <= get_time() - kMapReplyTimeout) {
      co_return make_error(ErrorCode::kTimeout, "the server at {} sent no cluster map within {}", server,
                           format_duration(timeout));
    }
    partial_response_time_ = arrival_time;
    co_return Status();
  };
  co_return co_await run_with_watchdog(
      endpoint_.call<proto::WatchMap>(server, std::move(request), {timeouts::kMaxLongPollDuration}), timeout,
      check_progress);
}

// Each new server costs a connection. So a process cycles through the start of its own sequence of them, and the length
// of the cycle grows with the logarithm of the choices.
Address ClusterClient::choose_map_server() {
  std::vector<const proto::ServerRecord*> candidates;
  for (const auto& [id, server] : map_.get_servers().get_records()) {
    if (server.state() == proto::UP) candidates.push_back(&server);
  }
  if (++map_server_step_ >= kInitialMapServerCount + std::bit_width(++map_server_choice_count_)) map_server_step_ = 0;
  const uint64_t index = map_server_offset_ + map_server_step_ * kMapServerStride;
  // The seeds keep a share, in case every address in the map is outdated.
  if (candidates.empty() || get_random()() % 8 == 0) return seeds_[index % seeds_.size()];
  // Of three consecutive choices, one is outside any two racks.
  const proto::ServerRecord* server = nullptr;
  for (size_t offset = 0; offset <= candidates.size(); ++offset) {
    server = candidates[(index + offset) % candidates.size()];
    if (get_rack(*server) == server->id() || std::ranges::count(map_server_racks_, get_rack(*server)) == 0) break;
  }
  map_server_racks_ = {map_server_racks_.back(), get_rack(*server)};
  return server->address();
}

}  // namespace dcfs
