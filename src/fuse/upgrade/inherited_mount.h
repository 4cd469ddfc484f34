#pragma once

#include <array>
#include <csignal>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "fuse/restart/restart_memory.h"
#include "fuse/transport/channel_state.h"
#include "runtime/async/task.h"

// Starts the next program of a mount, and passes the mount's state to it in a memfd.
namespace dcfs::fuse {

// They make a mount unmount and exit.
inline constexpr std::array kStopSignals{SIGINT, SIGTERM};
sigset_t make_stop_signal_set();

struct InheritedMount {
  uint64_t lineage_id = 0;  // Of the cluster.
  // The program is a child of the mount, and only checks that it could take over. It inherits no descriptor.
  bool is_dry_run = false;
  ChannelState channel = {};
  pid_t supervisor_id = 0;  // 0 if none runs.
  int supervisor_lifetime_descriptor = -1;
  uint64_t upgrade_request_id = 0;
  std::vector<std::string> deferred_requests = {};
  std::string client_state = {};  // From FileSystem::save_state().
  std::string tables = {};        // From save_tables().
  // Set only after a crash, instead of the four fields above: the SupervisorMemory of the crashed process.
  int page_records_descriptor = -1;

  bool is_restart() const { return page_records_descriptor >= 0; }
};

// Returns what the previous program has passed to this one, or nothing for a new mount. Call it before any thread
// starts.
Result<std::optional<InheritedMount>> take_inherited_mount();

// Both run the file of the descriptor `executable` with the arguments and the environment of this process, after
// remove_paths_through_mount().
// Runs it as a child. If that fails, the error has its standard error.
Task<Status> run_dry_run(int executable, InheritedMount mount);
// Replaces the program of this process. Returns only on failure.
Status execute_successor(int executable, InheritedMount mount);

// Stores `mount` and the arguments of this process for spawn_successor(), and makes the mount restartable.
Status enable_restart(const RestartMemory& memory, InheritedMount mount);
// For a supervisor, which must have the descriptors of that mount's channel. Starts a new process of its own program.
Status spawn_successor(const RestartMemory& memory, int lifetime_reader, int page_records);

}  // namespace dcfs::fuse
