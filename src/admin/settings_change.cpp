#include "admin/settings_change.h"

#include "admin/bootstrap.h"
#include "admin/manager_change.h"
#include "client/client_runtime.h"

namespace dcfs {

Task<Status> change_setting(ClusterClient& cluster, const std::string& key, const std::string& value) {
  proto::SetSetting::Request request;
  request.set_key(normalize_setting_key(key));
  request.set_value(value);
  return send_manager_change<proto::SetSetting>(cluster, std::move(request), 10s);
}

Status change_settings(const std::filesystem::path& config_path, const std::vector<proto::SettingRecord>& settings) {
  for (const auto& setting : settings) DCFS_RETURN_IF_ERROR(check_setting_is_adjustable(setting.key()));
  DCFS_RETURN_IF_ERROR(parse_settings(settings));
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kAdministrator));
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  for (const auto& setting : settings) {
    DCFS_RETURN_IF_ERROR(client->get_loop().run_task(
        [&] { return change_setting(client->get_cluster(), setting.key(), setting.value()); }));
  }
  return {};
}

}  // namespace dcfs
