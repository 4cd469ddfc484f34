#pragma once

#include <filesystem>
#include <memory>

#include "common/buffer.h"
#include "common/status.h"
#include "runtime/task.h"

namespace dcfs {

// A file or block device. Offsets, lengths and buffer addresses are multiples of kBlockSize. An operation that is
// cancelled may still take effect; the device keeps its buffers alive until then.
class BlockDevice {
 public:
  // Destroy the tasks of all operations first.
  virtual ~BlockDevice() = default;

  virtual uint64_t get_size() const = 0;
  virtual Task<Status> read(uint64_t offset, Buffer destination) = 0;
  virtual Task<Status> write(uint64_t offset, BufferChain source) = 0;
  // Returns the whole device from Buffer::map_file() if it is in memory, and otherwise an empty buffer.
  virtual Buffer get_mapping() const { return {}; }
  // Makes every write that has completed durable. Also waits for cancelled writes to take effect.
  virtual Task<Status> sync() = 0;
  // Fails if the size changed, or if the path no longer names the file that was opened.
  virtual Status check_identity() = 0;
  // True for a file as open_block_device() creates it, in which unknown contents are damage. In anything else they may
  // be another program's data: device names change, and replacement drives are not always new.
  virtual bool is_dedicated() const { return true; }
};

// Opens `path` exclusively, with O_DIRECT and io_uring. If it does not exist and `create_size` is not 0, creates a
// regular file of that size. Requires an EventLoop as current executor. A file on tmpfs uses plain system calls.
Result<std::unique_ptr<BlockDevice>> open_block_device(const std::filesystem::path& path, uint64_t create_size);

}  // namespace dcfs
