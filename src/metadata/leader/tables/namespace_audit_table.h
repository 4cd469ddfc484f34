#pragma once

#include <set>

#include "common/status.h"
#include "runtime/async/synchronization.h"

namespace dcfs::metadata {

// Admits each repair at most once, and only those of the latest audit. A repair is a difference from its audit's
// snapshot, so it stays right across the calls of clients, but not across another repair or a recovery.
class NamespaceAuditTable {
 public:
  // Ends the previous audit. Returns the id of a new one, once the repairs of earlier ones are decided.
  Task<uint64_t> begin_audit();
  // Runs `repair`, unless it has already succeeded. Returns kAlreadyExists if its audit has ended. `audit_id` is 0 in
  // releases before 0.5.2, whose repairs are always admitted.
  Task<Status> run_repair(uint64_t audit_id, uint64_t repair_id, Task<Status> repair);

 private:
  uint64_t audit_id_ = 0;
  std::set<uint64_t> applied_repair_ids_;  // Of that audit.
  std::multiset<uint64_t> running_repair_ids_;
  Condition repair_ended_;
};

}  // namespace dcfs::metadata
