#pragma once

#include <filesystem>
#include <set>

#include "common/files.h"

// Finds the mount points inside one file system.
namespace dcfs::fuse {

// Relative to the root directory of the file system, by the names that the kernel has cached.
using MountPointPaths = std::set<std::filesystem::path>;

// For the file system `device` in the mount namespace of this process.
MountPointPaths list_own_mount_points(dev_t device);
// The same for all namespaces that the kernel lets this process find. It can block.
MountPointPaths list_all_mount_points(dev_t device);
// True if a process of root among `process_ids` has a descriptor like that from open_tree(2): with O_PATH, and of the
// root of a mount of `device` that none of those namespaces has. It can block.
bool has_hidden_mount(dev_t device, const std::set<uint32_t>& process_ids);

// Detects the changes of this process's mount namespace.
class MountTableWatcher {
 public:
  MountTableWatcher();

  // True on the first call, and after each change. Never blocks.
  bool take_change();

 private:
  const UniqueDescriptor table_;
  bool is_first_call_ = true;
};

}  // namespace dcfs::fuse
