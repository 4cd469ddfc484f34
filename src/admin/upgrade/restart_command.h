#pragma once

#include <string>
#include <vector>

#include "common/status.h"
#include "proto/cluster_map.pb.h"

// A restart command is a shell command in which {id} and {host} stand for a server's id and the host of its address.
namespace dcfs {

Status check_restart_command(const std::string& command_template);
// Runs the command for all `servers` at once, and returns the first failure after all have ended.
Status run_restart_command(const std::string& command_template, const std::vector<proto::ServerRecord>& servers);

}  // namespace dcfs
