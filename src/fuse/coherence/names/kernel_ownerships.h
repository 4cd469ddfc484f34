#pragma once

#include <map>
#include <unordered_map>

#include "client/file_system.h"
#include "fuse/coherence/kernel_notifier.h"
#include "fuse/coherence/names/directory_nodes.h"
#include "proto/metadata.pb.h"

namespace dcfs::fuse {

// Tracks the mode and the owners that the kernel has cached for each node, by which it checks permissions.
//
// It asks for them before most checks, but discards the reply if a write or another reply has come in between. So once
// two replies for a node have differed, either can be in use.
class KernelOwnerships {
 public:
  KernelOwnerships(KernelNotifier& notifier, client::RestartLog& restart_log)
      : notifier_(notifier), restart_log_(restart_log) {}

  // Returns attributes in which only the inode id, the mode and the owners count, unless the kernel may have checked a
  // request against other ones. If `may_overlap_update`, that includes a check that came before an update() during the
  // call.
  std::optional<proto::Attributes> find_unambiguous_attributes(NodeId node, bool may_overlap_update) const;

  bool contains(NodeId node) const { return nodes_.contains(node); }
  size_t get_node_count() const { return nodes_.size(); }
  // Returns about `count` nodes, and advances `cursor`, so that repeated calls cycle through all nodes.
  std::vector<NodeId> list_next_nodes(size_t& cursor, size_t count) const;
  // Returns the attributes of the latest reply, with no link and no block.
  std::optional<proto::Attributes> find_as_removed(NodeId node) const;

  // Makes the kernel take the ownership in `attributes`, if it may have another one of a regular file.
  Task<> update(NodeId node, const proto::Attributes& attributes);
  // Each write would make the kernel discard the reply that update() needs, so it waits here first.
  Task<> wait_for_update(NodeId node);
  bool is_updating(NodeId node) const { return updated_nodes_.contains(node); }

  // Call one of them just before each reply with `attributes`. The kernel never discards that to SETATTR.
  void record_reply(NodeId node, const proto::Attributes& attributes);
  void record_unconditional_reply(NodeId node, const proto::Attributes& attributes);
  // For a reply with an entry, which is one reference of the kernel.
  void add_reference(NodeId node, const proto::Attributes& attributes);
  void remove_references(NodeId node, uint64_t count);

 private:
  friend class StateSerializer;

  enum class State : uint8_t { kUnambiguous, kChanged, kUpdated, kUpdateFailed };
  struct Node {
    bool has_ownership(uint32_t other_mode, uint32_t other_user_id, uint32_t other_group_id) const {
      return mode == other_mode && user_id == other_user_id && group_id == other_group_id;
    }
    proto::Attributes make_attributes() const;
    bool operator==(const Node&) const = default;

    InodeId inode = 0;
    uint64_t reference_count = 0;
    uint32_t mode = 0;  // These eight are of the latest reply.
    uint32_t user_id = 0;
    uint32_t group_id = 0;
    uint64_t size = 0;
    uint64_t device_number = 0;
    int64_t access_time_ns = 0;
    int64_t modification_time_ns = 0;
    int64_t change_time_ns = 0;
    State state = State::kUnambiguous;
  };

  void update_restart_record(NodeId id, const Node& node);

  KernelNotifier& notifier_;
  client::RestartLog& restart_log_;
  std::unordered_map<NodeId, Node> nodes_;
  std::set<NodeId> updated_nodes_;
  Condition update_finished_;
};

}  // namespace dcfs::fuse
