#pragma once

#include "admin/recovery/cluster_survey.h"
#include "cluster/recovery/lineage.h"

// Each `dcfs init` counts terms and ids anew under the same cluster id, so a recovery must not compare or combine the
// states of two lineages.
namespace dcfs::recovery {

// By server id and replica id. A server of 0.2.0 reports its replicas under the lineage of the last map that it
// followed, so the states of the manager take precedence.
using ReplicaLineages = std::map<std::pair<ServerId, ReplicaId>, uint64_t>;

// Returns the lineage of the shards' replicas that `map` lists. Unlike those of the manager, their ids were always
// random.
ReplicaLineages list_shard_lineages(const ClusterMap& map);
// Reads the state of each surveyed replica of the manager. Returns the lineages of those that can be read, and of the
// shards' replicas that they list.
Task<ReplicaLineages> read_survivor_lineages(RpcEndpoint& endpoint, const ClusterSurvey& survey);
// Returns the lineage of the survey's replicas, generations and map, if they show one. Returns an error if they have
// several, or one that does not descend from `backup_lineage_id`, which is unset without a backup.
Result<std::optional<Lineage>> find_single_lineage(const ClusterSurvey& survey, const ReplicaLineages& known_lineages,
                                                   std::optional<uint64_t> backup_lineage_id);

}  // namespace dcfs::recovery
