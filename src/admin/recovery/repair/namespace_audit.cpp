#include "admin/recovery/repair/namespace_audit.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "cluster/files/trash.h"
#include "common/inode_number.h"

namespace dcfs::recovery {
namespace {

proto::EntryRecord make_entry(InodeId inode, uint32_t mode) {
  proto::EntryRecord entry;
  entry.set_inode_id(inode);
  entry.set_file_type(mode & S_IFMT);
  return entry;
}

proto::NamespaceStep make_link_count_step(const proto::Attributes& attributes, size_t link_count) {
  proto::NamespaceStep step;
  step.set_inode_id(attributes.inode_id());
  step.mutable_change_links()->set_link_delta(static_cast<int>(link_count) - static_cast<int>(attributes.link_count()));
  step.mutable_change_links()->set_expected_link_count(attributes.link_count());
  return step;
}

class NamespaceAuditor {
 public:
  NamespaceAuditor(std::span<const RemoteExport> shards, std::set<ShardId> recovered_shards)
      : snapshot_(shards), shard_count_(shards.size()), recovered_shards_(std::move(recovered_shards)) {}

  Task<Result<std::vector<Repair>>> find_repairs() {
    DCFS_CO_RETURN_IF_ERROR(co_await snapshot_.load_transactions());
    DCFS_CO_RETURN_IF_ERROR(co_await snapshot_.visit_entries(std::bind_front(&NamespaceAuditor::add_entry, this)));
    if (recovered_shards_.empty() && last_referenced_shard_ >= shard_count_) {
      co_return make_error(ErrorCode::kUnavailable,
                           "names refer to metadata shard {0}, which the manager does not know. Start its servers, or "
                           "if it is lost, set metadata.shards to {1}",
                           last_referenced_shard_, last_referenced_shard_ + 1);
    }
    std::ranges::sort(file_targets_);
    is_target_found_.resize(file_targets_.size());
    DCFS_CO_RETURN_IF_ERROR(co_await snapshot_.visit_inodes(std::bind_front(&NamespaceAuditor::check_inode, this)));
    for (auto& [id, directory] : directories_) choose_link(directory);
    break_cycles();
    detach_from_trash();
    if (recovered_shards_.contains(kRootShard)) mark_partial_entries();
    for (const auto& [id, directory] : directories_) check_directory(id, directory);
    if (std::ranges::count(is_target_found_, false) > 0) {
      DCFS_CO_RETURN_IF_ERROR(co_await snapshot_.visit_entries(std::bind_front(&NamespaceAuditor::check_entry, this)));
    }
    co_return std::move(repairs_);
  }

 private:
  struct Directory {
    InodeId parent = 0;  // As its inode has it, or 0 if it has no inode.
    VolumeId volume_id = 0;
    std::vector<Link> links;
    std::string own_name;  // In `parent`, as its inode has it. Only if no link is in `parent`.
    const Link* kept_link = nullptr;
    InodeId walk_start = 0;  // Of the first search for a cycle that reached it.
    bool has_left_trash = false;
    int64_t entry_change_time_ns = 0;
  };

  void add_entry(const Link& link, const proto::EntryRecord& entry) {
    last_referenced_shard_ = std::max(last_referenced_shard_, get_owner_shard(entry.inode_id()));
    if (link.directory == kTrashInode && S_ISDIR(entry.file_type())) trash_entries_[link.name] = entry;
    if (S_ISDIR(entry.file_type())) {
      directories_[entry.inode_id()].links.push_back(link);
    } else {
      file_targets_.push_back(entry.inode_id());
    }
  }

  void check_inode(const proto::Attributes& attributes, const proto::LinkRecord& own_link) {
    const InodeId id = attributes.inode_id();
    if (S_ISDIR(attributes.mode())) {
      Directory& directory = directories_[id];
      directory.parent = attributes.parent_id();
      directory.volume_id = attributes.volume_id();
      // A change of the entries sets both times, so a later modification time is one that a user has chosen.
      if (attributes.modification_time_ns() <= attributes.change_time_ns())
        directory.entry_change_time_ns = attributes.modification_time_ns();
      if (own_link.directory_id() == directory.parent &&
          std::ranges::count(directory.links, directory.parent, &Link::directory) == 0) {
        directory.own_name = own_link.name();
      }
      return;
    }
    const auto targets = std::ranges::equal_range(file_targets_, id);
    std::fill_n(is_target_found_.begin() + (targets.begin() - file_targets_.begin()), targets.size(), true);
    if (targets.empty()) {
      repairs_.push_back({{make_link_count_step(attributes, 1)},
                          make_entry(id, attributes.mode()),
                          "a file had no name",
                          attributes.volume_id()});
    } else if (targets.size() != attributes.link_count()) {
      repairs_.push_back({{make_link_count_step(attributes, targets.size())},
                          {},
                          fmt::format("set the link count of inode {} to {}", to_inode_number(id), targets.size())});
    }
  }

