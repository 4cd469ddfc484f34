#pragma once

#include <filesystem>
#include <vector>

#include "cluster/cluster_client.h"
#include "common/status.h"
#include "proto/cluster_map.pb.h"

namespace dcfs {

Task<Status> change_setting(ClusterClient& cluster, const std::string& key, const std::string& value);

// Validates all of `settings`, then stores them in the running cluster that the client configuration names.
Status change_settings(const std::filesystem::path& config_path, const std::vector<proto::SettingRecord>& settings);

}  // namespace dcfs
