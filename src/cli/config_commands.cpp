#include "admin/bootstrap.h"
#include "admin/settings_change.h"
#include "cli/command.h"
#include "client/client_runtime.h"
#include "common/spelling.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

Result<std::vector<SettingDescription>> fetch_settings(const std::filesystem::path& config_path) {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kClient));
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  return client->get_loop().run_task([&]() -> Task<Result<std::vector<SettingDescription>>> {
    ClusterClient& cluster = client->get_cluster();
    DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await get_cluster_status(cluster, timeouts::kCallTimeout));
    co_await cluster.wait_for_epoch(status.map_epoch(), get_time() + timeouts::kCallTimeout);
    co_return describe_settings(cluster.get_map().get_settings());
  });
}

Status print_settings(const std::filesystem::path& config_path) {
  DCFS_ASSIGN_OR_RETURN(const auto settings, fetch_settings(config_path));
  for (const auto& setting : settings) fmt::print("{:<32}{:<12}{}\n", setting.key, setting.value, setting.summary);
  return {};
}

Status print_setting(const std::filesystem::path& config_path, const std::string& key) {
  DCFS_ASSIGN_OR_RETURN(const auto settings, fetch_settings(config_path));
  const auto setting = std::ranges::find(settings, normalize_setting_key(key), &SettingDescription::key);
  if (setting == settings.end()) {
    std::vector<std::string_view> keys(settings.size());
    std::ranges::transform(settings, keys.begin(), &SettingDescription::key);
    return make_error(ErrorCode::kInvalidArgument, "unknown setting '{}'; {}", key, suggest_name(key, keys));
  }
  fmt::print("{}\n", setting->value);
  return {};
}

}  // namespace

void add_config_commands(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("config", "Show or change the cluster's settings")->require_subcommand(1);
  add_client_command(parent, "list", "Show every setting", print_settings);

  const auto setting = std::make_shared<proto::SettingRecord>();
  add_client_command(parent, "get", "Show the value of one setting",
                     [setting](const auto& path) { return print_setting(path, setting->key()); })
      .add_option("KEY", *setting->mutable_key())
      ->required();
  CLI::App& set = add_client_command(parent, "set", "Change a setting of the running cluster",
                                     [setting](const auto& path) { return change_settings(path, {*setting}); });
  set.add_option("KEY", *setting->mutable_key())->required();
  set.add_option("VALUE", *setting->mutable_value())->required();
}

}  // namespace dcfs
