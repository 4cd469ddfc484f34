#pragma once

#include "metadata/state/update.h"

namespace dcfs::metadata {

Status commit_extents(Update& update, const proto::Commit::Request& request);
// Commits a compaction, except where the file has changed since its copy was planned. The file's contents and
// attributes stay the same. A stripe that is left without an extent becomes garbage when its id range closes.
Status replace_extents(Update& update, const proto::ShardCommand::ReplaceExtents& command);

}  // namespace dcfs::metadata
