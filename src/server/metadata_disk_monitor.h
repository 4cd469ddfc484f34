#pragma once

#include <mutex>

#include "server/generation_service.h"

namespace dcfs {

// Watches the disk under a server's `directory`. It reports a fault, so that the manager sends no new replicas, deletes
// stopped replicas that their groups have replaced, and opens the others again once the disk works.
class MetadataDiskMonitor {
 public:
  MetadataDiskMonitor(ClusterClient& cluster, KeyValueEngine& engine, RaftHost& raft, GenerationService& generations)
      : cluster_(cluster), engine_(engine), raft_(raft), generations_(generations) {}

  // Never returns. `raft` must have started.
  Task<> run();
  // Empty if there is none. Thread-safe.
  std::string get_fault() const;

 private:
  void set_fault(const std::string& fault);
  // Returns the leader's status if the group has removed `replica`.
  Task<std::optional<proto::GetRaftStatus::Response>> confirm_replacement(RaftHost::HostedReplica replica);

  ClusterClient& cluster_;
  KeyValueEngine& engine_;
  RaftHost& raft_;
  GenerationService& generations_;
  mutable std::mutex fault_mutex_;
  std::string fault_;
};

}  // namespace dcfs
