#pragma once

#include <vector>

#include "proto/cluster_map.pb.h"
#include "runtime/rpc/rpc.h"

// A rehearsal shares the credentials, the server ids and the drives' ids with its original. So a process without a
// lineage has only addresses to tell which of them it belongs to. See docs/design/recovery.md.
namespace dcfs {

// Succeeds if each of `seeds` is in the map of the rehearsal, answers as one of its servers, or was listed for its
// restore and has no other map. `source` is a server of the rehearsal.
Task<Status> check_seeds_in_rehearsal(RpcEndpoint& endpoint, std::vector<Address> seeds, Address source,
                                      uint64_t rehearsal_lineage_id);
// True if the map at `source` has the id of `server` at its address, and not as removed, and if each of `seeds` is in
// that map or has one. `source` must not belong to a rehearsal.
Task<bool> is_server_registered(RpcEndpoint& endpoint, proto::ServerRecord server, std::vector<Address> seeds,
                                Address source);

}  // namespace dcfs
