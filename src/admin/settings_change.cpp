#include "admin/settings_change.h"

#include "admin/bootstrap.h"
#include "client/client_runtime.h"

namespace dcfs {

Status change_settings(const std::filesystem::path& config_path, const std::vector<proto::SettingRecord>& settings) {
  for (const auto& setting : settings) DCFS_RETURN_IF_ERROR(check_setting_is_adjustable(setting.key()));
  DCFS_RETURN_IF_ERROR(parse_settings(settings));
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kAdministrator));
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  for (const auto& setting : settings) {
    proto::SetSetting::Request request;
    request.set_key(normalize_setting_key(setting.key()));
    request.set_value(setting.value());
    DCFS_RETURN_IF_ERROR(client->get_loop().run_task(
        [&] { return client->get_cluster().call_leader<proto::SetSetting>(kManagerRaftGroup, request, 10s); }));
  }
  return {};
}

}  // namespace dcfs
