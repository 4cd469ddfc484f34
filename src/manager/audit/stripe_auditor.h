#pragma once

#include "cluster/cluster_client.h"
#include "manager/state/group_monitor.h"

namespace dcfs::manager {

inline constexpr size_t kMaxGroupsPerAudit = 16384;

// Audits are repeated to notice deletions. Returns the pause after one that took `audit_duration`.
inline Duration get_audit_pause(Duration audit_duration) { return 1s + 10 * audit_duration; }

// Paces audits by the shortest one, because the others include waits for shard leaders. The first may include one too.
class AuditPacer {
 public:
  // Returns the pause after an audit that took `audit_duration`.
  Duration record_audit(Duration audit_duration) {
    const bool is_first = !shortest_duration_;
    shortest_duration_ = std::min(shortest_duration_.value_or(audit_duration), audit_duration);
    return get_audit_pause(is_first ? 0s : *shortest_duration_);
  }

 private:
  std::optional<Duration> shortest_duration_;
};

// Asks the shards how many stripes lie entirely in hidden slots, which no reachable drive can report. An audit scans
// every stripe record, so it runs only while some group has lost more members than it has parity pieces.
class StripeAuditor {
 public:
  using Listener = std::function<void(const GroupAudit&)>;

  StripeAuditor(ClusterClient& cluster, const ClusterMap& map, const GroupMonitor& monitor, Listener listener);

  // Replaces the counts of `audits`.
  Task<Status> count_stripes(std::vector<GroupAudit>& audits);

 private:
  Task<> run_audits();
  Task<Status> add_shard_counts(ShardId shard, std::vector<GroupAudit>& audits);

  ClusterClient& cluster_;
  const ClusterMap& map_;
  const GroupMonitor& monitor_;
  const Listener listener_;
  TaskScope scope_;
};

}  // namespace dcfs::manager
