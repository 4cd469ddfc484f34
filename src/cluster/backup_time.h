#pragma once

#include "cluster/feature_level.h"

namespace dcfs::features {

// The manager stores the time of the last metadata backup.
inline constexpr Feature kBackupTime{4};

}  // namespace dcfs::features
