#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>
#include <unordered_map>

#include "common/ids.h"

namespace dcfs::fuse {

// The kernel's identifier of an inode. It is the inode id, except for an alias from DirectoryNodes.
using NodeId = uint64_t;

// Tracks where the kernel has cached each directory.
//
// The kernel keeps one entry per directory node, and moves it when a lookup finds the node under another parent. It
// cannot do that during a rename between directories, and then repeats the system call once before it returns ESTALE.
// The repeated lookup therefore gets an alias: a new node for the same inode. Other lookups keep the node, so that the
// processes inside the directory see its new path.
class DirectoryNodes {
 public:
  struct Location {
    NodeId parent = 0;
    std::string name;

    auto operator<=>(const Location&) const = default;
  };

  InodeId get_inode(NodeId node) const;
  // True unless the kernel has no entry of `directory`, or certainly has it under `parent`.
  bool may_need_move(InodeId directory, NodeId parent) const;

  // Returns the node for a reply to `thread` that names `directory`, and counts the kernel's reference to it.
  NodeId add_reference(InodeId directory, const Location& location, pid_t thread);
  void remove_references(NodeId node, uint64_t count);
  // Returns a node for an inode of any type that no other reply names, and counts the kernel's reference to it.
  NodeId add_private_alias(InodeId inode);
  // The same for a directory that the kernel keeps at `location` until its next lookup.
  NodeId add_private_alias(InodeId directory, const Location& location);

  // Tells that the kernel cannot move an entry for the next reply to `thread`, which then gets an alias at once.
  void forbid_move(pid_t thread);
  // A request for the node itself shows that the thread's lookup of it has succeeded.
  void record_use(NodeId node, pid_t thread);
  // Tells that the entry at `location` is now a private alias, so that a rename of it moves no other node.
  void record_replacement(const Location& location) { nodes_by_location_.erase(location); }
  // Follows a successful rename through this mount.
  void record_rename(const Location& source, const Location& target, bool is_exchange, pid_t thread);

 private:
  struct Node {
    InodeId inode = 0;
    uint64_t reference_count = 0;
    Location location;  // Of the last lookup or rename.
    // The threads that found it under a new parent, while it is unknown whether the kernel has moved its entry there.
    std::set<pid_t> moving_threads;
    // Their replies that only made the kernel drop another entry of that name, and look it up again.
    size_t dropped_reply_count = 0;
  };

  // Returns false if an earlier attempt of `thread` may have failed.
  static bool record_move_attempt(Node& node, pid_t thread);
  NodeId get_shared_node(InodeId directory) const;
  // The kernel refuses to move an entry below itself, and does not repeat that call.
  bool is_ancestor(NodeId ancestor, NodeId node) const;
  void set_location(NodeId node, const Location& location);
  void clear_location(NodeId node);

  std::unordered_map<NodeId, Node> nodes_;
  std::unordered_map<InodeId, NodeId> aliases_;  // The latest of each directory that has one.
  std::map<Location, NodeId> nodes_by_location_;
  std::map<Location, NodeId> private_aliases_;
  uint64_t alias_count_ = 0;
  // The threads that have just got an alias. No repetition is left for the next directory that they look up, which may
  // have to move too: a child of the alias, or the target of a rename.
  std::set<pid_t> repeating_threads_;
};

}  // namespace dcfs::fuse
