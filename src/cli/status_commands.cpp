#include <fmt/chrono.h>
#include <unistd.h>

#include "admin/manager_query.h"
#include "admin/status/overdue_servers.h"
#include "admin/status/status_report.h"
#include "cli/command.h"
#include "cli/terminal.h"

namespace dcfs {
namespace {

struct StatusOptions {
  bool is_json = false;
  bool is_watching = false;
};

Result<ClusterStatus> fetch_displayed_status(ClientRuntime& client) {
  DCFS_ASSIGN_OR_RETURN(ClusterStatus status, query_manager<proto::GetClusterStatus>(client));
  return mark_overdue_servers_down(std::move(status));
}

// A terminal shows only the newest status. Elsewhere each is appended, as one line if it is JSON.
Status watch_status(ClientRuntime& client, bool is_json) {
  const bool is_terminal = isatty(STDOUT_FILENO) != 0;
  print_repeatedly([&] {
    const Result<ClusterStatus> status = fetch_displayed_status(client);
    const std::string error = status.get_status().get_message();
    if (is_json)
      return dump_json(status.is_ok() ? convert_status_to_json(*status) : nlohmann::ordered_json{{"error", error}}) +
             "\n";
    return fmt::format("{}{:%F %T}\n{}", is_terminal ? kClearScreen : "\n", fmt::localtime(std::time(nullptr)),
                       status.is_ok() ? format_status(*status) : fmt::format("Health    unknown: {}\n", error));
  });
  return {};
}

Status print_status(const std::filesystem::path& config_path, StatusOptions options) {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kClient));
  if (options.is_watching) return watch_status(*client, options.is_json);
  DCFS_ASSIGN_OR_RETURN(const ClusterStatus status, fetch_displayed_status(*client));
  if (options.is_json) {
    print_json(convert_status_to_json(status));
  } else {
    fmt::print("{}", format_status(status));
  }
  return {};
}

Status print_events(const std::filesystem::path& config_path) {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kClient));
  DCFS_ASSIGN_OR_RETURN(const auto response, query_manager<proto::ListEvents>(*client));
  for (const auto& event : response.events()) {
    const Duration time(event.wall_time_ns());
    fmt::print("{:%F %T}.{:03}  {}\n", fmt::localtime(time / 1s), time % 1s / 1ms, event.description());
  }
  return {};
}

}  // namespace

void add_status_commands(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& status = add_client_command(app, "status", "Show the cluster's health",
                                        [options](const auto& path) { return print_status(path, *options); });
  status.add_flag("--json", options->is_json, "Print JSON");
  status.add_flag("--watch", options->is_watching, "Repeat every second until interrupted");
  add_client_command(app, "events", "Show recent state changes and their causes", print_events);
}

}  // namespace dcfs
