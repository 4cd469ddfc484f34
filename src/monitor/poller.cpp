#include "monitor/poller.h"

#include <algorithm>

#include "admin/manager_query.h"
#include "admin/status/overdue_servers.h"
#include "client/volume/usage.h"
#include "client/volume/volume_calls.h"
#include "cluster/client_statistics.h"

namespace dcfs::monitor {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr size_t kMaxSampleCount = 1h / kPollInterval;

Sample compute_sample(const Observation& previous, const Observation& current) {
  const double seconds = to_seconds(std::max(current.wall_time - previous.wall_time, kPollInterval));
  const proto::OperationStatistics reads = compute_increase(previous.clients.reads(), current.clients.reads());
  const proto::OperationStatistics writes = compute_increase(previous.clients.writes(), current.clients.writes());
  const uint64_t rebuilt_bytes = current.status.rebuilt_bytes();
  return {.wall_time = current.wall_time,
          .one_piece_lost_count = current.status.one_piece_lost_count(),
          .two_pieces_lost_count = current.status.two_pieces_lost_count(),
          .unavailable_count = current.status.unavailable_count(),
          .median_read_latency = estimate_latency_quantile(reads, 0.5),
          .p99_read_latency = estimate_latency_quantile(reads, 0.99),
          .read_rate = reads.transferred_bytes() / seconds,
          .write_rate = writes.transferred_bytes() / seconds,
          .rebuild_rate = (rebuilt_bytes - std::min(previous.status.rebuilt_bytes(), rebuilt_bytes)) / seconds};
}

}  // namespace

Poller::Poller(ClientRuntime& client)
    : client_(client), observation_(Status(ErrorCode::kUnavailable, "the manager has not answered yet")) {
  client_.get_loop().run_function([this] {
    scope_ = std::make_unique<TaskScope>();
    scope_->spawn(poll_repeatedly());
  });
}

Poller::~Poller() {
  client_.get_loop().run_function([this] { scope_.reset(); });
}

Result<std::shared_ptr<const Observation>> Poller::get_observation() const {
  const std::lock_guard lock(mutex_);
  return observation_;
}

std::vector<Sample> Poller::list_samples(Duration after_wall_time) const {
  const std::lock_guard lock(mutex_);
  std::vector<Sample> samples;
  std::ranges::copy_if(samples_, std::back_inserter(samples),
                       [after_wall_time](const Sample& sample) { return sample.wall_time > after_wall_time; });
  return samples;
}

void Poller::run_function(const std::function<void()>& function) const {
  const std::lock_guard lock(function_mutex_);
  client_.get_loop().run_function(function);
}

Task<> Poller::poll_repeatedly() {
  while (true) {
    const TimePoint start_time = get_time();
    auto observation = co_await observe_cluster();
    if (!observation.is_ok()) observation = co_await explain_manager_failure(client_, observation.get_status());
    record_observation(std::move(observation));
    co_await sleep_for(start_time + kPollInterval - get_time());
  }
}

Task<Result<std::shared_ptr<const Observation>>> Poller::observe_cluster() {
  ClusterClient& cluster = client_.get_cluster();
  Observation observation;
  DCFS_CO_ASSIGN_OR_RETURN(auto response, co_await query_manager<proto::GetClientStatistics>(cluster));
  observation.clients = std::move(*response.mutable_statistics());
  observation.wall_time = std::chrono::floor<std::chrono::milliseconds>(Duration(client_.get_loop().get_wall_time()));
  DCFS_CO_ASSIGN_OR_RETURN(observation.status, co_await query_manager<proto::GetClusterStatus>(cluster));
  observation.status = mark_overdue_servers_down(std::move(observation.status));
  DCFS_CO_ASSIGN_OR_RETURN(observation.events, co_await query_manager<proto::ListEvents>(cluster));
  // The manager of an earlier release lacks this method.
  const auto ranking = co_await cluster.call_leader<proto::GetBusiestClients>(kManagerRaftGroup, {}, kPollInterval);
  if (ranking.is_ok()) observation.busiest_clients = *ranking;
  const auto capacity = co_await cluster.call_leader<proto::GetCapacity>(kManagerRaftGroup, {}, kPollInterval);
  if (capacity.is_ok()) observation.capacity = *capacity;
  const auto volumes = co_await list_volumes(cluster, kPollInterval);
  observation.has_volumes = volumes.is_ok();
  if (volumes.is_ok()) observation.volumes = *volumes;
  co_await add_user_usages(cluster, observation.volumes, kPollInterval);
  co_return std::make_shared<const Observation>(std::move(observation));
}

void Poller::record_observation(Result<std::shared_ptr<const Observation>> observation) {
  const std::lock_guard lock(mutex_);
  if (observation.is_ok() && observation_.is_ok()) samples_.push_back(compute_sample(**observation_, **observation));
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
  observation_ = std::move(observation);
}

}  // namespace dcfs::monitor
