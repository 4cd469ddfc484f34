#pragma once

#include <sys/types.h>

#include <map>
#include <optional>

#include "common/ids.h"

// What /proc shows about the mappings of a mount's files.
namespace dcfs::fuse {

// Returns the processes that have a descriptor on `device`, each with true if one is an O_RDWR descriptor of `inode`.
// It reads all descriptor tables that it may, and takes no lock of a process.
std::map<uint32_t, bool> list_processes_on_device(dev_t device, InodeId inode);

// True if the process has a shared mapping of an O_RDWR descriptor of `inode`, which mprotect(2) can make writable.
// Returns nothing if its mappings are unreadable. It blocks while the process replaces its program or locks its
// address space, and either can wait for a request to this mount.
std::optional<bool> has_writable_mapping(uint32_t process_id, dev_t device, InodeId inode);

}  // namespace dcfs::fuse
