#include "admin/service_modes.h"
#include "cli/command.h"
#include "client/client_runtime.h"

namespace dcfs {
namespace {

struct OperationArguments {
  ServerOrDrive target;
  Duration timeout = 24h;
  bool is_cancellation = false;
  bool is_asynchronous = false;
  bool is_forced = false;
};

using Procedure = Task<Status> (*)(ClusterClient&, const OperationArguments&);

Task<Status> drain_target(ClusterClient& cluster, const OperationArguments& arguments) {
  if (arguments.is_cancellation) co_return co_await cancel_drain(cluster, arguments.target);
  DCFS_CO_RETURN_IF_ERROR(co_await set_service_mode(cluster, arguments.target, proto::DRAINING));
  if (arguments.is_asynchronous) co_return Status();
  co_return co_await wait_until_drained(cluster, arguments.target, arguments.timeout);
}

Task<Status> remove_target(ClusterClient& cluster, const OperationArguments& arguments) {
  return set_service_mode(cluster, arguments.target, proto::REMOVED, arguments.is_forced);
}

Task<Status> begin_maintenance(ClusterClient& cluster, const OperationArguments& arguments) {
  return enter_maintenance(cluster, arguments.target.server, arguments.timeout);
}

Task<Status> end_maintenance(ClusterClient& cluster, const OperationArguments& arguments) {
  return leave_maintenance(cluster, arguments.target.server, arguments.timeout);
}

}  // namespace

void add_operations_commands(CLI::App& app) {
  const auto arguments = std::make_shared<OperationArguments>();
  const auto add_command = [&](CLI::App& parent, const char* name, const char* description,
                               Procedure procedure) -> CLI::App& {
    CLI::App& command = add_client_command(parent, name, description, [=](const auto& config_path) -> Status {
      DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kAdministrator));
      DCFS_RETURN_IF_ERROR(client->connect_cluster());
      return client->get_loop().run_task([&] { return procedure(client->get_cluster(), *arguments); });
    });
    command.add_option("--server", arguments->target.server, "The server's id")->required();
    return command;
  };

  CLI::App& drain = add_command(app, "drain", "Move all data off a server or a drive", drain_target);
  drain.add_flag("--cancel", arguments->is_cancellation, "Return it to service instead");
  drain.add_flag("--no-wait", arguments->is_asynchronous, "Return once the move has started");
  CLI::App& remove = add_command(app, "remove", "Take a drained or lost server or drive out for good", remove_target);
  remove.add_flag("--force", arguments->is_forced, "If it is out, give up the pieces that were not rebuilt");
  for (CLI::App* command : {&drain, &remove}) {
    command->add_option("--drive", arguments->target.drive_index, "Only the server's drive with this index");
  }

  CLI::App& maintenance = *app.add_subcommand("maintenance", "Stop a server without a rebuild")->require_subcommand(1);
  CLI::App& enter = add_command(maintenance, "enter", "Prepare a server to be stopped", begin_maintenance);
  CLI::App& leave = add_command(maintenance, "leave", "Return it to service, once it runs again", end_maintenance);
  for (CLI::App* command : {&drain, &enter, &leave}) {
    add_duration_option(*command, "--timeout", arguments->timeout, "How long to wait");
  }
}

}  // namespace dcfs
