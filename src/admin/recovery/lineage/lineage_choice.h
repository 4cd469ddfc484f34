#pragma once

#include "admin/recovery/cluster_survey.h"
#include "admin/recovery/recovery.h"
#include "cluster/recovery/lineage.h"

namespace dcfs::recovery {

struct LineageEvidence {
  const ClusterSurvey& survey;
  const DriveSurveys& drives;
  const ClusterMap& map;                    // Of the metadata to recover.
  std::optional<Lineage> surveyed_lineage;  // Of the metadata that the servers have, if any.
};

// Returns the lineage of the new generations: that of the servers, or a new one if `options` ask for a copy. Where the
// evidence does not show that the servers are what `options` state, the error names the option that would.
Result<Lineage> choose_lineage(const LineageEvidence& evidence, const RecoveryOptions& options);

}  // namespace dcfs::recovery
