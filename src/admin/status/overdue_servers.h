#pragma once

#include "proto/manager.pb.h"

namespace dcfs {

// Returns `status` with the servers as DOWN that only an assumed overload keeps UP. It is only for display: the manager
// still treats them as UP, so a command that decides from their state must not use it.
proto::GetClusterStatus::Response mark_overdue_servers_down(proto::GetClusterStatus::Response status);

}  // namespace dcfs
