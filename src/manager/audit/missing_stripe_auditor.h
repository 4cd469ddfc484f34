#pragma once

#include <map>

#include "cluster/routing/data_router.h"
#include "codec/stripe_layout.h"
#include "manager/audit/stripe_auditor.h"
#include "proto/metadata.pb.h"

namespace dcfs::manager {

// After a power cut, a stripe may have lost its pieces on all reachable members with old disks. No report or inventory
// then shows it, nor a deleted one that a recovered shard refers to. This looks for a piece of each stripe that the
// shards refer to in a group with a `stripe_check_epoch`. It repeats while some have none, to notice deletions and
// drives that return.
class MissingStripeAuditor {
 public:
  using Listener = std::function<void(GroupId, int64_t missing_count)>;

  MissingStripeAuditor(ClusterClient& cluster, const ManagerState& state, const GroupMonitor& monitor,
                       Listener listener);

 private:
  struct Audit {
    uint64_t check_epoch = 0;
    int64_t missing_count = 0;
  };
  using Audits = std::map<GroupId, Audit>;  // A group whose result would be uncertain is removed.

  struct Candidate {
    proto::Stripe stripe;
    StripeLayout layout;
    uint64_t group_version = 0;
    bool is_found = false;
    bool is_uncertain = false;  // A member did not answer.
  };

  Task<> run_audits();
  Task<Status> audit_shard(ShardId shard, Audits& audits);
  std::vector<Candidate> select_candidates(const proto::ListStripes::Response& page, const Audits& audits) const;
  // Removes the candidates of which a reachable member has a piece.
  Task<> remove_present_stripes(std::vector<Candidate>& candidates);
  Task<> find_pieces(DriveId drive, uint32_t piece_index, std::vector<Candidate*> candidates);
  Task<Status> count_referenced_stripes(ShardId shard, const std::vector<Candidate>& candidates, Audits& audits);

  ClusterClient& cluster_;
  const ManagerState& state_;
  const GroupMonitor& monitor_;
  const Listener listener_;
  DataRouter router_{cluster_.get_endpoint(), cluster_.get_map()};
  TaskScope scope_;
};

}  // namespace dcfs::manager
