#include "simulation/random_faults/cluster_operator.h"

#include "common/log.h"

namespace dcfs::faults {
namespace {

constexpr Duration kWaitTimeout = 5s;
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kDelayBeforeForcedRemoval = 90s;

}  // namespace

ClusterOperator::ClusterOperator(SimulatedCluster& cluster)
    : cluster_(cluster), client_(cluster.add_unconnected_client(Role::kAdministrator)) {}

ClusterOperator::~ClusterOperator() { cluster_.crash_client(client_); }

void ClusterOperator::begin_drain(ServerOrDrive target, std::optional<Duration> cancellation_delay,
                                  std::function<void(bool)> on_end) {
  client_.process->run_function([&] {
    client_.scope->spawn([=, this]() -> Task<> {
      bool is_removed = false;
      if (cancellation_delay) {
        std::ignore = co_await set_mode(target, proto::DRAINING);
      } else {
        is_removed = co_await drain_and_remove(target);
      }
      if (!is_removed) co_await return_to_service(target, get_time() + cancellation_delay.value_or(0s));
      Simulator& simulator = cluster_.get_simulator();
      simulator.schedule_event(simulator.get_time(), std::bind_front(on_end, is_removed));
    });
  });
}

void ClusterOperator::begin_maintenance(ServerId server, Duration duration) {
  client_.process->run_function([&] {
    client_.scope->spawn([=, this]() -> Task<> {
      const TimePoint end_time = get_time() + duration;
      const Status status = co_await enter_maintenance(*client_.cluster, server, kWaitTimeout);
      DCFS_LOG_INFO("fault: server {} enters maintenance: {}", server, status.to_string());
      co_await return_to_service({server, std::nullopt}, end_time);
    });
  });
}

// Sets the mode repeatedly, because a drive that is replaced meanwhile starts out in service.
Task<bool> ClusterOperator::drain_and_remove(ServerOrDrive target) {
  const TimePoint removal_time = get_time() + kDelayBeforeForcedRemoval;
  while (!lost_servers_.contains(target.server) && (co_await set_mode(target, proto::DRAINING)).is_ok()) {
    last_error_ = co_await wait_until_drained(*client_.cluster, target, kWaitTimeout);
    if (last_error_.is_ok() && (co_await set_mode(target, proto::REMOVED)).is_ok()) co_return true;
    if (get_time() >= removal_time) co_await remove_lost_servers();
    co_await sleep_for(kRetryDelay);
  }
  co_return false;
}

Task<> ClusterOperator::remove_lost_servers() {
  for (const ServerId id : std::set(lost_servers_)) {
    std::ignore = co_await set_service_mode(*client_.cluster, {id, std::nullopt}, proto::REMOVED, /*is_forced=*/true);
  }
}

Task<> ClusterOperator::return_to_service(ServerOrDrive target, TimePoint time) {
  co_await sleep_for(time - get_time());
  std::ignore = co_await set_mode(target, proto::IN_SERVICE);
}

// Retries until the manager accepts or refuses the mode.
Task<Status> ClusterOperator::set_mode(ServerOrDrive target, proto::ServiceMode mode) {
  while (true) {
    const Status status = co_await set_service_mode(*client_.cluster, target, mode);
    DCFS_LOG_INFO("fault: mode {} for server {}: {}", proto::ServiceMode_Name(mode), target.server, status.to_string());
    if (!status.is_ok()) last_error_ = status;
    if (status.get_code() != ErrorCode::kTimeout) co_return status;
  }
}

}  // namespace dcfs::faults
