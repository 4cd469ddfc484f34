#pragma once

#include "cluster/recovery/restore_marks.h"
#include "drive/piece_types.h"

namespace dcfs::storage {

// Returns empty marks if the drive has none.
proto::RestoreMarks parse_restore_marks(const GenerationMarks& marks);
// Merges `update` into `marks`, unless the result would not fit into a superblock.
Status add_restore_marks(const proto::RestoreMarks& update, GenerationMarks& marks);
// Adds the credentials of `map` that `marks` do not include yet.
void add_credential_marks(const ClusterMap& map, GenerationMarks& marks);

}  // namespace dcfs::storage
