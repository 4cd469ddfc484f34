#pragma once

#include <functional>

#include "codec/stripe_codec.h"
#include "runtime/async/task.h"

namespace dcfs::storage {

using RangeReader = std::function<Task<Result<PieceRange>>(BlockSpan span)>;

// Returns `span` of a piece without the blocks whose reads give kIoError, unverified.
Task<Result<std::vector<PieceRange>>> read_readable_ranges(const RangeReader& read_range, BlockSpan span);

}  // namespace dcfs::storage
