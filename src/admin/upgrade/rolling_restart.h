#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/client_runtime.h"

namespace dcfs {

struct RollingRestartOptions {
  // Restarts servers of one failure domain, which are sorted by id. It runs on the caller's thread.
  std::function<Status(const std::vector<proto::ServerRecord>&)> restart_servers;
  std::function<void(const std::string&)> report_progress;
  // A server's whole version, or its first word. Servers that have it are skipped, and the others must have it after
  // their restart. If it is empty, every server is restarted.
  std::string target_version;
  bool skips_out_servers = false;
  bool ends_manual_maintenance = true;  // If false, a server in a maintenance that the operator began is an error.
  Duration step_timeout{};              // Of each wait for the cluster.
};

// Restarts the servers in maintenance mode, one failure domain at a time, and waits for full redundancy before each
// domain. It begins with a domain that an interrupted run has left in maintenance. `client` needs the administrator
// role.
Status run_rolling_restart(ClientRuntime& client, const RollingRestartOptions& options);

}  // namespace dcfs
