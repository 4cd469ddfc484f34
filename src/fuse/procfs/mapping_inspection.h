#pragma once

#include <sys/types.h>

#include <map>
#include <optional>

#include "common/ids.h"

// What /proc shows about stores to the mappings of a mount's files.
namespace dcfs::fuse {

// Returns the processes that have a descriptor on `device`, each with true if one is an O_RDWR descriptor of `inode`.
// It reads all descriptor tables that it may, and takes no lock of a process.
std::map<uint32_t, bool> list_processes_on_device(dev_t device, InodeId inode);

// The functions below block while the process replaces its program, and the first also while its address space is
// locked. Both can wait for a request to this mount.

// True if the process has a shared mapping of an O_RDWR descriptor of `inode`, which mprotect(2) can make writable.
// Returns nothing if its mappings are unreadable.
std::optional<bool> has_writable_mapping(uint32_t process_id, dev_t device, InodeId inode);
// Of all its threads. The first access of a process to a new page is a fault, even if the page is cached.
std::optional<uint64_t> get_page_fault_count(uint32_t process_id);
// Returns the bytes of the dirty pages that the thread has dropped. It needs a kernel with I/O accounting.
std::optional<uint64_t> get_cancelled_write_bytes(uint64_t thread_id);

}  // namespace dcfs::fuse
