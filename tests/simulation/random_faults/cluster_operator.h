#pragma once

#include <functional>
#include <set>

#include "admin/service_modes.h"
#include "simulation/system/support/simulated_cluster.h"

namespace dcfs::faults {

// Runs an operator's procedures in the background. The cluster may refuse to begin one, but must finish any other.
class ClusterOperator {
 public:
  explicit ClusterOperator(SimulatedCluster& cluster);
  ~ClusterOperator();

  // Drains `target`, and removes it or, after `cancellation_delay`, returns it to service. `on_end` runs outside of
  // any process, and is told whether the target was removed.
  void begin_drain(ServerOrDrive target, std::optional<Duration> cancellation_delay, std::function<void(bool)> on_end);
  // After a power loss, groups wait for a lost server until it is removed by force. The operator does that if a drain
  // is slow, and gives up a drain of that server.
  void report_loss(ServerId server) { lost_servers_.insert(server); }
  void begin_maintenance(ServerId server, Duration duration);

  bool is_idle() const { return client_.scope->get_task_count() == 0; }
  // Describes the last obstacle of a procedure.
  const Status& get_last_error() const { return last_error_; }

 private:
  Task<bool> drain_and_remove(ServerOrDrive target);
  Task<> remove_lost_servers();
  Task<> return_to_service(ServerOrDrive target, TimePoint time);
  Task<Status> set_mode(ServerOrDrive target, proto::ServiceMode mode);

  SimulatedCluster& cluster_;
  SimulatedClient& client_;
  std::set<ServerId> lost_servers_;
  Status last_error_;
};

}  // namespace dcfs::faults
