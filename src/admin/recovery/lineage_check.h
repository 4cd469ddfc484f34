#pragma once

#include "admin/recovery/cluster_survey.h"

// Each `dcfs init` counts terms and ids anew under the same cluster id, so a recovery must not compare or combine the
// states of two lineages.
namespace dcfs::recovery {

// Returns an error unless the survey's replicas, generations and map have one lineage, which is that of the backup or
// of its copy. `backup_lineage_id` is unset without a backup.
Status check_single_lineage(const ClusterSurvey& survey, std::optional<uint64_t> backup_lineage_id);
// Returns an error if a drive of `map` has since taken pieces for another `dcfs init`.
Status check_drive_lineages(const DriveSurveys& drives, const ClusterMap& map);

}  // namespace dcfs::recovery
