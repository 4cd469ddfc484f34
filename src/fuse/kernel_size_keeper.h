#pragma once

#include <map>
#include <tuple>

#include "fuse/channel.h"
#include "runtime/synchronization.h"

namespace dcfs::fuse {

// Keeps stat() right during a truncation on the same mount.
//
// While a thread extends a file, Linux 7.3 limits the size that stat() returns to the size that it has cached, and
// updates that cache from no reply. Another client may have extended the file long before. The truncation can begin
// after the reply to GETATTR has been sent, so the cached size is raised before each such reply for every file that
// may be truncated (journal/fuse.md).
class KernelSizeKeeper {
 public:
  enum class Use : uint8_t { kWritableHandle, kTruncation };

  explicit KernelSizeKeeper(Channel& channel) : channel_(channel) {}

  void begin_use(InodeId inode, Use use);
  void end_use(InodeId inode, Use use);
  // Call it before the reply to GETATTR.
  Task<> raise_cached_size(const proto::Attributes& attributes);

 private:
  using Permissions = std::tuple<uint32_t, uint32_t, uint32_t>;  // The mode, user id and group id.

  struct File {
    size_t& get_use_count(Use use) { return use == Use::kTruncation ? truncation_count : handle_count; }

    size_t handle_count = 0;
    size_t truncation_count = 0;
    // These are from the previous reply.
    uint64_t size = 0;
    std::optional<Permissions> permissions;
  };

  Channel& channel_;
  std::map<InodeId, File> files_;
  // A worker may wait for a page that is being read, so the other workers must stay available for that reply.
  Semaphore worker_mutex_{1};
};

}  // namespace dcfs::fuse
