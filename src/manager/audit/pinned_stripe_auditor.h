#pragma once

#include "cluster/routing/data_router.h"
#include "manager/audit/pinned_stripe_audit.h"
#include "manager/audit/stripe_lister.h"
#include "manager/replicas/shard_statistics.h"

namespace dcfs::manager {

// The drives' reports do not say which stripes are pinned. While a backup pins any, this asks the shards about the
// groups whose stripes lower the health and cannot be repaired. Only the status uses the results.
class PinnedStripeAuditor {
 public:
  struct Callbacks {
    std::function<PinnedStripeAudits()> list_audits;
    std::function<void(PinnedStripeAudits)> replace_results;
  };

  PinnedStripeAuditor(ClusterClient& cluster, const ManagerState& state, ShardStatistics& statistics,
                      Callbacks callbacks);

 private:
  Task<> run_audits();
  Task<Status> audit_shard(ShardId shard, PinnedStripeAudits& audits);
  Task<> audit_page(const proto::ListStripes::Response& page, PinnedStripeAudits& audits);

  ClusterClient& cluster_;
  const ManagerState& state_;
  ShardStatistics& statistics_;
  const Callbacks callbacks_;
  DataRouter router_{cluster_.get_endpoint(), cluster_.get_map()};
  TaskScope scope_;
};

}  // namespace dcfs::manager
