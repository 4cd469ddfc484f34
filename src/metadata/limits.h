#pragma once

#include <cstddef>
#include <cstdint>

#include "common/units.h"

namespace dcfs::metadata {

inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxSymlinkLength = 4095;
inline constexpr uint32_t kMaxLinkCount = 65000;  // Of a file. A directory may have any number of subdirectories.
inline constexpr size_t kMaxExtendedAttributeNameLength = 255;
inline constexpr size_t kMaxExtendedAttributeValueSize = 64 * kKiB;
inline constexpr uint32_t kMaxExtendedAttributeCount = 256;  // Per inode, so that the names fit listxattr's 64 KiB.
inline constexpr int kMaxLockCount = 16384;                  // Per inode.
inline constexpr uint32_t kMaxStripeRangeSize = 65536;
// The number of extents that one log entry erases for a truncation, a punched hole, a purge or an overwrite.
inline constexpr size_t kMaxDiscardedExtentCount = 1024;

}  // namespace dcfs::metadata
