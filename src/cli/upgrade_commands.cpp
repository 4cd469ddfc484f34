#include <fmt/format.h>

#include "admin/manager_query.h"
#include "admin/status/status_report.h"
#include "admin/upgrade/restart_command.h"
#include "admin/upgrade/rolling_restart.h"
#include "admin/upgrade/upgrade.h"
#include "cli/command.h"
#include "manager/membership/upgrade_rules.h"
#include "server/server_runtime.h"

namespace dcfs {
namespace {

using Json = nlohmann::ordered_json;

struct UpgradeArguments {
  bool is_json = false;
  std::optional<uint32_t> min_client_level;
  std::string restart_command;
  std::string target_version = get_server_version();
  bool restarts_all = false;
  Duration step_timeout = 30min;
};

Json convert_servers(const ClusterStatus& status) {
  Json servers = Json::array();
  for (const auto& server : status.servers()) {
    if (server.record().mode() == proto::REMOVED) continue;
    servers.push_back(
        {{"id", server.record().id()},
         {"version", server.record().version()},
         {"max_feature_level", server.max_feature_level() == 0 ? Json() : Json(server.max_feature_level())}});
  }
  return servers;
}

Status print_upgrade_status(ClientRuntime& client, const UpgradeArguments& arguments) {
  DCFS_ASSIGN_OR_RETURN(const ClusterStatus status, query_manager<proto::GetClusterStatus>(client));
  const auto hosts = client.get_loop().run_task([&] { return list_outdated_client_hosts(client.get_cluster()); });
  const FeatureLevel level = decode_feature_level(status.feature_level());
  const FeatureLevel min_client_level = decode_feature_level(status.min_client_level());
  const bool is_finalized = level >= kMaxFeatureLevel;
  const Status readiness = is_finalized ? Status() : manager::check_servers_support(status, kMaxFeatureLevel);
  // The leader of a shard lists its clients only if it runs this release.
  const bool are_hosts_known = hosts.is_ok() && readiness.is_ok();
  if (arguments.is_json) {
    print_json({{"feature_level", level.number},
                {"max_feature_level", kMaxFeatureLevel.number},
                {"min_client_level", min_client_level.number},
                {"finalized", is_finalized},
                {"finalization_error", readiness.is_ok() ? Json() : Json(readiness.get_message())},
                {"outdated_client_hosts", are_hosts_known ? Json(*hosts) : Json()},
                {"servers", convert_servers(status)}});
    return {};
  }
  fmt::print("Level     {}\nVersion   {}\nClients   level {} or higher is accepted\n", describe_feature_level(status),
             format_versions(status), min_client_level.number);
  if (are_hosts_known && !hosts->empty()) {
    fmt::print("  active clients below level {} are on: {}\n", kMaxFeatureLevel.number, fmt::join(*hosts, ", "));
  }
  if (!is_finalized)
    fmt::print("Next      {}\n", readiness.is_ok() ? "dcfs upgrade finalize" : readiness.get_message());
  return {};
}

Status run_upgrade(ClientRuntime& client, const UpgradeArguments& arguments) {
  DCFS_RETURN_IF_ERROR(check_restart_command(arguments.restart_command));
  DCFS_RETURN_IF_ERROR(client.connect_cluster());
  DCFS_RETURN_IF_ERROR(
      run_rolling_restart(client, {.restart_servers = std::bind_front(run_restart_command, arguments.restart_command),
                                   .report_progress = print_progress,
                                   .target_version = arguments.restarts_all ? "" : arguments.target_version,
                                   .skips_out_servers = true,
                                   .ends_manual_maintenance = false,
                                   .step_timeout = arguments.step_timeout}));
  return print_upgrade_status(client, arguments);
}

Status run_finalization(ClientRuntime& client, const UpgradeArguments& arguments) {
  DCFS_RETURN_IF_ERROR(client.connect_cluster());
  DCFS_RETURN_IF_ERROR(
      client.get_loop().run_task([&] { return finalize_upgrade(client.get_cluster(), arguments.min_client_level); }));
  return print_upgrade_status(client, arguments);
}

}  // namespace

void add_upgrade_commands(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("upgrade", "Move a running cluster to this release")->require_subcommand(1);
  const auto arguments = std::make_shared<UpgradeArguments>();
  const auto add_command = [&](const char* name, const char* description, Role role, auto action) -> CLI::App& {
    return add_client_command(parent, name, description, [=](const auto& config_path) -> Status {
      DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, role));
      return action(*client, *arguments);
    });
  };

  add_command("status", "Show the feature level, the versions and the next step", Role::kClient, print_upgrade_status)
      .add_flag("--json", arguments->is_json, "Print JSON");

  CLI::App& run = add_command("run", "Restart the servers that run another version, one failure domain at a time",
                              Role::kAdministrator, run_upgrade);
  run.add_option("--restart-command", arguments->restart_command,
                 "A shell command that restarts the server {id} on {host}, and returns once the old process has ended")
      ->required();
  CLI::Option* version = run.add_option("--target-version", arguments->target_version,
                                        "The servers' new version, if it is not this program's, as in a rollback");
  run.add_flag("--all", arguments->restarts_all, "Restart every server, whatever its version")->excludes(version);
  add_duration_option(run, "--timeout", arguments->step_timeout, "How long to wait for the cluster at each step");

  add_command("finalize", "Enable the formats of this release, which rules out a rollback", Role::kAdministrator,
              run_finalization)
      .add_option("--min-client-level", arguments->min_client_level,
                  "Also disconnect and refuse the clients below this feature level");
}

}  // namespace dcfs
