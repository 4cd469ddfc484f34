#pragma once

#include <functional>

#include "cluster/routing/data_router.h"
#include "manager/audit/stripe_auditor.h"
#include "manager/state/manager_state.h"

namespace dcfs::manager {

// A recovered group table may lack slots that have pieces. This asks each drive with `awaits_survey` what it holds,
// once it is up, and lists it as a former member for those slots, so that a task collects the pieces.
class DriveSurveyor {
 public:
  struct Callbacks {
    // Returns once the edit has run and its update is applied.
    std::function<Task<>(std::function<void(StateUpdate&)>)> commit_edit;
    // Clears `awaits_survey` in the next update.
    std::function<void(DriveId)> end_survey;
  };

  DriveSurveyor(ClusterClient& cluster, const ManagerState& state, StripeAuditor& auditor, Callbacks callbacks);

 private:
  Task<> run_surveys();
  Task<> run_promotions();
  // Returns the groups of `audits` in which no shard has a stripe, or none if a shard does not answer.
  Task<std::vector<GroupId>> list_unreferenced_groups(std::vector<GroupAudit> audits);
  // `drives` has one drive of each server to ask. Returns false if some drive still awaits its survey.
  Task<bool> survey_servers(std::span<const DriveId> drives);

  ClusterClient& cluster_;
  const ManagerState& state_;
  StripeAuditor& auditor_;
  const Callbacks callbacks_;
  DataRouter router_{cluster_.get_endpoint(), cluster_.get_map()};
  TaskScope scope_;
};

}  // namespace dcfs::manager
