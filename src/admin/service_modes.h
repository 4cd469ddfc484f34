#pragma once

#include <optional>

#include "cluster/cluster_client.h"

// The operator's procedures on a running cluster. `cluster` needs the administrator role. After a timeout or an
// interruption the mode stays set, and the procedure can be run again.
namespace dcfs {

struct ServerOrDrive {
  ServerId server = 0;
  std::optional<uint32_t> drive_index;
};

Task<Status> set_service_mode(ClusterClient& cluster, ServerOrDrive target, proto::ServiceMode mode,
                              bool is_forced = false);
// Returns once no placement group lists the target and, if it is a server, it has no Raft replica. Fails if the
// drain is cancelled.
Task<Status> wait_until_drained(ClusterClient& cluster, ServerOrDrive target, Duration timeout);
// Returns the target to service. Refuses a server that is in maintenance.
Task<Status> cancel_drain(ClusterClient& cluster, ServerOrDrive target);

// Returns once the server leads no Raft group, and nothing outside its failure domain lacks redundancy.
Task<Status> enter_maintenance(ClusterClient& cluster, ServerId server, Duration timeout);
// Like enter_maintenance(), but a later rolling restart may end this maintenance.
Task<Status> enter_restart_maintenance(ClusterClient& cluster, ServerId server, Duration timeout);
// Waits for a heartbeat of the server, and returns once it is in service and the next one may enter maintenance.
Task<Status> leave_maintenance(ClusterClient& cluster, ServerId server, Duration timeout);

}  // namespace dcfs
