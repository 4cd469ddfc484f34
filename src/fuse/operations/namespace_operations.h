#pragma once

#include "client/file_system.h"
#include "fuse/coherence/mount_state.h"
#include "fuse/coherence/names/directory_nodes.h"
#include "fuse/coherence/names/link_removals.h"

namespace dcfs::fuse {

// The requests that need no open file.
//
// Here and in the other operation classes, the parameters are those of libfuse's callback. The returned status becomes
// the reply unless the function has replied. kStaleInode becomes ESTALE, on which the kernel resolves the path again.
class NamespaceOperations {
 public:
  NamespaceOperations(FileSystem& file_system, MountState& state)
      : file_system_(file_system), state_(state), nodes_(state.nodes), link_removals_(file_system) {}

  Task<Status> lookup(Request& request, NodeId directory, std::string name);
  Task<Status> get_attributes(Request& request, NodeId node, fuse_file_info file);
  Task<Status> set_attributes(Request& request, NodeId node, struct stat values, int field_mask, fuse_file_info file);
  Task<Status> read_symlink(Request& request, NodeId node);
  Task<Status> get_statistics(Request& request, NodeId node);

  Task<Status> create_node(Request& request, NodeId directory, std::string name, mode_t mode, dev_t device);
  Task<Status> create_directory(Request& request, NodeId directory, std::string name, mode_t mode);
  Task<Status> create_symlink(Request& request, std::string target, NodeId directory, std::string name);
  Task<Status> create_link(Request& request, NodeId node, NodeId directory, std::string name);
  Task<Status> remove_file(Request& request, NodeId directory, std::string name);
  Task<Status> remove_directory(Request& request, NodeId directory, std::string name);
  Task<Status> rename(Request& request, NodeId source_directory, std::string source_name, NodeId target_directory,
                      std::string target_name, unsigned flags);

  Task<Status> get_extended_attribute(Request& request, NodeId node, std::string name, size_t capacity);
  Task<Status> list_extended_attributes(Request& request, NodeId node, size_t capacity);
  Task<Status> set_extended_attribute(Request& request, NodeId node, std::string name, std::optional<std::string> value,
                                      int flags);
  Task<Status> remove_extended_attribute(Request& request, NodeId node, std::string name);

 private:
  friend class StateSerializer;

  // Answers a truncation without executing it: with success if the file has `size` bytes, and otherwise with an error.
  Task<Status> confirm_size(Request& request, InodeId inode, uint64_t size);
  // Sends the reply to SETATTR.
  Task<> reply_with_changed_attributes(Request& request, NodeId node, proto::Attributes attributes);
  Task<> reply_with_entry(Request& request, DirectoryNodes::Location location, proto::Attributes attributes,
                          DirectoryNodes::Lookup lookup);
  void reply_with_node(Request& request, NodeId node, proto::Attributes attributes,
                       std::optional<uint64_t> raised_size = std::nullopt, Duration timeout = {});
  // Replies with `inode` to a LOOKUP of a name that the shard does not have, such as that of InodeOpener.
  Task<Status> look_up_internal_name(Request& request, InodeId inode);
  // Returns the source if `thread`, which may have skipped requests, may be renaming `inode` to `target`.
  Task<std::optional<DirectoryNodes::Location>> find_possible_source(pid_t thread,
                                                                     std::optional<RenameDetector::Source> previous,
                                                                     const DirectoryNodes::Location& target,
                                                                     InodeId inode);
  // For a LOOKUP that may be a rename's second one of an inode. Makes the kernel repeat the call with all its requests.
  Task<Status> restart_path_walk(Request& request, DirectoryNodes::Location location);
  // For a rename whose target has been found to be the inode of its source.
  Task<Status> reply_with_rename_target(Request& request, DirectoryNodes::Location source,
                                        DirectoryNodes::Location target, proto::Attributes attributes, bool is_certain);
  // For a LOOKUP by a thread outside the PID namespace. True if its own node could complete a rename in the kernel
  // whose source is gone.
  Task<Result<bool>> may_complete_anonymous_rename(DirectoryNodes::Location target, proto::Attributes attributes,
                                                   uint64_t arrival_tick);
  // Makes such a rename send its request, or repeat its lookups.
  Task<Status> reply_to_anonymous_target(Request& request, DirectoryNodes::Location target,
                                         proto::Attributes attributes);
  void reply_with_alias(Request& request, const DirectoryNodes::Location& location, proto::Attributes attributes);
  // Returns the inode of the last reply or rename for `location`, or 0.
  InodeId find_kernel_inode(const DirectoryNodes::Location& location) const;
  proto::Rename::Request make_rename(const DirectoryNodes::Location& source,
                                     const DirectoryNodes::Location& target) const;
  Task<Status> create_inode(Request& request, NodeId directory, std::string name, NewInode inode);
  Task<Status> remove_entry(Request& request, NodeId directory, std::string name, bool is_directory);

  FileSystem& file_system_;
  MountState& state_;
  DirectoryNodes& nodes_;
  LinkRemovals link_removals_;
  Semaphore inspection_workers_{1};
};

// Returns an inode that the caller of `request` owns. The kernel has applied the umask to `mode`.
NewInode make_new_inode(const Request& request, mode_t mode);

}  // namespace dcfs::fuse