  void check_entry(const Link& link, const proto::EntryRecord& entry) {
    if (S_ISDIR(entry.file_type())) return;
    const auto target = std::ranges::lower_bound(file_targets_, entry.inode_id());
    if (!is_target_found_[target - file_targets_.begin()])
      remove_link(link, entry.inode_id(), "its file does not exist");
  }

  bool is_recovered(const Link& link) const { return recovered_shards_.contains(get_owner_shard(link.directory)); }

  // The repairs of releases 0.4.0 and 0.4.1 dropped the record, without which no command finds a trash entry.
  bool lacks_trash_record(const Link& link) const {
    return link.directory == kTrashInode && !trash_entries_.at(link.name).has_trash();
  }

  void choose_link(Directory& directory) const {
    if (directory.parent == 0 || directory.links.empty()) return;
    const Link& link = *std::ranges::min_element(directory.links, {}, [&](const Link& candidate) {
      return std::tuple(lacks_trash_record(candidate), is_recovered(candidate),
                        candidate.directory != directory.parent);
    });
    if (!lacks_trash_record(link)) directory.kept_link = &link;
  }

  Directory* find_parent(const Directory& directory) {
    if (directory.kept_link == nullptr) return nullptr;
    const auto position = directories_.find(directory.kept_link->directory);
    return position == directories_.end() ? nullptr : &position->second;
  }

  // Drops one link of each cycle, if possible one that a recovered shard has.
  void break_cycles() {
    for (auto& [id, start] : directories_) {
      Directory* directory = &start;
      for (; directory != nullptr && directory->walk_start == 0; directory = find_parent(*directory)) {
        directory->walk_start = id;
      }
      if (directory == nullptr || directory->walk_start != id) continue;
      Directory* detached = find_parent(*directory);
      while (detached != directory && !is_recovered(*detached->kept_link)) detached = find_parent(*detached);
      detached->kept_link = nullptr;
    }
  }

  // Returns the link of the trash entry that contains `start`, or null.
  const Link* find_trash_link(const Directory& start) {
    for (const Directory* directory = &start; directory != nullptr; directory = find_parent(*directory)) {
      if (directory->kept_link != nullptr && directory->kept_link->directory == kTrashInode)
        return directory->kept_link;
    }
    return nullptr;
  }

  // A recovered root shard may have lost the start of a purge whose deletions the other shards keep.
  void mark_partial_entries() {
    for (const auto& [id, directory] : directories_) {
      const Link* link = find_trash_link(directory);
      if (link == nullptr) continue;
      proto::EntryRecord& entry = trash_entries_.at(link->name);
      if (entry.trash().state() != proto::TrashRecord::RETAINED || is_partial(entry.trash()) ||
          directory.entry_change_time_ns <= entry.trash().deletion_time_ns())
        continue;
      repairs_.push_back(make_partial_repair(link->name, entry, "it has changed since its deletion"));
    }
  }

  // A rolled-back link must not return a directory to the trash, where it would expire.
  void detach_from_trash() {
    for (auto& [id, directory] : directories_) {
      const Link* kept = directory.kept_link;
      directory.has_left_trash = kept != nullptr && kept->directory != directory.parent && is_recovered(*kept) &&
                                 find_trash_link(directory) != nullptr;
    }
    for (auto& [id, directory] : directories_) {
      if (directory.has_left_trash) directory.kept_link = nullptr;
    }
  }

