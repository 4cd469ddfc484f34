#pragma once

#include "common/units.h"

// Thresholds for the available bytes of a file system below sparse drive files.
namespace dcfs {

// Below this, the drives punch holes in their free extents, and those count as free only afterwards. A piece that fits
// into no such extent takes new blocks.
inline constexpr uint64_t kLowFileSystemBytes = kGiB;
// Credit leaves this to the drives' journals, to copies, and to Raft stores that may share the file system.
inline constexpr uint64_t kFileSystemMarginBytes = 32 * kMiB;
// No piece takes the space below this.
inline constexpr uint64_t kMinFileSystemBytes = kFileSystemMarginBytes / 2;

}  // namespace dcfs
