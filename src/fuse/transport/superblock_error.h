#pragma once

#include <linux/fuse.h>

#include <optional>
#include <string>

#include "common/status.h"
#include "fuse/transport/mount_point.h"

// The error of a SyncDevice reaches only one of the concurrent syncfs(2) calls. A failed write-back of a file is also
// recorded in its superblock, where each open file description sees it once. So the mount has a hidden file whose
// write-backs all fail (journal/bugs/syncfs-commits-nothing.md).
namespace dcfs::fuse {

// Makes the next syncfs(2) of each open file description fail with EIO. It waits for the replies to its requests.
Status record_superblock_error(const MountPoint& mount_point);

// Returns the whole reply if `request` concerns the hidden file.
std::optional<std::string> make_hidden_file_reply(const fuse_in_header& request);
// The same for a process that serves no file system. It also answers this process's GETATTR of the root directory.
std::optional<std::string> make_standalone_reply(const fuse_in_header& request);

}  // namespace dcfs::fuse
