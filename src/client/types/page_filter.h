#pragma once

#include <functional>
#include <optional>
#include <string>

#include "client/types/file_types.h"
#include "common/buffer.h"
#include "runtime/async/task.h"

namespace dcfs {

// The size and the partial last block of a file at one moment.
struct FileTail {
  uint64_t size = 0;
  // Equal for two tails only if their blocks are. Empty if the block has buffered bytes.
  std::string location;
  // Fetches that block through any handle of the file. It waits for no lease, and fails once its stripes are deleted.
  std::function<Task<Result<BufferChain>>(FileHandle)> read_block;
};

// Adapts the current data of one FileSystem::read_pages() to the size that the kernel will use for it.
class PageFilter {
 public:
  virtual ~PageFilter() = default;

  // Returns the bytes for the kernel, or nothing if that needs prepare().
  virtual std::optional<BufferChain> try_apply(const BufferChain& data) = 0;
  // True if prepare() can wait for another client, so that the caller must not delay any recall.
  virtual bool may_wait_for_lease(const BufferChain& data) const = 0;
  virtual Task<Status> prepare(BufferChain data) = 0;
  // The kernel gets `pages`, from try_apply().
  virtual void record_reply(const BufferChain& pages) = 0;
};

}  // namespace dcfs
