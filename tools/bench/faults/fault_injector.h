#pragma once

#include <map>

#include "admin/check/file_system_check.h"
#include "admin/status/status_report.h"
#include "bench/faults/mount_control.h"
#include "bench/faults/server_faults.h"
#include "client/client_runtime.h"

namespace dcfs::bench {

// Injects random faults in rounds. A round impairs at most what the status says that the cluster survives, and lasts
// until the cluster is back at full redundancy. The exception is the round that kills every server, which damages
// nothing.
class FaultInjector {
 public:
  // `administrator` must be connected to the file system.
  FaultInjector(RunState& run, ServerControl& servers, MountControl& mounts, ClientRuntime& administrator,
                uint64_t seed, Duration recovery_timeout);

  Status run_round();
  // Starts the servers that are still away, and waits until the status is healthy and fsck finds nothing.
  Status finish();
  const std::map<std::string, uint64_t>& get_fault_counts() const { return fault_counts_; }

 private:
  using Action = std::function<Status()>;

  Status kill_everything();
  Status impair_domains();
  // Returns the servers of a domain that is not in `excluded`. Prefers those with Raft replicas, and leaders most.
  std::vector<ServerId> draw_victims(const std::vector<ServerId>& excluded);
  // Returns the servers of a placement rack, except those in `excluded`.
  std::vector<ServerId> draw_rack(const std::vector<ServerId>& excluded);
  Action plan_server_fault(std::vector<ServerId> victims, bool& is_silent);
  Action plan_client_fault();
  void count_fault(std::string_view name, std::string_view target);

  Status wait_until_redundant();
  Status wait_until_verified();

  RunState& run_;
  ServerControl& servers_;
  MountControl& mounts_;
  ClientRuntime& administrator_;
  RandomSource random_;
  const Duration recovery_timeout_;
  ClusterStatus status_;
  // Killed, and rebuilt elsewhere. They return during the next round, with everything that they held.
  std::vector<ServerId> absent_servers_;
  std::map<std::string, uint64_t> fault_counts_;
};

}  // namespace dcfs::bench
