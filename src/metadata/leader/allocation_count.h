#pragma once

#include "metadata/leader/leadership.h"

// While a file's discarded extents await their erasure, `allocated_bytes` in its record still includes them.
namespace dcfs::metadata {

// Counts the bytes in the live extents of such a file, in slices. It gives up if the file changes meanwhile.
Task<> count_allocated_bytes(Leadership& leadership, InodeId inode_id);
// Applies the count, if there is one for this version of the file.
void correct_allocated_bytes(const Leadership& leadership, proto::Attributes& attributes);

}  // namespace dcfs::metadata
