#include "metadata/state/namespace_change.h"

#include <sys/stat.h>

#include <map>

#include "cluster/files/ownership.h"
#include "cluster/files/volumes.h"
#include "metadata/state/commit.h"
#include "metadata/state/write_leases.h"

namespace dcfs::metadata {
namespace {

using proto::NamespaceStep;

constexpr uint32_t kRootMode = S_IFDIR | 0755;

Status check_set_entry(const KeyValueReader& state, InodeId directory_id, const NamespaceStep::SetEntry& step) {
  DCFS_ASSIGN_OR_RETURN(const proto::InodeRecord directory, read_inode(state, directory_id));
  DCFS_RETURN_IF_ERROR(check_live_directory(directory.attributes()));
  if (read_entry(state, directory_id, step.name()).inode_id() != step.expected_inode_id()) {
    return make_error(ErrorCode::kStaleVersion, "an entry of directory {} has changed", directory_id);
  }
  return {};
}

Status check_change_links(const KeyValueReader& state, InodeId inode_id, const NamespaceStep::ChangeLinks& step) {
  const auto inode = read_inode(state, inode_id);
  const bool adds_link = step.link_delta() > 0;
  if (!inode.is_ok() || inode->attributes().link_count() == 0) {
    return make_error(adds_link ? ErrorCode::kNotFound : ErrorCode::kStaleVersion, "inode {} was removed", inode_id);
  }
  if (step.has_expected_link_count() && step.expected_link_count() != inode->attributes().link_count()) {
    return make_error(ErrorCode::kStaleVersion, "the link count of inode {} has changed", inode_id);
  }
  if (adds_link && S_ISDIR(inode->attributes().mode())) {
    return make_error(ErrorCode::kNotPermitted, "inode {} is a directory and cannot be linked", inode_id);
  }
  if (adds_link && inode->attributes().link_count() >= kMaxLinkCount) {
    return make_error(ErrorCode::kTooManyLinks, "inode {} already has {} links", inode_id, kMaxLinkCount);
  }
  if (step.link_delta() < 0 && inode->entry_count() > 0) {
    return make_error(ErrorCode::kDirectoryNotEmpty, "directory {} has {} entries", inode_id, inode->entry_count());
  }
  return {};
}

Status check_step(const KeyValueReader& state, const NamespaceStep& step) {
  if (step.has_expected_ownership()) {
    // The action's own check reports an inode that was purged.
    const auto inode = read_inode(state, step.inode_id());
    if (inode.is_ok()) DCFS_RETURN_IF_ERROR(check_ownership(step.expected_ownership(), inode->attributes()));
  }
  if (step.has_set_entry()) return check_set_entry(state, step.inode_id(), step.set_entry());
  if (step.has_change_links()) return check_change_links(state, step.inode_id(), step.change_links());
  const auto inode = read_inode(state, step.inode_id());
  if (inode.is_ok() && inode->attributes().parent_id() == step.expected_parent_id()) return {};
  return make_error(ErrorCode::kStaleVersion, "directory {} was moved", step.inode_id());
}

void initialize_attributes(const Update& update, InodeId inode_id, proto::Attributes& attributes) {
  attributes.set_inode_id(inode_id);
  attributes.set_version(1);
  attributes.set_link_count(S_ISDIR(attributes.mode()) ? 2 : 1);
  attributes.set_access_time_ns(update.get_time_ns());
  attributes.set_modification_time_ns(update.get_time_ns());
  attributes.set_change_time_ns(update.get_time_ns());
}

void assign_inode_id(Update& update, proto::InodeRecord& inode) {
  proto::ShardRecord& shard = update.get_shard_record();
  shard.set_last_inode_counter(shard.last_inode_counter() + 1);
  initialize_attributes(update, make_sharded_id(update.get_shard_id(), shard.last_inode_counter()),
                        *inode.mutable_attributes());
}

void add_inode(Update& update, proto::InodeRecord inode) {
  update.put_inode(inode);
  update.get_shard_record().set_inode_count(update.get_shard_record().inode_count() + 1);
}

// Returns `change` with an id for its new inode, if it is valid.
Result<proto::NamespaceChange> admit_change(Update& update, proto::NamespaceChange change) {
  for (const NamespaceStep& step : change.steps()) {
    DCFS_RETURN_IF_ERROR(check_step(update.get_state(), step));
  }
  if (change.has_new_inode()) {
    assign_inode_id(update, *change.mutable_new_inode());
    if (change.has_new_volume()) {
      const VolumeId volume_id = change.new_inode().attributes().inode_id();
      change.mutable_new_volume()->set_id(volume_id);
      change.mutable_new_inode()->mutable_attributes()->set_volume_id(volume_id);
    }
    *update.get_outcome().mutable_inode() = change.new_inode().attributes();
  }
  return change;
}

void set_entry(Update& update, proto::InodeRecord& directory, const NamespaceStep::SetEntry& step,
               InodeId new_inode_id) {
  proto::Attributes& attributes = *directory.mutable_attributes();
  const std::string key = make_name_key(Table::kEntries, attributes.inode_id(), step.name());
  if (step.expected_inode_id() != 0) {
    const proto::EntryRecord old_entry = read_entry(update.get_state(), attributes.inode_id(), step.name());
    attributes.set_link_count(attributes.link_count() - S_ISDIR(old_entry.file_type()));
    directory.set_entry_count(directory.entry_count() - 1);
  }
  if (step.has_entry()) {
    proto::EntryRecord entry = step.entry();
    if (entry.inode_id() == 0) entry.set_inode_id(new_inode_id);
    update.put(key, entry);
    attributes.set_link_count(attributes.link_count() + S_ISDIR(entry.file_type()));
    directory.set_entry_count(directory.entry_count() + 1);
  } else {
    update.erase(key);
  }
  attributes.set_modification_time_ns(update.get_time_ns());
}

void change_links(Update& update, proto::Attributes& attributes, const NamespaceStep::ChangeLinks& step) {
  if (step.new_parent_id() != 0) attributes.set_parent_id(step.new_parent_id());
  const bool removes_directory = S_ISDIR(attributes.mode()) && step.link_delta() < 0;
  attributes.set_link_count(removes_directory ? 0 : attributes.link_count() + step.link_delta());
  if (attributes.link_count() > 0) return;
  if (is_volume_root(attributes)) update.erase(make_key(Table::kVolumes, attributes.volume_id()));
  proto::OrphanRecord orphan;
  orphan.set_log_index(update.get_log_index());
  update.put(make_key(Table::kOrphans, attributes.inode_id()), orphan);
  update.get_shard_record().set_orphan_count(update.get_shard_record().orphan_count() + 1);
}

void execute_change(Update& update, const proto::NamespaceChange& change) {
  if (change.has_new_inode()) add_inode(update, change.new_inode());
  if (change.has_new_volume()) update.put(make_key(Table::kVolumes, change.new_volume().id()), change.new_volume());
  std::map<InodeId, proto::InodeRecord> changed_inodes;
  for (const NamespaceStep& step : change.steps()) {
    if (step.has_expected_parent_id()) continue;
    if (!changed_inodes.contains(step.inode_id())) {
      auto inode = read_inode(update.get_state(), step.inode_id());
      if (!inode.is_ok()) return;  // The store has failed, and this update will not commit.
      changed_inodes.emplace(step.inode_id(), *std::move(inode));
    }
    proto::InodeRecord& inode = changed_inodes.at(step.inode_id());
    if (step.has_set_entry()) {
      set_entry(update, inode, step.set_entry(), change.new_inode().attributes().inode_id());
    } else {
      change_links(update, *inode.mutable_attributes(), step.change_links());
      if (step.change_links().has_new_link()) *inode.mutable_link() = step.change_links().new_link();
    }
  }
  for (auto& [inode_id, inode] : changed_inodes) update.publish_inode(inode);
}

}  // namespace

Status check_live_directory(const proto::Attributes& attributes) {
  if (!S_ISDIR(attributes.mode())) {
    return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory", attributes.inode_id());
  }
  if (attributes.link_count() > 0) return {};
  return make_error(ErrorCode::kNotFound, "directory {} was removed", attributes.inode_id());
}

void create_root(Update& update) {
  proto::InodeRecord root;
  root.mutable_attributes()->set_mode(kRootMode);
  root.mutable_attributes()->set_parent_id(kRootInode);
  assign_inode_id(update, root);
  add_inode(update, std::move(root));
}

void create_trash_directory(Update& update) {
  if (read_inode(update.get_state(), kTrashInode).is_ok()) return;
  proto::InodeRecord directory;
  directory.mutable_attributes()->set_mode(S_IFDIR);
  directory.mutable_attributes()->set_parent_id(kRootInode);
  initialize_attributes(update, kTrashInode, *directory.mutable_attributes());
  update.put_inode(directory);
}

Status change_namespace(Update& update, const proto::ShardCommand::ChangeNamespace& command) {
  DCFS_ASSIGN_OR_RETURN(StripeRecords stripes, collect_stripes(update, command.extents()));
  update.get_outcome() = command.outcome();
  DCFS_ASSIGN_OR_RETURN(const proto::NamespaceChange change, admit_change(update, command.change()));
  execute_change(update, change);
  if (!stripes.empty()) {
    proto::InodeRecord inode = change.new_inode();
    write_extents(update, inode, std::move(stripes), command.extents());
    update.put_inode(inode);
    *update.get_outcome().mutable_inode() = inode.attributes();
  }
  if (command.has_decision()) {
    update.put(make_transaction_key(Table::kDecisions, command.decision().id()), command.decision());
  }
  if (!command.has_write_lease()) return {};
  proto::WriteLease lease;
  *lease.mutable_range() = kWholeFile.to_proto();
  *lease.mutable_order() = command.write_lease();
  return grant_write_lease(update, change.new_inode().attributes().inode_id(), lease);
}

Status prepare_transaction(Update& update, const proto::PrepareTransaction::Request& request) {
  proto::PreparedRecord record;
  DCFS_ASSIGN_OR_RETURN(*record.mutable_change(), admit_change(update, request.change()));
  *record.mutable_id() = request.id();
  record.set_prepare_index(update.get_log_index());
  update.put(make_transaction_key(Table::kPrepared, request.id()), record);
  return {};
}

void finish_transaction(Update& update, const proto::FinishTransaction::Request& request) {
  const std::string key = make_transaction_key(Table::kPrepared, request.id());
  const auto record = read_record<proto::PreparedRecord>(update.get_state(), key);
  if (!record || record->prepare_index() != request.prepare_index()) return;
  if (request.is_committed()) execute_change(update, record->change());
  update.erase(key);
}

}  // namespace dcfs::metadata
