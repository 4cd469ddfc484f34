#pragma once

#include <map>
#include <memory>
#include <set>

#include "common/units.h"
#include "drive/block_device.h"

namespace dcfs {

// The limits of a device that serves its operations in FIFO order. 0 means unlimited.
struct DriveSpeed {
  uint64_t bandwidth = 0;  // Bytes per second, for reads and writes together.
  uint64_t operations_per_second = 0;
};

// The contents of a simulated drive. They outlive the processes that open it. Storage is sparse, and a copy is an
// independent snapshot that shares unchanged blocks.
class SimulatedDrive {
 public:
  explicit SimulatedDrive(uint64_t size) : size_(size) {}

  // The device enforces alignment and completes operations after a random delay. It must not outlive this object.
  // Writes that are in flight when it is destroyed take effect then, unsynced.
  std::unique_ptr<BlockDevice> open_device();

  // Keeps or drops each block written since the last sync, at random from `seed`. Destroy the devices first.
  void lose_power(uint64_t seed);
  // Replaces the contents with those of `snapshot`, as a rollback or a swap for an empty drive does.
  void restore(const SimulatedDrive& snapshot);
  // Makes every operation fail with kIoError.
  void set_failing(bool is_failing) { is_failing_ = is_failing; }
  // Makes writes of blocks that were never written fail with kNoSpace, as in a sparse file on a full file system.
  void set_out_of_space(bool is_out_of_space) { is_out_of_space_ = is_out_of_space; }
  // Adds `delay` to every operation.
  void set_extra_delay(std::chrono::nanoseconds delay) { extra_delay_ = delay; }
  // The server is not told of `speed`. Operations that have started keep their completion times.
  void set_speed(DriveSpeed speed) { speed_ = speed; }
  // Damages one written block, chosen from `seed`: flips a bit, zeroes it, or copies another block over it.
  void corrupt_random_block(uint64_t seed);
  // Inverts the lowest bit of the byte at `offset`.
  void flip_bit(uint64_t offset);
  // Makes reads of the block at `offset` fail with kIoError until it is written again.
  void make_block_unreadable(uint64_t offset) { unreadable_blocks_.insert(offset / kBlockSize); }
  // Makes reads that touch the bytes from `offset` to `end_offset` fail with kIoError, also after a write.
  void set_unreadable_range(uint64_t offset, uint64_t end_offset) { unreadable_range_ = {offset, end_offset}; }

 private:
  class Device;

  struct UnsyncedWrite {
    uint64_t block_index = 0;
    Buffer previous_contents;
  };

  Buffer get_block(uint64_t block_index) const;
  void write_blocks(uint64_t offset, const BufferChain& source);

  uint64_t size_;
  std::map<uint64_t, Buffer> blocks_;                  // By block index. The buffers are immutable.
  std::map<uint64_t, UnsyncedWrite> unsynced_writes_;  // By write number.
  std::set<uint64_t> unreadable_blocks_;
  std::pair<uint64_t, uint64_t> unreadable_range_;
  uint64_t next_write_number_ = 0;
  bool is_failing_ = false;
  bool is_out_of_space_ = false;
  Duration extra_delay_{};
  DriveSpeed speed_;
};

}  // namespace dcfs
