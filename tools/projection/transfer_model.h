#pragma once

#include <map>

#include "projection/fair_rates.h"
#include "projection/model_cluster.h"

namespace dcfs::projection {

// Bytes per second, except for the cores.
struct Bandwidths {
  double drive = 0;  // Shared by reads and writes.
  double network_out = 0;
  double network_in = 0;
  double cores = 0;  // Of a server's data threads.
  double manager_cores = 0;
};

// CPU seconds per byte, except for `task`.
struct TransferCosts {
  double read = 0;    // On the server of a source.
  double decode = 0;  // On the worker, to receive, verify and decode one byte of a source.
  double store = 0;   // On the server of a destination.
  double task = 0;    // On the manager's leader, for each task.
};

// Runs the tasks of a ModelCluster as flows through its drives, network interfaces, data threads and manager. As on a
// real worker, a bounded number run at once, in the order of their priority, and urgent ones suspend the others.
class TransferModel {
 public:
  TransferModel(manager::ModelCluster& cluster, TransferCosts costs);

  // Lets `duration` pass, during which every drive and server has `spare` for tasks.
  void advance(Duration duration, const Bandwidths& spare);
  // Returns the traffic of the busiest drive over the mean of those that had any.
  double get_drive_imbalance() const;

 private:
  struct Flow {
    uint64_t task_id = 0;
    Route route;
    double remaining_bytes = 0;  // Per slot.
  };

  std::vector<GroupId> select_running_tasks() const;
  Flow& ensure_flow(GroupId group);
  Route make_route(const manager::ModelCluster::SentTask& sent, double slot_bytes) const;
  void report_progress(const std::vector<GroupId>& groups);
  // The resources are the drives, by id, and then for each server the two directions of its network, and its cores.
  // The manager has index 0, which is no drive's id.
  static constexpr uint32_t kManagerResource = 0;
  uint32_t get_network_out(ServerId server) const { return drive_bytes_.size() + 3 * server; }
  uint32_t get_network_in(ServerId server) const { return get_network_out(server) + 1; }
  uint32_t get_cores(ServerId server) const { return get_network_out(server) + 2; }

  manager::ModelCluster& cluster_;
  const TransferCosts costs_;
  std::map<GroupId, Flow> flows_;
  std::vector<double> drive_bytes_;  // By drive id.
};

}  // namespace dcfs::projection
