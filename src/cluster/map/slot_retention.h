#pragma once

#include "common/units.h"

namespace dcfs {

// A drive keeps a slot that has moved for this long. Readers with an old map still find the pieces, and so does a task
// that is retried on the same destination.
inline constexpr Duration kSlotDeletionDelay = 10s;
// It takes one scan to notice such a slot, and one to delete it.
inline constexpr Duration kSlotScanInterval = 2s;

}  // namespace dcfs
