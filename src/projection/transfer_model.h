#pragma once

#include <map>

#include "projection/fair_rates.h"
#include "projection/model_cluster.h"

namespace dcfs::projection {

// Bytes per second.
struct Bandwidths {
  double drive = 0;  // Shared by reads and writes.
  double network_out = 0;
  double network_in = 0;
};

// Runs the tasks of a ModelCluster as flows through its drives and network interfaces. As on a real worker, a bounded
// number run at once, in the order of their priority, and urgent ones suspend the others.
class TransferModel {
 public:
  explicit TransferModel(manager::ModelCluster& cluster);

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
  Route make_route(const manager::ModelCluster::SentTask& sent) const;
  // The resources are the drives, by id, and then the two directions of each server's network.
  uint32_t get_network_out(ServerId server) const { return drive_bytes_.size() + 2 * server; }
  uint32_t get_network_in(ServerId server) const { return get_network_out(server) + 1; }

  manager::ModelCluster& cluster_;
  std::map<GroupId, Flow> flows_;
  std::vector<double> drive_bytes_;  // By drive id.
};

}  // namespace dcfs::projection
