#pragma once

#include <array>
#include <csignal>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "fuse/transport/channel_state.h"
#include "runtime/async/task.h"

// Starts the next program of a mount, and passes the mount's state to it in a memfd.
namespace dcfs::fuse {

// They make a mount unmount and exit.
inline constexpr std::array kStopSignals{SIGINT, SIGTERM};

struct InheritedMount {
  uint64_t lineage_id = 0;  // Of the cluster.
  // The program is a child of the mount, and only checks that it could take over. The fields below are then unset.
  bool is_dry_run = false;
  ChannelState channel = {};
  pid_t supervisor_id = 0;  // 0 if none runs.
  int supervisor_lifetime_descriptor = -1;
  uint64_t upgrade_request_id = 0;
  std::vector<std::string> deferred_requests = {};
  std::string client_state = {};  // From FileSystem::save_state().
  std::string tables = {};        // From save_tables().
};

// Returns what the previous program has passed to this one, or nothing for a new mount. Call it before any thread
// starts.
Result<std::optional<InheritedMount>> take_inherited_mount();

// Both run the file of the descriptor `executable` with the arguments and the environment of this process.
// Runs it as a child. If that fails, the error has its standard error.
Task<Status> run_dry_run(int executable, uint64_t lineage_id);
// Replaces the program of this process. Returns only on failure.
Status execute_successor(int executable, InheritedMount mount);

}  // namespace dcfs::fuse
