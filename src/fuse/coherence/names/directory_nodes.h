#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <unordered_map>

#include "common/ids.h"

namespace dcfs::client {
class RestartLog;
}

namespace dcfs::fuse {

// The kernel's identifier of an inode. It is the inode id, except for an alias from DirectoryNodes and for
// kRootNode, which is the mounted directory.
using NodeId = uint64_t;
inline constexpr NodeId kRootNode = 1;

// Tracks where the kernel has cached each directory.
//
// The kernel keeps one entry per directory node, and moves it when a lookup finds the node under another parent. It
// cannot do that during a rename between directories or a change of the old parent, and then repeats the system call
// once before it returns ESTALE. The repeated lookup therefore gets an alias: a new node for the same inode. A shared
// alias replaces the node in all later replies, and a private one lasts until the next lookup of its name. Other
// lookups keep the node, so that the processes inside the directory see its new path, and its locks stay in force.
class DirectoryNodes {
 public:
  struct Location {
    NodeId parent = 0;
    std::string name;

    auto operator<=>(const Location&) const = default;
  };

  struct Lookup {
    pid_t thread = 0;
    size_t call_hash = 0;       // Of the number and the arguments of its system call, or 0 if those are unknown.
    bool is_transient = false;  // The call keeps no reference to the entry, and may prevent its move.
    NodeId required_node = 0;   // If set, the reply names this node, even if the call then gets ESTALE.
  };

  explicit DirectoryNodes(client::RestartLog* restart_log = nullptr, InodeId root_inode = kRootInode)
      : restart_log_(restart_log), root_inode_(root_inode) {}

  InodeId get_inode(NodeId node) const;
  bool contains(NodeId node) const { return node == kRootNode || nodes_.contains(node); }
  // Returns the node of the last reply or rename for `location`, or 0.
  NodeId find_node(const Location& location) const;
  // Returns the location of the last reply or rename for `node`.
  std::optional<Location> find_location(NodeId node) const;
  // Returns the node that replies give to `directory`.
  NodeId get_shared_node(InodeId directory) const;
  // True unless the kernel has no entry of `directory`, or certainly has it under `parent`.
  bool may_need_move(InodeId directory, NodeId parent) const;

  // Returns the node for a reply that names `directory`, and counts the kernel's reference to it.
  NodeId add_reference(InodeId directory, const Location& location, const Lookup& lookup);
  void remove_references(NodeId node, uint64_t count);
  // Returns a node for an inode of any type that no other reply names, and counts the kernel's reference to it.
  NodeId add_private_alias(InodeId inode);

  // The kernel keeps a directory's locks for each node, so only one of its nodes may have handles. If another has some,
  // this returns false, and the next lookup gives that node.
  bool try_add_handle(NodeId node, pid_t thread);
  void remove_handle(NodeId node);

  // Call it for each GETATTR. One for the node that `thread` was to move shows that the move has succeeded.
  void record_use(NodeId node, pid_t thread);
  // Tells that the entry at `location` is now gone or a private alias, so that a rename of it moves no other node.
  void record_replacement(const Location& location) { nodes_by_location_.erase(location); }
  // Follows a successful rename through this mount.
  void record_rename(const Location& source, const Location& target, bool is_exchange, pid_t thread);

 private:
  friend class StateSerializer;

  struct Node {
    InodeId inode = 0;
    uint64_t reference_count = 0;
    NodeId replaced_node = 0;           // Of a shared alias.
    Location location;                  // Of the last lookup or rename.
    uint64_t location_version = 0;      // Changes whenever it becomes the latest node of a name.
    bool is_location_confirmed = true;  // False while it is unknown whether the kernel has moved its entry there.
  };
  struct OpenNode {
    NodeId node = 0;
    uint64_t handle_count = 0;
  };
  struct Move {
    NodeId node = 0;
    uint64_t location_version = 0;
  };
  enum class ReplyKind : uint8_t { kUnmoved, kMove, kSharedAlias, kPrivateAlias };
  // A reply with a directory that may have needed a move.
  struct Reply {
    ReplyKind kind = ReplyKind::kUnmoved;
    Location location;
    size_t call_hash = 0;
    NodeId node = 0;
    NodeId replaced_node = 0;  // Outlasts the alias, which the kernel forgets when it drops this reply.
    // The thread's own move. An alias keeps it if the kernel can have no other entry of that name.
    std::optional<Move> move;
    // A path walk sends GETATTR before each LOOKUP. So a second lookup of the name without one shows that this reply
    // went to a revalidation, and that the kernel has dropped it together with the entry of another node.
    bool is_latest_request = true;
  };

  // Returns the earlier reply to `thread` that bears on its lookup of `location`.
  std::optional<Reply> take_previous_reply(pid_t thread, const Location& location);
  ReplyKind choose_reply_kind(InodeId directory, const Location& location, const Lookup& lookup,
                              const std::optional<Reply>& previous) const;
  // True if no reply or rename has since given the node another name, or its name another node.
  bool is_latest_move(const Move& move) const;
  void confirm_move(const Move& move);
  // Withdraws the alias that has replaced `node`, if the kernel still has that.
  void restore_shared_node(NodeId node);
  // The kernel refuses to move an entry below itself, and does not repeat that call.
  bool is_ancestor(NodeId ancestor, NodeId node) const;
  void set_location(NodeId node, const Location& location);
  void clear_location(NodeId node);

  client::RestartLog* restart_log_;  // Optional.
  InodeId root_inode_;
  std::unordered_map<NodeId, Node> nodes_;
  std::unordered_map<InodeId, NodeId> aliases_;  // The shared one of each directory that has one.
  std::map<Location, NodeId> nodes_by_location_;
  std::unordered_map<InodeId, OpenNode> open_nodes_;
  uint64_t alias_count_ = 0;
  uint64_t version_count_ = 0;
  std::unordered_map<pid_t, Reply> replies_;  // The latest to each thread.
};

}  // namespace dcfs::fuse
