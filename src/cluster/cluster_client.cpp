#include "cluster/cluster_client.h"

#include <algorithm>

#include "cluster/generation.h"

namespace dcfs {
namespace {

// Longer than a wait for an expired session's lease.
constexpr Duration kAttemptTimeout = 5s;
// How long the leader may be silent during a call before the other replicas are asked who leads.
constexpr Duration kCallSilence = 250ms;
constexpr Duration kLongPollSilence = 1s;
constexpr Duration kFirstRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 100ms;

constexpr Duration kMapPollDuration = 900ms;
constexpr Duration kMapReplyTimeout = 1s;
constexpr Duration kFirstMapReplyTimeout = 500ms;
constexpr uint64_t kMaxSkippedSeedCount = 4;
constexpr Duration kMapLifetime = 4s;
constexpr Duration kMapRetryDelay = 20ms;
// A source that has been silent for this long may be compared with another, and is replaced if it is this far behind.
constexpr Duration kMapVerificationDelay = 100ms;
// Bounds the deltas that the manager sends to all servers together at 10,000 per second.
constexpr Duration kMapIntervalPerServer = 100us;

bool is_retryable(ErrorCode code) {
  return code == ErrorCode::kNotLeader || code == ErrorCode::kUnreachable || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kTimeout;
}

// A process that gets the map from any server learns the manager's replicas from it.
std::vector<Address> select_manager_seeds(const std::vector<Address>& seeds, ClusterClient::MapSource map_source) {
  DCFS_CHECK(!seeds.empty());
  return map_source == ClusterClient::MapSource::kManager ? seeds : std::vector{seeds.front()};
}

}  // namespace

ClusterClient::ClusterClient(RpcEndpoint& endpoint, std::vector<Address> seeds, MapSource map_source)
    : endpoint_(endpoint),
      seeds_(std::move(seeds)),
      locator_(endpoint, map_, select_manager_seeds(seeds_, map_source)) {
  scope_.spawn(follow_map(map_source));
}

Task<bool> ClusterClient::wait_for_epoch(uint64_t epoch, TimePoint deadline) {
  while (map_.get_epoch() < epoch) {
    if (!co_await map_changed_.wait_until(deadline)) break;
  }
  co_return map_.get_epoch() >= epoch;
}

Task<Status> ClusterClient::wait_for_map(Duration timeout) {
  if (co_await wait_for_epoch(1, get_time() + timeout)) co_return Status();
  co_return make_error(ErrorCode::kUnreachable, "none of the {} configured servers returned the cluster map{}{}",
                       seeds_.size(), last_map_error_.is_ok() ? "" : ": ", last_map_error_.get_message());
}

bool ClusterClient::is_map_current() const { return get_time() < map_current_until_; }

Task<Status> ClusterClient::retry_at_leader(RaftGroupId raft_group, const Attempt& attempt, Duration timeout,
                                            Duration long_poll_duration) {
  const TimePoint deadline = get_time() + timeout;
  const Duration silence = long_poll_duration > 0s ? kLongPollSilence : kCallSilence;
  Status status(ErrorCode::kNotLeader, "no replica reports that it leads");
  for (Duration delay = kFirstRetryDelay; get_time() < deadline; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const Route leader = locator_.get_leader(raft_group);
    if (!leader.destination.empty()) {
      const Duration attempt_timeout = std::min(deadline - get_time(), long_poll_duration + kAttemptTimeout);
      status = co_await run_attempt(raft_group, leader, attempt(leader, attempt_timeout), silence);
      if (!is_retryable(status.get_code())) {
        locator_.record_response(raft_group, leader);
        co_return status;
      }
      if (locator_.get_leader(raft_group) != leader) continue;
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
      locator_.verify_leader(raft_group, silence);
    }
    outcome.set(make_error(ErrorCode::kNotLeader, "{} no longer leads", leader.destination));
  });
  co_return co_await outcome.wait();
}

