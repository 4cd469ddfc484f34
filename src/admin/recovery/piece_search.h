#pragma once

#include "admin/recovery/cluster_survey.h"
#include "proto/stripe.pb.h"

namespace dcfs::recovery {

struct SearchScope {
  const ClusterSurvey& survey;
  const ClusterMap& map;
  // A manager that is not recovered has the current map, and does not collect the pieces of a slot that has moved.
  bool is_manager_lost = false;
};

// Returns those `stripes` that the drives of the surveyed servers can decode. Returns kUnavailable if a server's
// release cannot answer.
Task<Result<std::set<StripeId>>> find_readable_stripes(RpcEndpoint& endpoint, SearchScope scope,
                                                       std::vector<proto::Stripe> stripes);

}  // namespace dcfs::recovery
