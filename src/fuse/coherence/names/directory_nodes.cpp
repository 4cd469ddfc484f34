#include "fuse/coherence/names/directory_nodes.h"

#include <algorithm>
#include <utility>

#include "client/upgrade/restart_log.h"

namespace dcfs::fuse {
namespace {

// No shard id reaches this bit of an inode id.
constexpr NodeId kAliasFlag = NodeId{1} << 63;
// A thread that exits after its lookup leaves its entry behind.
constexpr size_t kMaxReplyCount = 65536;

}  // namespace

InodeId DirectoryNodes::get_inode(NodeId node) const {
  if (node == kRootNode) return root_inode_;
  const auto entry = node & kAliasFlag ? nodes_.find(node) : nodes_.end();
  return entry == nodes_.end() ? node : entry->second.inode;
}

NodeId DirectoryNodes::find_node(const Location& location) const {
  const auto entry = nodes_by_location_.find(location);
  return entry == nodes_by_location_.end() ? 0 : entry->second;
}

std::optional<DirectoryNodes::Location> DirectoryNodes::find_location(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? std::nullopt : std::optional(entry->second.location);
}

NodeId DirectoryNodes::get_shared_node(InodeId directory) const {
  if (directory == root_inode_) return kRootNode;
  const auto alias = aliases_.find(directory);
  return alias == aliases_.end() ? directory : alias->second;
}

bool DirectoryNodes::may_need_move(InodeId directory, NodeId parent) const {
  const auto entry = nodes_.find(get_shared_node(directory));
  return entry != nodes_.end() && (entry->second.location.parent != parent || !entry->second.is_location_confirmed);
}

NodeId DirectoryNodes::add_reference(InodeId directory, const Location& location, const Lookup& lookup) {
  using enum ReplyKind;
  // Another client has moved the mounted directory below one of its former subdirectories.
  if (directory == root_inode_) return add_private_alias(directory);
  const std::optional<Reply> previous = take_previous_reply(lookup.thread, location);
  restore_shared_node(lookup.required_node);
  Reply reply{.kind = choose_reply_kind(directory, location, lookup, previous),
              .location = location,
              .call_hash = lookup.call_hash,
              .node = get_shared_node(directory)};
  if (reply.kind == kSharedAlias || reply.kind == kPrivateAlias) {
    if (previous && previous->kind == kMove && is_latest_move(*previous->move)) reply.move = previous->move;
    reply.node = kAliasFlag | ++alias_count_;
    if (reply.kind == kSharedAlias) {
      reply.replaced_node = nodes_[reply.node].replaced_node = get_shared_node(directory);
      aliases_[directory] = reply.node;
    }
  }
  Node& node = nodes_[reply.node];
  node.inode = directory;
  ++node.reference_count;
  set_location(reply.node, location);
  if (reply.kind == kMove) {
    node.is_location_confirmed = false;
    reply.move = {reply.node, node.location_version};
  }
  if (reply.kind != kUnmoved) {
    if (replies_.size() == kMaxReplyCount) replies_.clear();
    replies_[lookup.thread] = reply;
  }
  return reply.node;
}

std::optional<DirectoryNodes::Reply> DirectoryNodes::take_previous_reply(pid_t thread, const Location& location) {
  const auto entry = replies_.find(thread);
  if (entry == replies_.end()) return std::nullopt;
  const bool is_same_name = entry->second.location == location;
  // A repetition looks up the earlier names of its path first.
  if (entry->second.kind == ReplyKind::kMove && !is_same_name) return std::nullopt;
  Reply reply = std::move(replies_.extract(entry).mapped());
  const bool was_dropped = is_same_name && reply.is_latest_request;
  if (reply.kind == ReplyKind::kMove) return was_dropped ? std::nullopt : std::optional(reply);
  if (!was_dropped) return is_same_name ? std::nullopt : std::optional(reply);
  if (!reply.move) return reply;
  // A failed move leaves no entry, so the alias was unnecessary. A lookup of the same node restores its entry.
  confirm_move(*reply.move);
  restore_shared_node(reply.replaced_node);
  return std::nullopt;
}

DirectoryNodes::ReplyKind DirectoryNodes::choose_reply_kind(InodeId directory, const Location& location,
                                                            const Lookup& lookup,
                                                            const std::optional<Reply>& previous) const {
  using enum ReplyKind;
  if (!may_need_move(directory, location.parent)) return kUnmoved;
  if (lookup.required_node != 0) return kMove;
  if (lookup.is_transient) return kPrivateAlias;
  const NodeId node = get_shared_node(directory);
  if (is_ancestor(node, location.parent)) return kSharedAlias;
  if (!previous || previous->call_hash != lookup.call_hash) return kMove;
  // No repetition is left for the next directory of the call: a child of the alias, or the target of a rename.
  if (previous->kind == kSharedAlias) return kSharedAlias;
  if (previous->kind == kPrivateAlias) {
    return previous->location == location || previous->node == location.parent ? kPrivateAlias : kMove;
  }
  if (previous->node == node && nodes_.at(node).location == location) return kSharedAlias;
  // The name has changed again. This may also be a later call with equal arguments, so the directory keeps its node.
  return lookup.call_hash != 0 ? kPrivateAlias : kMove;
}

void DirectoryNodes::restore_shared_node(NodeId node) {
  if (const auto entry = nodes_.find(node); entry != nodes_.end()) aliases_[entry->second.inode] = node;
}

bool DirectoryNodes::is_latest_move(const Move& move) const {
  const auto entry = nodes_.find(move.node);
  if (entry == nodes_.end() || entry->second.location_version != move.location_version) return false;
  const auto latest = nodes_by_location_.find(entry->second.location);
  return latest != nodes_by_location_.end() && latest->second == move.node;
}

void DirectoryNodes::confirm_move(const Move& move) {
  const auto entry = nodes_.find(move.node);
  if (entry != nodes_.end() && entry->second.location_version == move.location_version) {
    entry->second.is_location_confirmed = true;
  }
}

NodeId DirectoryNodes::add_private_alias(InodeId inode) {
  const NodeId id = kAliasFlag | ++alias_count_;
  nodes_[id] = {.inode = inode, .reference_count = 1};
  return id;
}

void DirectoryNodes::remove_references(NodeId node, uint64_t count) {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end()) return;
  entry->second.reference_count -= std::min(count, entry->second.reference_count);
  if (entry->second.reference_count > 0) return;
  clear_location(node);
  if (restart_log_ != nullptr) restart_log_->erase({client::RestartRecord::kDirectoryLocation, {node}});
  if (const auto alias = aliases_.find(entry->second.inode); alias != aliases_.end() && alias->second == node) {
    aliases_.erase(alias);
  }
  nodes_.erase(entry);
}

