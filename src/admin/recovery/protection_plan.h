#pragma once

#include "admin/recovery/cluster_survey.h"

namespace dcfs::recovery {

// The settings that decide how many losses the cluster survives after a recovery of the manager.
struct ProtectionPlan {
  ClusterSettings settings;
  std::map<std::string, std::string> changed_settings;  // By key: those that differ from the source's.
  std::vector<std::string> messages;                    // For the operator.
};

// `map` may be from before a change of the settings. Restores those that the servers and their drives show, and names
// the resulting ones.
ProtectionPlan plan_protection(const ClusterMap& map, const std::vector<ClusterSurvey::Server>& servers,
                               const DriveSurveys& drives);

}  // namespace dcfs::recovery
