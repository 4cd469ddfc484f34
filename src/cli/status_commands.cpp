#include <fmt/chrono.h>

#include "admin/bootstrap.h"
#include "admin/status_report.h"
#include "cli/command.h"
#include "client/client_runtime.h"

namespace dcfs {
namespace {

constexpr Duration kManagerTimeout = 4500ms;

template <typename Method>
Result<typename Method::Response> query_manager(const std::filesystem::path& config_path) {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kClient));
  return client->get_loop().run_task([&]() -> Task<Result<typename Method::Response>> {
    auto response = co_await client->get_cluster().template call_leader<Method>(kManagerRaftGroup, {}, kManagerTimeout);
    // If no server answered at all, the reason for that says more than the timeout does.
    if (!response.is_ok()) DCFS_CO_RETURN_IF_ERROR(co_await client->get_cluster().wait_for_map(0s));
    co_return response;
  });
}

Status print_status(const std::filesystem::path& config_path, bool is_json) {
  DCFS_ASSIGN_OR_RETURN(const ClusterStatus status, query_manager<proto::GetClusterStatus>(config_path));
  if (is_json) {
    print_json(convert_status_to_json(status));
  } else {
    fmt::print("{}", format_status(status));
  }
  return {};
}

Status print_events(const std::filesystem::path& config_path) {
  DCFS_ASSIGN_OR_RETURN(const auto response, query_manager<proto::ListEvents>(config_path));
  for (const auto& event : response.events()) {
    const Duration time(event.wall_time_ns());
    fmt::print("{:%F %T}.{:03}  {}\n", fmt::localtime(time / 1s), time % 1s / 1ms, event.description());
  }
  return {};
}

}  // namespace

void add_status_commands(CLI::App& app) {
  const auto is_json = std::make_shared<bool>(false);
  add_client_command(app, "status", "Show the cluster's health", [is_json](const auto& path) {
    return print_status(path, *is_json);
  }).add_flag("--json", *is_json, "Print JSON");
  add_client_command(app, "events", "Show recent state changes and their causes", print_events);
}

}  // namespace dcfs
