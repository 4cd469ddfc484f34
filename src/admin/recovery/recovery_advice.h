#pragma once

#include "cluster/cluster_client.h"
#include "proto/manager.pb.h"

// What `dcfs status` says about lost quorums and recoveries.
namespace dcfs::recovery {

// Describes each Raft group that lacks a quorum, and garbage collection if it is off, with the command to run.
std::vector<std::string> list_recovery_faults(const proto::GetClusterStatus::Response& status);
// Returns `failure`, that of a call to the manager, with advice if one of `servers` answers.
Task<Status> explain_manager_failure(RpcEndpoint& endpoint, std::vector<Address> servers, Status failure);

}  // namespace dcfs::recovery
