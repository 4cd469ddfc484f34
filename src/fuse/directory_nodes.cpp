#include "fuse/directory_nodes.h"

#include <algorithm>

namespace dcfs::fuse {
namespace {

// No shard id reaches this bit of an inode id.
constexpr NodeId kAliasFlag = NodeId{1} << 63;
// A thread that exits after its repeated lookup leaves its entry behind.
constexpr size_t kMaxRepeatingThreadCount = 65536;

}  // namespace

InodeId DirectoryNodes::get_inode(NodeId node) const {
  const auto entry = node & kAliasFlag ? nodes_.find(node) : nodes_.end();
  return entry == nodes_.end() ? node : entry->second.inode;
}

NodeId DirectoryNodes::get_shared_node(InodeId directory) const {
  const auto alias = aliases_.find(directory);
  return alias == aliases_.end() ? directory : alias->second;
}

bool DirectoryNodes::may_need_move(InodeId directory, NodeId parent) const {
  const auto entry = nodes_.find(get_shared_node(directory));
  return entry != nodes_.end() && (entry->second.location.parent != parent || !entry->second.moving_threads.empty());
}

NodeId DirectoryNodes::add_reference(InodeId directory, const Location& location, pid_t thread) {
  const bool is_repeating = repeating_threads_.erase(thread) > 0;
  NodeId id = get_shared_node(directory);
  // The kernel only drops the private alias and this reference, and then repeats the lookup.
  if (private_aliases_.erase(location) > 0 && nodes_.contains(id)) {
    ++nodes_.at(id).reference_count;
    if (is_repeating) repeating_threads_.insert(thread);
    return id;
  }
  if (may_need_move(directory, location.parent) &&
      (!record_move_attempt(nodes_.at(id), thread) || is_repeating || is_ancestor(id, location.parent))) {
    id = aliases_[directory] = kAliasFlag | ++alias_count_;
    forbid_move(thread);
  }
  nodes_[id].inode = directory;
  ++nodes_[id].reference_count;
  set_location(id, location);
  return id;
}

bool DirectoryNodes::record_move_attempt(Node& node, pid_t thread) {
  if (node.moving_threads.empty()) node.dropped_reply_count = 0;
  if (node.moving_threads.insert(thread).second) return true;
  if (node.dropped_reply_count == 0) return false;
  --node.dropped_reply_count;
  return true;
}

NodeId DirectoryNodes::add_private_alias(InodeId inode) {
  const NodeId id = kAliasFlag | ++alias_count_;
  nodes_[id] = {.inode = inode, .reference_count = 1};
  return id;
}

NodeId DirectoryNodes::add_private_alias(InodeId directory, const Location& location) {
  const NodeId id = add_private_alias(directory);
  nodes_.at(id).location = location;
  return private_aliases_[location] = id;
}

void DirectoryNodes::remove_references(NodeId node, uint64_t count) {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end()) return;
  entry->second.reference_count -= std::min(count, entry->second.reference_count);
  if (entry->second.reference_count > 0) {
    // The kernel keeps the reference of a failed move, but returns that of a revalidation which found another node.
    ++entry->second.dropped_reply_count;
    return;
  }
  clear_location(node);
  if (const auto alias = private_aliases_.find(entry->second.location);
      alias != private_aliases_.end() && alias->second == node) {
    private_aliases_.erase(alias);
  }
  if (const auto alias = aliases_.find(entry->second.inode); alias != aliases_.end() && alias->second == node) {
    aliases_.erase(alias);
  }
  nodes_.erase(entry);
}

void DirectoryNodes::forbid_move(pid_t thread) {
  if (repeating_threads_.size() == kMaxRepeatingThreadCount) repeating_threads_.clear();
  repeating_threads_.insert(thread);
}

void DirectoryNodes::record_use(NodeId node, pid_t thread) {
  const auto entry = nodes_.find(node);
  if (entry != nodes_.end() && entry->second.moving_threads.contains(thread)) entry->second.moving_threads.clear();
}

void DirectoryNodes::record_rename(const Location& source, const Location& target, bool is_exchange, pid_t thread) {
  repeating_threads_.erase(thread);
  const auto source_entry = nodes_by_location_.extract(source);
  const auto target_entry = nodes_by_location_.extract(target);
  const auto move_node = [this](NodeId node, const Location& location) {
    nodes_.at(node).moving_threads.clear();
    set_location(node, location);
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
  nodes_by_location_[location] = node;
}

void DirectoryNodes::clear_location(NodeId node) {
  const auto entry = nodes_by_location_.find(nodes_.at(node).location);
  if (entry != nodes_by_location_.end() && entry->second == node) nodes_by_location_.erase(entry);
}

}  // namespace dcfs::fuse
