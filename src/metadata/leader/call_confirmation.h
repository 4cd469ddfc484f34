#pragma once

#include "metadata/leader/leadership.h"

// A client that was killed while it is cut off cannot withdraw its request, and others may rely on its end already.
// So a request that has waited is logged only after a prompt answer of its client.
namespace dcfs::metadata {

// Returns once the request is young enough to be logged, is confirmed, or has no current deadline.
Task<> confirm_call(Leadership& leadership, const proto::RequestHeader& header);
// Confirms a request that has arrived late, and advances the confirmation time in `header`. Call it before the request
// takes its claims, behind which other clients would wait for the round trips.
Task<> confirm_late_arrival(Leadership& leadership, proto::RequestHeader& header);

}  // namespace dcfs::metadata
