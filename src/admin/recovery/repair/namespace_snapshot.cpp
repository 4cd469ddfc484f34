#include "admin/recovery/repair/namespace_snapshot.h"

#include <sys/stat.h>

#include <set>

namespace dcfs::recovery {

using metadata::Table;

Task<Status> NamespaceSnapshot::load_transactions() {
  std::set<std::tuple<std::string, ShardId, uint64_t>> committed;
  DCFS_CO_RETURN_IF_ERROR(co_await visit_table<proto::DecisionRecord>(
      Table::kDecisions, [&](ShardId, std::string_view, const proto::DecisionRecord& decision) {
        for (const proto::Participant& participant : decision.participants()) {
          committed.emplace(metadata::make_transaction_key(Table::kPrepared, decision.id()), participant.shard_id(),
                            participant.prepare_index());
        }
      }));
  co_return co_await visit_table<proto::PreparedRecord>(
      Table::kPrepared, [&](ShardId shard, std::string_view key, const proto::PreparedRecord& prepared) {
        if (committed.contains({std::string(key), shard, prepared.prepare_index()}))
          add_pending_change(prepared.change());
      });
}

void NamespaceSnapshot::add_pending_change(const proto::NamespaceChange& change) {
  if (change.has_new_inode()) pending_inodes_.push_back(change.new_inode().attributes());
  for (const proto::NamespaceStep& step : change.steps()) {
    if (step.has_change_links()) pending_link_changes_.emplace(step.inode_id(), step.change_links());
    if (!step.has_set_entry()) continue;
    std::optional<proto::EntryRecord>& entry = pending_entries_[{step.inode_id(), step.set_entry().name()}];
    entry = step.set_entry().has_entry() ? std::optional(step.set_entry().entry()) : std::nullopt;
    if (entry && entry->inode_id() == 0) entry->set_inode_id(change.new_inode().attributes().inode_id());
  }
}

Task<Status> NamespaceSnapshot::visit_entries(EntryVisitor visitor) const {
  for (const auto& [link, entry] : pending_entries_) {
    if (entry) visitor(link, *entry);
  }
  co_return co_await visit_table<proto::EntryRecord>(
      Table::kEntries, [&](ShardId, std::string_view key, const proto::EntryRecord& entry) {
        const Link link{metadata::get_key_id(key, 0), std::string(metadata::get_key_name(key))};
        if (!pending_entries_.contains(link)) visitor(link, entry);
      });
}

Task<Status> NamespaceSnapshot::visit_inodes(InodeVisitor visitor) const {
  for (const proto::Attributes& attributes : pending_inodes_) visitor(attributes, {});
  co_return co_await visit_table<proto::InodeRecord>(
      Table::kInodes, [&](ShardId, std::string_view, const proto::InodeRecord& inode) {
        proto::Attributes attributes = inode.attributes();
        const proto::LinkRecord* link = &inode.link();
        const auto [begin, end] = pending_link_changes_.equal_range(attributes.inode_id());
        for (const auto& [id, change] : std::ranges::subrange(begin, end)) {
          if (change.new_parent_id() != 0) attributes.set_parent_id(change.new_parent_id());
          if (change.has_new_link()) link = &change.new_link();
          const bool removes_directory = S_ISDIR(attributes.mode()) && change.link_delta() < 0;
          attributes.set_link_count(removes_directory ? 0 : attributes.link_count() + change.link_delta());
        }
        if (attributes.link_count() > 0) visitor(attributes, *link);
      });
}

}  // namespace dcfs::recovery
