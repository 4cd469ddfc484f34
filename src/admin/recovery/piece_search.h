#pragma once

#include "admin/recovery/cluster_survey.h"
#include "proto/stripe.pb.h"

namespace dcfs::recovery {

enum class StripePresence {
  kReadable,  // The surveyed drives have enough pieces to decode it.
  kFreed,     // They have too few, and are all drives of the cluster.
  kUnknown,   // The silent servers may have its pieces.
};

struct SearchScope {
  const ClusterSurvey& survey;
  const DriveSurveys& drives;
  const ClusterMap& map;
  // A manager that is not recovered has the current map, and does not collect the pieces of a slot that has moved.
  bool is_manager_lost = false;
};

// Asks the drives of the surveyed servers for the pieces of `stripes`. Returns kUnavailable if a server's release
// cannot answer.
Task<Result<std::map<StripeId, StripePresence>>> search_pieces(RpcEndpoint& endpoint, SearchScope scope,
                                                               std::vector<proto::Stripe> stripes);

}  // namespace dcfs::recovery
