#pragma once

#include <map>
#include <tuple>
#include <unordered_map>

#include "fuse/channel.h"
#include "runtime/synchronization.h"

namespace dcfs::fuse {

// Raises the kernel's cached size of a regular file where a reply to GETATTR may not.
//
// The kernel discards a reply if it has applied another since the request began, even an older one. lseek(), mmap() and
// copy_file_range() then use the older size. So the size is raised whenever it exceeds that of an earlier reply.
//
// While a thread extends a file, Linux 7.3 also limits the size that stat() returns to the cached size, and applies no
// reply. The truncation can begin after the reply has been sent, so the size is raised before each reply for every file
// that may be truncated (journal/fuse.md).
class KernelSizeKeeper {
 public:
  enum class Use : uint8_t { kWritableHandle, kTruncation };

  explicit KernelSizeKeeper(Channel& channel) : channel_(channel) {}

  void begin_use(InodeId inode, Use use);
  void end_use(InodeId inode, Use use);
  // Call it before the reply to GETATTR.
  Task<> raise_cached_size(const proto::Attributes& attributes);
  // Call it for every other reply with attributes.
  void record_reply(const proto::Attributes& attributes);
  // For an open with O_TRUNC.
  void record_empty_file(InodeId inode);
  // Call it before a write or an allocation that ends at `end`.
  void record_write(InodeId inode, uint64_t end);
  // The kernel runs no write on the inode during a truncation.
  void record_truncation(InodeId inode, uint64_t size);
  // Returns an upper bound of the kernel's cached size. It stays too high after another client's truncation.
  uint64_t get_max_size(InodeId inode) const;
  void forget_inode(InodeId inode) { cached_files_.erase(inode); }

 private:
  using Permissions = std::tuple<uint32_t, uint32_t, uint32_t>;  // The mode, user id and group id.

  struct UseCounts {
    size_t& get_count(Use use) { return use == Use::kTruncation ? truncation_count : handle_count; }

    size_t handle_count = 0;
    size_t truncation_count = 0;
  };

  struct CachedFile {
    uint64_t min_size = 0;    // Of the last raise and the replies since.
    Permissions permissions;  // Of the last reply to GETATTR, or else of the first reply.
    uint64_t max_size = 0;    // Of the replies and writes since the last truncation through this mount.
  };

  // Adds an entry with `initial_size` if there is none.
  CachedFile& update_cached_file(const proto::Attributes& attributes, uint64_t initial_size);

  Channel& channel_;
  std::map<InodeId, UseCounts> used_files_;
  std::unordered_map<InodeId, CachedFile> cached_files_;  // At most the inodes that the kernel has cached.
  // A worker may wait for a page that is being read, so the other workers must stay available for that reply.
  Semaphore worker_mutex_{1};
};

}  // namespace dcfs::fuse
