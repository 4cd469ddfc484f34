#pragma once

#include "drive/block_device.h"

namespace dcfs {

// Reading a whole drive takes hours, so both functions work on a sample of about 70 MiB: the first and last 4 MiB,
// which hold the signatures of partition tables, file systems and RAID sets, and 1 MiB in each 64th of the device.

// Returns kAlreadyExists, with the offset, unless the sample is zero.
Task<Status> check_device_is_blank(BlockDevice& device);
// Zeroes the sample durably. The other contents remain readable.
Task<Status> erase_device(BlockDevice& device);

}  // namespace dcfs