  void check_directory(InodeId id, const Directory& directory) {
    const Link* kept = directory.kept_link;
    Repair repair{{}, make_entry(id, S_IFDIR), "a directory had no name", directory.volume_id};
    for (const Link& link : directory.links) {
      if (&link == kept) continue;
      if (kept == nullptr && directory.parent != 0 && lacks_trash_record(link)) {
        repair.steps.push_back(make_entry_step(link.directory, link.name, id, std::nullopt));
        repair.description = fmt::format("no command could reach {:?}", get_path(link));
      } else {
        remove_link(link, id, directory.parent == 0 ? "its directory does not exist" : "its directory has moved");
      }
    }
    if (directory.parent == 0 || id == kRootInode || id == kTrashInode) return;
    if (kept == nullptr) {
      // Another command may have given it a name since the snapshot.
      repair.steps.emplace_back().set_inode_id(id);
      repair.steps.back().set_expected_parent_id(directory.parent);
      if (directory.has_left_trash && !directory.own_name.empty() && directory.parent != kTrashInode) {
        repair.former_link = {directory.parent, directory.own_name};
      }
      repairs_.push_back(std::move(repair));
    } else if (kept->directory != directory.parent) {
      const proto::EntryRecord& entry =
          kept->directory == kTrashInode ? trash_entries_.at(kept->name) : repair.lost_entry;
      repairs_.push_back(
          {{make_entry_step(kept->directory, kept->name, id, entry), make_parent_step(id, kept->directory)},
           {},
           fmt::format("corrected the parent of {:?}", get_path(*kept))});
    }
  }

  void remove_link(const Link& link, InodeId inode, std::string_view reason) {
    repairs_.push_back({{make_entry_step(link.directory, link.name, inode, std::nullopt)},
                        {},
                        fmt::format("removed {:?}: {}", get_path(link), reason)});
  }

  std::string get_path(const Link& link) const {
    std::string path;
    for (const Link* current = &link;;) {
      path.insert(0, "/" + current->name);
      if (current->directory == kTrashInode) return std::string(kTrashPathPrefix) + path;
      const auto parent = directories_.find(current->directory);
      if (current->directory == kRootInode || parent == directories_.end()) return path;
      if (parent->second.kept_link == nullptr) return "/lost+found/" + make_lost_name(current->directory) + path;
      current = parent->second.kept_link;
    }
  }

  NamespaceSnapshot snapshot_;
  const size_t shard_count_;
  ShardId last_referenced_shard_ = 0;
  const std::set<ShardId> recovered_shards_;
  std::vector<InodeId> file_targets_;  // Of every entry that is not a directory.
  std::vector<bool> is_target_found_;
  std::map<InodeId, Directory> directories_;
  std::map<std::string, proto::EntryRecord> trash_entries_;  // Those of directories, by name.
  std::vector<Repair> repairs_;
};

}  // namespace

Task<Result<std::set<ShardId>>> list_unrepaired_shards(std::span<const RemoteExport> shards) {
  std::set<ShardId> unrepaired_shards;
  const NamespaceSnapshot snapshot(shards);
  DCFS_CO_RETURN_IF_ERROR(co_await snapshot.visit_table<proto::ShardRecord>(
      metadata::Table::kShard, [&](ShardId shard, std::string_view, const proto::ShardRecord& record) {
        if (record.awaits_repair()) unrepaired_shards.insert(shard);
      }));
  co_return unrepaired_shards;
}

Task<Result<std::vector<Repair>>> audit_namespace(std::span<const RemoteExport> shards,
                                                  std::set<ShardId> recovered_shards) {
  NamespaceAuditor auditor(shards, std::move(recovered_shards));
  co_return co_await auditor.find_repairs();
}

proto::NamespaceStep make_entry_step(InodeId directory, const std::string& name, InodeId expected_inode,
                                     const std::optional<proto::EntryRecord>& entry) {
  proto::NamespaceStep step;
  step.set_inode_id(directory);
  step.mutable_set_entry()->set_name(name);
  step.mutable_set_entry()->set_expected_inode_id(expected_inode);
  if (entry) *step.mutable_set_entry()->mutable_entry() = *entry;
  return step;
}

proto::NamespaceStep make_parent_step(InodeId directory, InodeId parent) {
  proto::NamespaceStep step;
  step.set_inode_id(directory);
  step.mutable_change_links()->set_new_parent_id(parent);
  return step;
}

Repair make_partial_repair(const std::string& name, proto::EntryRecord& entry, std::string_view reason) {
  std::string description =
      fmt::format("trash entry {} ({:?}) is partial: {}", parse_trash_name(name).id, entry.trash().path(), reason);
  set_partial(*entry.mutable_trash(), true);
  return {{make_entry_step(kTrashInode, name, entry.inode_id(), entry)}, {}, std::move(description)};
}

std::string make_lost_name(InodeId inode) { return fmt::format("inode-{}", to_inode_number(inode)); }

}  // namespace dcfs::recovery
