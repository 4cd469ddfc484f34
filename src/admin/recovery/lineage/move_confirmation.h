#pragma once

#include "admin/recovery/cluster_survey.h"

// Only the operator knows whether a process at a new address is a server that has moved, or a copy of one that runs.
namespace dcfs::recovery {

// Has every server count the replicas that answer at another address than their membership records. Returns the new
// address of each such server. Returns an error if two processes have one server id. Requires the administrator role.
Task<Result<std::map<ServerId, Address>>> confirm_moves(RpcEndpoint& endpoint, std::vector<Address> addresses);
// Returns an error if a quorum of `raft_group` answers, and only lacks that confirmation.
Status check_unconfirmed_moves(const ClusterSurvey& survey, RaftGroupId raft_group);

}  // namespace dcfs::recovery
