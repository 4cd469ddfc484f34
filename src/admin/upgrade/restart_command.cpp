#include "admin/upgrade/restart_command.h"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string.hpp>

#include "cluster/address.h"
#include "common/files.h"

namespace dcfs {
namespace {

constexpr std::string_view kIdPlaceholder = "{id}";
constexpr std::string_view kHostPlaceholder = "{host}";

Result<pid_t> spawn_command(std::string command, const proto::ServerRecord& server) {
  DCFS_ASSIGN_OR_RETURN(const HostAndPort address, parse_address(server.address()));
  if (!boost::all(address.host, boost::is_alnum() || boost::is_any_of(".-_:[]%"))) {
    return make_error(ErrorCode::kInvalidArgument, "the host '{}' has characters that a shell interprets",
                      address.host);
  }
  boost::replace_all(command, kIdPlaceholder, std::to_string(server.id()));
  boost::replace_all(command, kHostPlaceholder, boost::trim_copy_if(address.host, boost::is_any_of("[]")));
  std::string shell = "/bin/sh";
  std::string option = "-c";
  const std::array<char*, 4> arguments{shell.data(), option.data(), command.data(), nullptr};
  pid_t pid = 0;
  if (const int error = ::posix_spawn(&pid, shell.c_str(), nullptr, nullptr, arguments.data(), environ); error != 0) {
    return make_system_error(error, "cannot start " + shell);
  }
  return pid;
}

Status wait_for_command(const Result<pid_t>& pid) {
  DCFS_RETURN_IF_ERROR(pid);
  int status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(*pid, &status, 0)) < 0) return make_system_error(errno, "waitpid");
  if (WIFSIGNALED(status)) return make_error(ErrorCode::kIoError, "ended by signal {}", WTERMSIG(status));
  if (WEXITSTATUS(status) != 0) return make_error(ErrorCode::kIoError, "exit status {}", WEXITSTATUS(status));
  return {};
}

}  // namespace

Status check_restart_command(const std::string& command_template) {
  if (boost::contains(command_template, kIdPlaceholder) || boost::contains(command_template, kHostPlaceholder))
    return {};
  return make_error(ErrorCode::kInvalidArgument, "the restart command '{}' names no server: expected {} or {} in it",
                    command_template, kIdPlaceholder, kHostPlaceholder);
}

Status run_restart_command(const std::string& command_template, const std::vector<proto::ServerRecord>& servers) {
  std::vector<Result<pid_t>> pids;
  pids.reserve(servers.size());
  for (const proto::ServerRecord& server : servers) pids.push_back(spawn_command(command_template, server));
  Status first_failure;
  for (size_t index = 0; index < servers.size(); ++index) {
    const Status status = wait_for_command(pids[index]);
    if (first_failure.is_ok()) {
      first_failure = status.add_context(fmt::format("the restart command of server {}", servers[index].id()));
    }
  }
  return first_failure;
}

}  // namespace dcfs
