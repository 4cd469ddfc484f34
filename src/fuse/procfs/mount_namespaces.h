#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/files.h"

// The kernel's three interfaces to the mount table of a namespace: mountinfo, listmount(2) and setns(2).
namespace dcfs::fuse {

struct MountEntry {
  uint64_t parent_id = 0;
  dev_t device = 0;
  std::string root;  // Inside its file system.
  std::string mount_point;
};
using MountTable = std::map<uint64_t, MountEntry>;  // By mount id.

// Returns the mounts below the root directory of the thread whose directory in /proc is `thread_directory`, or none if
// that thread has exited.
MountTable read_mount_table(const std::filesystem::path& thread_directory);

// Calls `visit_table` for each namespace in which this process has CAP_SYS_ADMIN, except its own. Returns false if the
// kernel has not listed all of them, as before Linux 6.12.
bool visit_other_mount_tables(const std::function<void(const MountTable&)>& visit_table);

struct NamespaceContents {
  MountTable table;
  std::vector<UniqueDescriptor> pinned_namespaces;  // O_PATH descriptors of its bind mounts of mount namespaces.
};
// Enters the mount namespace `descriptor` on a new thread. That needs CAP_SYS_ADMIN and CAP_SYS_CHROOT.
std::optional<NamespaceContents> inspect_namespace(const UniqueDescriptor& descriptor);

}  // namespace dcfs::fuse