bool DirectoryNodes::try_add_handle(NodeId node, pid_t thread) {
  OpenNode& open_node = open_nodes_.try_emplace(get_inode(node), node).first->second;
  if (open_node.node != node) {
    restore_shared_node(open_node.node);
    replies_.erase(thread);
    return false;
  }
  ++open_node.handle_count;
  return true;
}

void DirectoryNodes::remove_handle(NodeId node) {
  const auto entry = open_nodes_.find(get_inode(node));
  if (entry != open_nodes_.end() && --entry->second.handle_count == 0) open_nodes_.erase(entry);
}

void DirectoryNodes::record_use(NodeId node, pid_t thread) {
  const auto entry = replies_.find(thread);
  if (entry == replies_.end()) return;
  Reply& reply = entry->second;
  reply.is_latest_request = false;
  if (reply.kind != ReplyKind::kMove || reply.node != node) return;
  confirm_move(*reply.move);
  replies_.erase(entry);
}

void DirectoryNodes::record_rename(const Location& source, const Location& target, bool is_exchange, pid_t thread) {
  replies_.erase(thread);
  const auto source_entry = nodes_by_location_.extract(source);
  const auto target_entry = nodes_by_location_.extract(target);
  const auto move_node = [this](NodeId id, const Location& location) {
    // An alias that only this rename has used need not outlast it.
    const Node& node = nodes_.at(id);
    if (node.reference_count == 1 && get_shared_node(node.inode) == id) restore_shared_node(node.replaced_node);
    set_location(id, location);
  };
  if (source_entry) move_node(source_entry.mapped(), target);
  if (target_entry && is_exchange) move_node(target_entry.mapped(), source);
}

// Locations that the kernel has not taken can form a cycle.
bool DirectoryNodes::is_ancestor(NodeId ancestor, NodeId node) const {
  for (size_t depth = 0; node != ancestor; ++depth) {
    const auto entry = nodes_.find(node);
    if (entry == nodes_.end() || depth == nodes_.size()) return false;
    node = entry->second.location.parent;
  }
  return true;
}

void DirectoryNodes::set_location(NodeId node, const Location& location) {
  if (Location& current = nodes_.at(node).location; current != location) {
    clear_location(node);
    current = location;
  }
  if (std::exchange(nodes_by_location_[location], node) == node) return;
  nodes_.at(node).location_version = ++version_count_;
  if (restart_log_ == nullptr) return;
  restart_log_->put({client::RestartRecord::kDirectoryLocation, {node}}, location.parent, location.name, version_count_,
                    get_shared_node(get_inode(node)) == node);
}

void DirectoryNodes::clear_location(NodeId node) {
  const auto entry = nodes_by_location_.find(nodes_.at(node).location);
  if (entry != nodes_by_location_.end() && entry->second == node) nodes_by_location_.erase(entry);
}

}  // namespace dcfs::fuse
