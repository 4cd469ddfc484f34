#pragma once

#include "cluster/cluster_client.h"
#include "cluster/feature_level.h"

namespace dcfs {

namespace features {
// The manager stores the time of the last metadata backup.
inline constexpr Feature kBackupTime{4};
}  // namespace features

// As the `age_ms` of RecordBackup, it clears that time. A manager before release 0.5.3 shows an age of 49 days instead.
inline constexpr uint32_t kReleasedBackupAge = std::numeric_limits<uint32_t>::max();

// Call it before the pins of the last backup are released, so that the status never shows that backup as usable.
Task<Status> clear_backup_time(ClusterClient& cluster, Duration timeout);

}  // namespace dcfs
