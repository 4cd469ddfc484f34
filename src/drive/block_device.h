#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "common/buffer.h"
#include "common/status.h"
#include "runtime/async/task.h"

namespace dcfs {

// The storage below a file that is not allocated in full.
struct SparseSpace {
  uint64_t file_system_id = 0;   // Equal for all processes that use that file system, and for no others.
  uint64_t available_bytes = 0;  // Of the file system.
  uint64_t allocated_bytes = 0;  // Of the file.
};

// A file or block device. Offsets, lengths and buffer addresses are multiples of kBlockSize. An operation that is
// cancelled may still take effect; the device keeps its buffers alive until then.
class BlockDevice {
 public:
  // Destroy the tasks of all operations first.
  virtual ~BlockDevice() = default;

  virtual uint64_t get_size() const = 0;
  virtual Task<Status> read(uint64_t offset, Buffer destination) = 0;
  // Returns kNoSpace if the storage below a sparse file or a thin device is full.
  virtual Task<Status> write(uint64_t offset, BufferChain source) = 0;
  // Makes every write that has completed durable. Also waits for cancelled writes and discards to take effect.
  virtual Task<Status> sync() = 0;
  // Reserves the space below a range of a sparse file, or returns kNoSpace. The contents stay.
  virtual Task<Status> allocate(uint64_t /*offset*/, uint64_t /*length*/) { co_return Status(); }
  // Frees the space below a range of a sparse file or a flash device. The contents become undefined.
  virtual Task<Status> discard(uint64_t /*offset*/, uint64_t /*length*/) { co_return Status(); }
  // False once a discard has shown that the file system cannot punch holes.
  virtual bool can_discard() const { return true; }
  // True if freed ranges should always be discarded, and not only when the storage below is full.
  virtual bool needs_discards() const { return false; }
  // Fails if the device has shrunk, or if the path no longer names the file that was opened: with kAlreadyExists if it
  // names another one.
  virtual Status check_identity() = 0;
  // True for a file as open_block_device() creates it, in which unknown contents are damage. In anything else they may
  // be another program's data: device names change, and replacement drives are not always new.
  virtual bool is_dedicated() const { return true; }
  // True for a regular file that is shorter than the `create_size` of open_block_device().
  virtual bool is_short_file() const { return false; }
  // True for a file that should be allocated in full and is not, so that a write can lack space.
  virtual bool has_allocation_failed() const { return false; }
  // Returns nothing unless a write can lack space, and the limit is known.
  virtual std::optional<SparseSpace> measure_sparse_space() const { return std::nullopt; }
  // Empties a file that has lost its first block to a truncation, and that this device's writes have extended again.
  // Once it is closed, nothing would tell those writes from another program's data.
  virtual Task<Status> undo_writes_after_truncation() { co_return Status(); }
  // Extends a regular file that is shorter than the `create_size` of open_block_device(), as after a truncation.
  virtual Status restore_size() { return {}; }
  // The contents of a device that is in memory, or else an empty buffer. A read() into its own range copies nothing.
  virtual Buffer get_mapped_contents() const { return {}; }
};

enum class FileAllocation {
  kSparse,
  kFull,  // A new file that cannot be allocated is an error. An existing one opens, and stays sparse.
};

// Opens `path` exclusively, with O_DIRECT and its own io_uring. If it does not exist and `create_size` is not 0,
// creates a regular file of that size. Requires an EventLoop as current executor.
Result<std::unique_ptr<BlockDevice>> open_block_device(const std::filesystem::path& path, uint64_t create_size,
                                                       FileAllocation allocation = FileAllocation::kSparse);

}  // namespace dcfs
