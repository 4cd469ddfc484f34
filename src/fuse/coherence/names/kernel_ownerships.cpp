#include "fuse/coherence/names/kernel_ownerships.h"

#include "client/upgrade/restart_log.h"
#include "common/scope_exit.h"

namespace dcfs::fuse {
namespace {

// The writes in progress spoil one attempt. A truncation spoils all, and may wait for the request that waits for them.
constexpr int kMaxUpdateAttemptCount = 8;

}  // namespace

proto::Attributes KernelOwnerships::Node::make_attributes() const {
  proto::Attributes attributes;
  attributes.set_inode_id(inode);
  attributes.set_mode(mode);
  attributes.set_user_id(user_id);
  attributes.set_group_id(group_id);
  attributes.set_size(size);
  attributes.set_device_number(device_number);
  attributes.set_access_time_ns(access_time_ns);
  attributes.set_modification_time_ns(modification_time_ns);
  attributes.set_change_time_ns(change_time_ns);
  return attributes;
}

std::optional<proto::Attributes> KernelOwnerships::find_unambiguous_attributes(NodeId node,
                                                                               bool may_overlap_update) const {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end()) return std::nullopt;
  const State state = entry->second.state;
  if (state != State::kUnambiguous && (state != State::kUpdated || may_overlap_update)) return std::nullopt;
  return entry->second.make_attributes();
}

std::optional<proto::Attributes> KernelOwnerships::find_as_removed(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? std::nullopt : std::optional(entry->second.make_attributes());
}

std::vector<NodeId> KernelOwnerships::list_next_nodes(size_t& cursor, size_t count) const {
  std::vector<NodeId> ids;
  while (ids.size() < std::min(count, nodes_.size())) {
    const size_t bucket = cursor++ % nodes_.bucket_count();
    for (auto entry = nodes_.begin(bucket); entry != nodes_.end(bucket); ++entry) ids.push_back(entry->first);
  }
  return ids;
}

Task<> KernelOwnerships::update(NodeId node, const proto::Attributes& attributes) {
  if (!S_ISREG(attributes.mode())) co_return;
  co_await wait_for_update(node);
  if (!nodes_.contains(node)) co_return;
  record_reply(node, attributes);
  if (nodes_.at(node).state != State::kChanged) co_return;

  updated_nodes_.insert(node);
  const client::ScopeExit end_update([this, node] {
    updated_nodes_.erase(node);
    update_finished_.notify_all();
  });
  std::shared_ptr<void> delay;
  for (int attempt = 0; attempt < kMaxUpdateAttemptCount && nodes_.contains(node); ++attempt) {
    if (attempt == 1) delay = notifier_.get_read_reply_delays().begin_delay(node);
    const bool is_current = co_await notifier_.try_refresh_attributes(node, [&](const struct statx& cached) {
      return nodes_.contains(node) && nodes_.at(node).has_ownership(cached.stx_mode, cached.stx_uid, cached.stx_gid);
    });
    if (!is_current) continue;
    nodes_.at(node).state = State::kUpdated;
    co_return;
  }
  if (nodes_.contains(node)) nodes_.at(node).state = State::kUpdateFailed;
}

Task<> KernelOwnerships::wait_for_update(NodeId node) {
  while (is_updating(node)) co_await update_finished_.wait();
}

void KernelOwnerships::record_reply(NodeId node, const proto::Attributes& attributes) {
  const auto [entry, is_new] = nodes_.try_emplace(node);
  Node& cached = entry->second;
  const Node previous = cached;
  if (!is_new && !cached.has_ownership(attributes.mode(), attributes.user_id(), attributes.group_id())) {
    cached.state = State::kChanged;
  }
  cached.inode = attributes.inode_id();
  cached.mode = attributes.mode();
  cached.user_id = attributes.user_id();
  cached.group_id = attributes.group_id();
  cached.size = attributes.size();
  cached.device_number = attributes.device_number();
  cached.access_time_ns = attributes.access_time_ns();
  cached.modification_time_ns = attributes.modification_time_ns();
  cached.change_time_ns = attributes.change_time_ns();
  if (!is_new && cached != previous) update_restart_record(node, cached);
}

void KernelOwnerships::record_unconditional_reply(NodeId node, const proto::Attributes& attributes) {
  record_reply(node, attributes);
  nodes_.at(node).state = State::kUnambiguous;
}

void KernelOwnerships::add_reference(NodeId node, const proto::Attributes& attributes) {
  record_reply(node, attributes);
  Node& cached = nodes_.at(node);
  ++cached.reference_count;
  update_restart_record(node, cached);
}

void KernelOwnerships::update_restart_record(NodeId id, const Node& node) {
  const client::RestartKey key{client::RestartRecord::kNode, {id}};
  if (node.reference_count == 0) return restart_log_.erase(key);
  restart_log_.put(key, node.inode, node.reference_count, node.mode, node.user_id, node.group_id, node.state, node.size,
                   node.device_number, node.access_time_ns, node.modification_time_ns, node.change_time_ns);
}

void KernelOwnerships::remove_references(NodeId node, uint64_t count) {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end()) return;
  entry->second.reference_count -= std::min(count, entry->second.reference_count);
  update_restart_record(node, entry->second);
  if (entry->second.reference_count == 0) nodes_.erase(entry);
}

}  // namespace dcfs::fuse
