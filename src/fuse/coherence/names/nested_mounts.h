#pragma once

#include <map>
#include <set>
#include <unordered_set>

#include "client/file_system.h"
#include "fuse/coherence/kernel_notifier.h"
#include "fuse/coherence/names/directory_nodes.h"
#include "fuse/coherence/names/file_locations.h"
#include "fuse/procfs/mount_tables.h"

namespace dcfs::fuse {

struct NestedMountOptions {
  // Bounds a request's wait for a relocation, which can need a directory lock that the request's thread owns.
  Duration relocation_timeout = 3s;
};

// Keeps the file systems that are mounted inside this one when another client moves a directory above them.
//
// A protected entry is the kernel's entry of a directory on the path to a mount point. If a LOOKUP of its name gives
// anything but its node, EINTR or ENOMEM, the kernel unmounts everything below it. So this class relocates such an
// entry beforehand: it looks up a temporary name that yields the node, and then the directory's new path
// (journal/nested-mounts.md). The kernel moves no other type of entry, so the old name of a file that is a mount point
// gives ENOMEM.
class NestedMounts {
 public:
  using Location = DirectoryNodes::Location;

  NestedMounts(FileSystem& file_system, DirectoryNodes& nodes, FileLocations& files, KernelNotifier& notifier,
               MountPoint mount_point, NestedMountOptions options = {})
      : file_system_(file_system),
        nodes_(nodes),
        files_(files),
        notifier_(notifier),
        mount_point_(std::move(mount_point)),
        options_(options) {}

  // After a crash: protects the entries of the previous process, also the vacated ones, until the next refresh.
  void load_logged_entries();
  // After an upgrade or a restart: starts to look up the path of each mount point.
  void start_recovery() { tasks_.spawn(recover_entries()); }
  // For each GETATTR of a directory, which a path walk sends before it takes the next entry from the kernel's cache.
  // Relocates the protected entries in `directory` that another client has moved.
  Task<> prepare_walk(NodeId directory, pid_t thread);
  // True if check_lookup() fails a name in `directory` for the threads that have not called prepare_walk().
  bool needs_each_walk(NodeId directory) const {
    return vacated_entries_.lower_bound({directory, ""}) != vacated_entries_.lower_bound({directory + 1, ""});
  }
  // For each LOOKUP, with its result. Returns the errno that must replace its reply, or 0.
  Task<int> check_lookup(Location location, Result<InodeId> found, pid_t thread);
  // Returns the inode of the kernel's entry at `location` if that is a mount point and no directory, and otherwise 0.
  InodeId find_covered_file(const Location& location) const;
  // Call it just before a reply names a directory.
  void record_reply(pid_t thread);
  // Returns the node of the protected entry of `directory`, or 0. A path walk through another node would miss its
  // mounts.
  NodeId find_protected_node(InodeId directory) const;
  // Returns the directory that a relocation's own LOOKUP of a temporary name must yield, and otherwise 0.
  InodeId resolve_temporary_name(const Location& location, pid_t thread) const;

 private:
  friend class StateSerializer;

  using Entries = std::map<Location, NodeId>;
  // A LOOKUP that yields a protected node. The kernel moves the entry when the thread next runs after the reply.
  struct PendingMove {
    Location location;
    NodeId node = 0;
    bool has_reply = false;
  };

  // Reads the protected entries from the mount tables of all namespaces.
  Task<> refresh_entries();
  // Returns the paths of the moved directories that count as mount points, because a mount table is hidden.
  Task<MountPointPaths> list_assumed_mount_points();
  Task<> recover_entries();
  void update_restart_record();
  // True if the reply `found` would unmount a file system from a file that may still exist.
  Task<bool> would_uncover_file(const Location& location, const Result<InodeId>& found);
  // Returns the protected entries that are known not to match their names: all, or those in `parent`.
  Task<Entries> list_moved_entries(std::optional<NodeId> parent);
  Task<bool> is_removed(NodeId node);
  // Like is_removed(), but false at once if the lookup has failed in an outage, which a second request would wait for.
  Task<bool> is_removed(NodeId node, const Result<InodeId>& found);
  // Starts a relocation unless one is running. Returns false on a timeout.
  Task<bool> wait_for_relocation();
  Task<> relocate_entries();
  Task<> look_up_path(std::filesystem::path path);

  FileSystem& file_system_;
  DirectoryNodes& nodes_;
  FileLocations& files_;
  KernelNotifier& notifier_;
  const MountPoint mount_point_;
  const NestedMountOptions options_;
  MountTableWatcher table_watcher_;
  MountPointPaths own_mount_points_;
  Entries entries_;
  std::set<Location> covered_files_;               // The mount points that are not directories.
  std::map<NodeId, std::filesystem::path> paths_;  // Of `entries_`, in the kernel's tree.
  Entries temporary_entries_;                      // Of the running relocation.
  // Former locations of protected entries. A thread may have taken the entry before its move, and revalidate it later.
  Entries vacated_entries_;
  // They have sent a GETATTR or a LOOKUP since the last entry was vacated, so they have no such reference.
  std::set<pid_t> current_threads_;
  std::map<pid_t, PendingMove> pending_moves_;
  Entries unconfirmed_entries_;  // The running refresh can miss the moves to these locations, so they stay protected.
  std::set<NodeId> unchecked_nodes_;  // A lookup may move or drop their entries after the next refresh.
  std::set<NodeId> assumed_mount_points_;
  // They have used a directory. Searching all descriptors of the host would make each such lookup ten times slower.
  std::unordered_set<pid_t> user_threads_;
  Semaphore refresh_mutex_{1};
  uint64_t started_refresh_count_ = 0;
  uint64_t last_finished_refresh_ = 0;
  bool is_relocating_ = false;
  Condition relocation_finished_;
  TaskScope tasks_;
};

}  // namespace dcfs::fuse