Task<> ClusterClient::follow_map(MapSource map_source) {
  std::optional<Address> server;
  if (map_source == MapSource::kAnyServer) server = seeds_.front();
  size_t seed_index = 0;
  while (true) {
    const Status status = co_await update_map(server, kMapPollDuration);
    locator_.set_map_server(status.is_ok() ? server.value_or("") : "");
    if (status.is_ok()) {
      map_current_until_ = get_time() + kMapLifetime;
      if (faster_map_server_) server = std::exchange(faster_map_server_, std::nullopt);
      co_await sleep_for(kMapIntervalPerServer * map_.get_servers().get_records().size());
      continue;
    }
    if (last_map_error_.get_code() != ErrorCode::kPermissionDenied) last_map_error_ = status;
    if (status.get_code() == ErrorCode::kTimeout) ++map_timeout_count_;
    co_await sleep_for(kMapRetryDelay);
    if (server) {
      // A new client tries the seeds in turn, because each repeated draw of a silent one would cost it a timeout.
      server = map_.get_epoch() == 0 ? seeds_[++seed_index % seeds_.size()] : choose_map_server();
    } else {
      // A peer may know where the manager's replicas have moved.
      static_cast<void>(co_await update_map(choose_map_server(), 0s));
    }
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
    DCFS_CO_RETURN_IF_ERROR(GroupMirror::validate(page.packed_groups()));
    latest_epoch_ = source_epoch;
    if (std::exchange(epoch, page.epoch()) != page.epoch()) pages_.push_back(std::move(page));
  } while (epoch < latest_epoch_);
  if (pages_.empty()) co_return Status();
  for (const proto::MapDelta& page : std::exchange(pages_, {})) map_.apply(page);
  map_changed_.notify_all();
  co_return Status();
}

Task<Result<proto::MapDelta>> ClusterClient::fetch_delta(const std::optional<Address>& server, uint64_t since_epoch,
                                                         Duration wait) {
  const auto fill_request = [&](auto request) {
    request.set_since_epoch(since_epoch);
    request.set_wait_ms(wait / 1ms);
    return request;
  };
  if (server) {
    // A new client soon skips its first few silent seeds. If there are more, they may only be busy.
    const bool is_first_fetch = since_epoch == 0 && map_timeout_count_ < kMaxSkippedSeedCount;
    const Duration timeout = is_first_fetch ? kFirstMapReplyTimeout : wait + kMapReplyTimeout;
    DCFS_CO_ASSIGN_OR_RETURN(auto response,
                             co_await watch_map(*server, fill_request(proto::WatchMap::Request()), timeout));
    co_return std::move(*response.mutable_delta());
  }
  DCFS_CO_ASSIGN_OR_RETURN(auto response,
                           co_await call_leader<proto::WatchManagerMap>(
                               kManagerRaftGroup, fill_request(proto::WatchManagerMap::Request()), wait + 2s));
  co_return std::move(*response.mutable_delta());
}

Task<Result<proto::WatchMap::Response>> ClusterClient::watch_map(Address server, proto::WatchMap::Request request,
                                                                 Duration timeout) {
  const Future<Result<proto::WatchMap::Response>> outcome;
  TaskScope scope;
  const auto ask_other_server = [&]() -> Task<> {
    const Address other = choose_map_server();
    proto::WatchMap::Request immediate_request;
    immediate_request.set_since_epoch(request.since_epoch());
    auto response = co_await endpoint_.call<proto::WatchMap>(other, immediate_request, {kMapReplyTimeout});
    if (!response.is_ok() || response->delta().epoch() <= request.since_epoch()) co_return;
    co_await sleep_for(kMapVerificationDelay);
    faster_map_server_ = other;
    outcome.set(std::move(response));
  };
  scope.spawn([&]() -> Task<> { outcome.set(co_await endpoint_.call<proto::WatchMap>(server, request, {timeout})); });
  scope.spawn([&]() -> Task<> {
    for (TimePoint last_time = get_time();;) {
      co_await map_doubted_.wait();
      if (get_time() < last_time + kMapVerificationDelay) continue;
      last_time = get_time();
      scope.spawn(ask_other_server);
    }
  });
  co_return co_await outcome.wait();
}

Address ClusterClient::choose_map_server() const {
  std::vector<const Address*> candidates;
  for (const auto& [id, server] : map_.get_servers().get_records()) {
    if (server.state() == proto::UP) candidates.push_back(&server.address());
  }
  // The seeds keep a share, in case every address in the map is outdated.
  if (candidates.empty() || get_random()() % 8 == 0) return seeds_[get_random()() % seeds_.size()];
  return *candidates[get_random()() % candidates.size()];
}

}  // namespace dcfs
