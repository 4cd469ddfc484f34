#include "admin/bootstrap.h"
#include "admin/settings_change.h"
#include "cli/command.h"
#include "client/client_runtime.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

Status print_settings(const std::filesystem::path& config_path) {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kClient));
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  return client->get_loop().run_task([&]() -> Task<Status> {
    ClusterClient& cluster = client->get_cluster();
    DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await get_cluster_status(cluster, timeouts::kCallTimeout));
    co_await cluster.wait_for_epoch(status.map_epoch(), get_time() + timeouts::kCallTimeout);
    for (const SettingDescription& setting : describe_settings(cluster.get_map().get_settings())) {
      fmt::print("{:<26}{:<12}{}\n", setting.key, setting.value, setting.summary);
    }
    co_return Status();
  });
}

}  // namespace

void add_config_commands(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("config", "Show or change the cluster's settings")->require_subcommand(1);
  add_client_command(parent, "list", "Show every setting", print_settings);

  const auto setting = std::make_shared<proto::SettingRecord>();
  CLI::App& set = add_client_command(parent, "set", "Change a setting of the running cluster",
                                     [setting](const auto& path) { return change_settings(path, {*setting}); });
  set.add_option("KEY", *setting->mutable_key())->required();
  set.add_option("VALUE", *setting->mutable_value())->required();
}

}  // namespace dcfs
