#pragma once

#include "metadata/leader/leadership.h"
#include "proto/check.pb.h"

namespace dcfs::metadata {

// Returns the lowest id with which a stripe can still be committed.
StripeId get_first_open_stripe_id(const Leadership& leadership);

Task<Result<proto::GetFirstOpenStripeId::Response>> handle_request(Leadership& leadership,
                                                                   const proto::GetFirstOpenStripeId::Request& request);

}  // namespace dcfs::metadata
