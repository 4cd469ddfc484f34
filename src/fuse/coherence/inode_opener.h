#pragma once

#include <memory>
#include <vector>

#include "common/files.h"
#include "common/ids.h"
#include "fuse/procfs/descriptor_index.h"
#include "fuse/transport/mount_point.h"

namespace dcfs::fuse {

// Gets descriptors of one of this mount's own inodes. Its calls can wait for the mount's replies.
//
// A file handle needs CAP_DAC_READ_SEARCH, and a mount point that still leads to the mount. Otherwise it goes through a
// descriptor of another process, which needs the right to read its descriptor table. It searches the file's openers
// first, and then all processes.
class InodeOpener {
 public:
  // It finds the descriptors that have existed since `start_time`.
  InodeOpener(MountPoint mount_point, InodeId inode, std::vector<uint32_t> opener_process_ids,
              std::shared_ptr<DescriptorIndex> index, DescriptorIndex::Clock::time_point start_time)
      : mount_point_(std::move(mount_point)),
        inode_(inode),
        opener_process_ids_(std::move(opener_process_ids)),
        index_(std::move(index)),
        start_time_(start_time) {}

  // The results of both are invalid on failure.
  UniqueDescriptor open(int flags) const;
  // If the file has a lease from F_SETLEASE, which open() could break, duplicates the descriptor of its holder. Closing
  // the result waits for the inode's lock.
  UniqueDescriptor duplicate_leased_descriptor() const;

  // Returns a descriptor with O_PATH of an open file, through a lookup of its internal name in the root directory. That
  // needs no capability. But it waits for that directory's lock, and its reply changes the cached attributes.
  UniqueDescriptor open_by_lookup() const;
  // Returns the inode whose internal name is `name`, if it is one. Only the mount's own threads may look those up.
  static std::optional<InodeId> parse_internal_name(std::string_view name);

 private:
  UniqueDescriptor open_by_handle(int flags) const;
  // These two return a descriptor with O_PATH.
  UniqueDescriptor search_processes() const;
  UniqueDescriptor try_open_link(ProcessDescriptor descriptor) const;
  std::optional<ProcessDescriptor> find_descriptor(const std::vector<uint32_t>& process_ids,
                                                   const std::function<bool(ProcessDescriptor)>& is_accepted) const;
  bool is_inode(const UniqueDescriptor& file) const;

  MountPoint mount_point_;
  InodeId inode_;
  std::vector<uint32_t> opener_process_ids_;  // One for each handle.
  std::shared_ptr<DescriptorIndex> index_;
  DescriptorIndex::Clock::time_point start_time_;
};

}  // namespace dcfs::fuse
