#pragma once

#include "admin/recovery/cluster_survey.h"
#include "cluster/recovery/lineage.h"
#include "manager/state/manager_state.h"

namespace dcfs::recovery {

struct ManagerSources {
  const manager::ManagerState& state;  // From a survivor or a backup. It may be empty.
  const ClusterMap& map;               // That of `state`, or a newer one that a server still had.
  std::vector<proto::ServerRecord> reachable_servers;
  const DriveSurveys& drives;
  Lineage lineage;              // Of the new generation.
  bool is_copy = false;         // It then gets no address of the other servers.
  bool may_lack_marks = false;  // The servers that did not answer can have the only marks of a revocation.
};

struct RewrittenManager {
  proto::StateChange change;               // From the empty state.
  uint64_t moved_slot_count = 0;           // Found on another drive than `map` lists.
  uint64_t found_group_count = 0;          // Unknown to `map`.
  std::vector<std::string> revoked_names;  // The credentials whose revocation only the drives show.
  std::set<std::string> suspect_names;     // The drives show that these may have been revoked.
};

// Returns the first state of a new generation of the manager, without the records of Raft groups. Its epochs and group
// versions start at `first_term`. Each slot's member is the drive that holds most of its pieces, and every other drive
// that may hold some is a former member. No slot counts as reconciled, so a task completes each one.
Result<RewrittenManager> rewrite_manager_state(const ManagerSources& sources, uint64_t first_term);

}  // namespace dcfs::recovery
