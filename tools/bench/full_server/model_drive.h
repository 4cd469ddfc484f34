#pragma once

#include <memory>
#include <string_view>

#include "drive/block_device.h"

namespace dcfs::bench::full_server {

// The threads that copy what a model drive writes.
inline constexpr std::string_view kModelDriveThreadName = "model-drive";

// Returns a model of a flash drive that transfers by DMA, with its contents on huge pages of this process.
//
// An operation costs its caller the processor time of one direct transfer, and takes as long as on a drive with 6 GB/s
// and a latency of 80 us. Pieces are read without a copy. A thread of the drive copies what is written.
Result<std::unique_ptr<BlockDevice>> create_model_drive(uint64_t size);

}  // namespace dcfs::bench::full_server
