#pragma once

#include "metadata/leader/leadership.h"

// Enforces the cluster's minimum client level.
namespace dcfs::metadata {

Status check_client_level(const Leadership& leadership, FeatureLevel client_level);
// Returns kIoError if the session's client is below the minimum, so that it gets no new write lease.
Status check_may_acquire_write_lease(const Leadership& leadership, SessionId session_id);
// Replaces an error code that the session's client does not know, and would report as EIO, by the closest older one.
Status convert_error_for_client(const Leadership& leadership, const proto::RequestHeader& header, Status error);

// Call it before each renewal. A session below the minimum is renewed only until it has committed its writes and
// returned its write leases. It is closed once it has expired, because its client uses its read leases until then.
Task<Status> close_session_if_outdated(Leadership& leadership, SessionId session_id, Session& session);

}  // namespace dcfs::metadata
