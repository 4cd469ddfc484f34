#pragma once

#include <memory>

#include "drive/block_device.h"

namespace dcfs {

// The contents of a simulated drive. They outlive the processes that open it. Storage is sparse, and a copy is an
// independent snapshot that shares unchanged blocks.
class SimulatedDrive {
 public:
  explicit SimulatedDrive(uint64_t size);

  // The device enforces alignment and completes operations after a random delay. It must not outlive this object.
  std::unique_ptr<BlockDevice> open_device();

  // Keeps or drops each block written since the last sync, at random from `seed`.
  void lose_power(uint64_t seed);
  // Replaces the contents with those of `snapshot`, as a rollback or a swap for an empty drive does.
  void restore(const SimulatedDrive& snapshot);
  // Makes every operation fail with kIoError.
  void set_failing(bool is_failing);
  // Adds `delay` to every operation.
  void set_extra_delay(std::chrono::nanoseconds delay);
  // Damages one written block, chosen from `seed`: flips a bit, zeroes it, or copies another block over it.
  void corrupt_random_block(uint64_t seed);
};

}  // namespace dcfs
