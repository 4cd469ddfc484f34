#pragma once

#include <map>
#include <span>

#include "admin/recovery/import/remote_export.h"
#include "cluster/files/volumes.h"
#include "metadata/state/schema.h"

namespace dcfs::recovery {

// The name of an inode.
struct Link {
  InodeId directory = 0;
  std::string name;

  auto operator<=>(const Link&) const = default;
};

// Returns the prefix of the keys of the trash entries, which the root's shard has.
inline std::string make_trash_prefix() { return metadata::make_key(metadata::Table::kEntries, kTrashInode); }

// The entries and inodes in consistent exports of all shards, with every decided transaction finished.
class NamespaceSnapshot {
 public:
  using EntryVisitor = std::function<void(const Link&, const proto::EntryRecord&)>;
  // The second argument is the inode's name from its creation or latest rename.
  using InodeVisitor = std::function<void(const proto::Attributes&, const proto::LinkRecord&)>;

  explicit NamespaceSnapshot(std::span<const RemoteExport> shards) : shards_(shards) {}

  // Call it first.
  Task<Status> load_transactions();
  Task<Status> visit_entries(EntryVisitor visitor) const;
  // Visits the inodes that have links.
  Task<Status> visit_inodes(InodeVisitor visitor) const;

  // Calls `visitor(shard, key, record)` for each record of `table` in each shard.
  template <typename Record>
  Task<Status> visit_table(metadata::Table table,
                           std::function<void(ShardId, std::string_view, const Record&)> visitor) const {
    const std::string prefix = metadata::make_key(table);
    for (const RemoteExport& source : shards_) {
      const ShardId shard = get_shard_of_raft_group(source.raft_group);
      const auto visit_page = [&](proto::StatePage page) -> Task<Status> {
        Record record;
        for (const auto& pair : page.pairs()) {
          if (!record.ParseFromString(pair.value())) {
            co_return make_error(ErrorCode::kCorruption, "shard {} has an invalid {}", shard, record.GetTypeName());
          }
          visitor(shard, pair.key(), record);
        }
        co_return Status();
      };
      DCFS_CO_RETURN_IF_ERROR(co_await source.visit_pages(visit_page, prefix, metadata::make_prefix_end(prefix)));
    }
    co_return Status();
  }

 private:
  void add_pending_change(const proto::NamespaceChange& change);

  std::span<const RemoteExport> shards_;
  // What the participants of decided transactions have yet to apply.
  std::map<Link, std::optional<proto::EntryRecord>> pending_entries_;
  std::multimap<InodeId, proto::NamespaceStep::ChangeLinks> pending_link_changes_;
  std::vector<proto::Attributes> pending_inodes_;
};

}  // namespace dcfs::recovery
