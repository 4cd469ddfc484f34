#pragma once

#include "metadata/leader/leadership.h"

// A shard refuses the requests that would let a full volume grow. It never refuses a commit, so no accepted write is
// lost. The coroutines first obtain current shares, so they must not run under a claim.
namespace dcfs::metadata {

// Returns kQuotaExceeded if the volume has reached either limit, not counting unlinked files.
Task<Status> check_creation_quota(Leadership& leadership, VolumeId volume_id);
// Returns kQuotaExceeded if `request` extends a file whose volume has reached its byte limit.
Task<Status> check_size_quota(Leadership& leadership, const proto::SetAttributes::Request& request);
// Returns kQuotaExceeded if the range of `request` ends after get_max_lease_end().
Task<Status> check_lease_quota(Leadership& leadership, const proto::AcquireWriteLease::Request& request);
// Returns the offset up to which the byte limit permits a lease for `request`.
uint64_t get_max_lease_end(const Leadership& leadership, const proto::AcquireWriteLease::Request& request);

// Periodically recalls the write leases that would let a volume grow beyond its byte limit.
Task<> recall_leases_over_quota(Leadership& leadership);

}  // namespace dcfs::metadata
