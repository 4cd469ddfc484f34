#pragma once

#include <mutex>
#include <span>

#include "admin/local/local_cluster.h"
#include "bench/faults/fault_log.h"
#include "bench/faults/random_source.h"
#include "bench/run_state.h"

namespace dcfs::bench {

// The processes and files of a local cluster's servers. Threads may act on different servers at the same time.
class ServerControl {
 public:
  ServerControl(const RunState& run, LocalCluster& cluster, FaultLog& fault_log)
      : run_(run), fault_log_(fault_log), cluster_(cluster) {}

  FaultLog& get_fault_log() { return fault_log_; }
  const LocalCluster& get_cluster() const { return cluster_; }
  std::vector<ServerId> list_servers() const;
  // Returns the servers in the failure domain of `id`.
  std::vector<ServerId> list_domain(ServerId id) const;
  // Returns the servers in the rack of `id`, or only `id` if the cluster has no racks.
  std::vector<ServerId> list_rack(ServerId id) const;

  void signal_servers(std::span<const ServerId> ids, int signal_number);
  // Returns an error if one of them had already ended.
  Status kill_servers(std::span<const ServerId> ids);
  Status start_servers(std::span<const ServerId> ids);
  Status check_running(std::span<const ServerId> ids);
  // Returns early if the run is aborted.
  void sleep_for(double seconds) const;

 private:
  ProcessIdentity get_process(ServerId id);

  const RunState& run_;
  FaultLog& fault_log_;
  std::mutex mutex_;
  LocalCluster& cluster_;
};

// A fault of the servers `ids`, which are in one failure domain or rack. They run again when `inject` returns.
struct ServerFault {
  std::string_view name;
  Status (*inject)(ServerControl& control, std::span<const ServerId> ids, RandomSource& random);
  // The cluster may not know about the damage until fsck has read every piece.
  bool is_silent = false;
};

std::span<const ServerFault> list_server_faults();

}  // namespace dcfs::bench
