#pragma once

#include "admin/recovery/cluster_survey.h"

// Keeps a recovery from combining a copy of a cluster with its original. See docs/operator/recovery.md.
namespace dcfs::recovery {

// True if `server` has a map, a generation or a replica of some lineage.
bool has_lineage(const ClusterSurvey::Server& server);
// Returns the lineage id of the rehearsal that `servers` belong to, or 0. Returns an error if only some of those with a
// lineage belong to it.
Result<uint64_t> find_common_rehearsal(const std::vector<const ClusterSurvey::Server*>& servers);
// True if `server` has a lineage, and belongs to another rehearsal than `rehearsal_lineage_id`, which is 0 for none.
bool is_outside_rehearsal(const ClusterSurvey::Server& server, uint64_t rehearsal_lineage_id);
// For `restore --move`. Returns an error if a server with metadata has answered, other than those at
// `initial_addresses`, which choose_lineage() checks. Its id may be taken by one of the new machines.
Status check_original_is_silent(const ClusterSurvey& survey, const std::set<Address>& initial_addresses);

}  // namespace dcfs::recovery
