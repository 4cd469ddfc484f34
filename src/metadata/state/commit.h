#pragma once

#include "metadata/state/update.h"

namespace dcfs::metadata {

Status commit_extents(Update& update, const proto::Commit::Request& request);

}  // namespace dcfs::metadata
