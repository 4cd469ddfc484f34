#pragma once

#include <vector>

#include "cluster/cluster_client.h"
#include "proto/manager.pb.h"

namespace dcfs {

// Validates `records`, and returns the settings that result from applying them to the defaults.
Result<ClusterSettings> parse_settings(const std::vector<proto::SettingRecord>& records);

// Returns an error unless a cluster with `settings` can run on `domain_count` failure domains.
Status check_domain_count(const ClusterSettings& settings, size_t domain_count, bool has_racks);

// Turns the running, empty servers at `addresses` into a cluster, and returns once it accepts writes. After an
// interruption it can be run again. It changes nothing on a cluster that is already initialized.
Task<Status> initialize_cluster(ClusterClient& cluster, std::vector<Address> addresses,
                                std::vector<proto::SettingRecord> settings, Duration timeout);

Task<Result<proto::GetClusterStatus::Response>> get_cluster_status(ClusterClient& cluster, Duration timeout);

// Waits until the manager and every shard have a leader, `server_ids` are up, and the cluster accepts writes.
Task<Status> wait_until_ready(ClusterClient& cluster, std::vector<ServerId> server_ids, Duration timeout);

}  // namespace dcfs
