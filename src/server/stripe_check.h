#pragma once

#include "proto/check.pb.h"
#include "server/stripe_verifier.h"

namespace dcfs {

namespace features {
// Servers serve CheckStripes.
inline constexpr Feature kServerSideCheck{4};
}  // namespace features

// Executes `request` in this process.
Task<Result<proto::CheckStripes::Response>> check_stripes(ClusterClient& cluster, StripeVerifier& verifier,
                                                          proto::CheckStripes::Request request);

}  // namespace dcfs
