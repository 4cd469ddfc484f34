#pragma once

#include <sys/statvfs.h>

#include "cluster/files/volumes.h"

namespace dcfs {

// Returns an error that names the next step, unless the cluster's feature level has volumes.
Task<Status> require_volume_support(ClusterClient& cluster);

// Returns the volumes with their usage. Below the feature level of volumes, there are none.
Task<Result<proto::ListVolumes::Response>> list_volumes(ClusterClient& cluster, Duration timeout);
// Accepts NAME and /NAME. "/" stands for the files outside volumes, and gives 0.
Task<Result<VolumeId>> find_volume(ClusterClient& cluster, std::string name);

// Returns the rest of the byte limit of a volume, or UINT64_MAX. If the root's shard does not answer, it returns the
// rest of the share of `shard`.
Task<Result<uint64_t>> query_free_quota(ClusterClient& cluster, VolumeId volume_id, ShardId shard);

// These three require the administrator role.
Task<Status> create_volume(ClusterClient& cluster, std::string name, proto::VolumeSettings settings,
                           proto::Ownership root);
Task<Status> change_volume(ClusterClient& cluster, std::string name, proto::VolumeSettings settings);
Task<Status> delete_volume(ClusterClient& cluster, std::string name);

// Turns the cluster's `statistics` into those of `volume`.
void apply_volume_limits(const proto::ListVolumes::Volume& volume, struct statvfs& statistics);

}  // namespace dcfs
