#pragma once

#include "cli/command.h"
#include "client/client_runtime.h"
#include "client/path/path_operations.h"

// Runs the coroutine of a command on a new client.
namespace dcfs {

Status run_cluster_task(const std::filesystem::path& config_path, Role role,
                        const std::function<Task<Status>(ClusterClient&)>& function);

// The file system of a command, as the user of this process sees it.
struct UserContext {
  ClusterClient& cluster;
  FileSystem& file_system;
  const Identity& identity;
};
Status run_user_task(const std::filesystem::path& config_path,
                     const std::function<Task<Status>(UserContext)>& function);

// Adds the required argument PATH, which must be absolute.
void add_path_argument(CLI::App& command, std::string& path);
// Names `path` in an error about it.
Status add_path_context(const Status& status, const std::string& path);

// Returns the name of the user on this host, or else the id.
std::string get_user_name(uint32_t user_id);
// Returns the time in UTC, in the format of RFC 3339.
std::string format_wall_time(int64_t time_ns);

}  // namespace dcfs
