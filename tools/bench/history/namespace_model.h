#pragma once

#include <set>

#include "bench/history/history.h"

namespace dcfs::history {

// The sequential specification of the namespace, with undo.
class NamespaceModel {
 public:
  explicit NamespaceModel(const History& history);

  // Executes `operation`. Returns false, with no effect, if its recorded result is impossible in this state, or if
  // its outcome is unknown and it would fail.
  bool apply_operation(const Operation& operation);
  // Estimates whether it matters, in this state, if the mutation `earlier` precedes `later`. Of the differences between
  // a listing and the state, it considers only the first.
  bool may_interact(const Operation& earlier, const Operation& later) const;
  // Increases with every change.
  size_t get_change_count() const { return undo_log_.size(); }
  void undo_changes(size_t change_count);
  uint64_t get_state_hash() const { return state_hash_; }

 private:
  std::set<int> list_errors(const Operation& operation) const;
  void add_rename_errors(const Operation& operation, std::set<int>& errors) const;
  bool apply_success(const Operation& operation);
  bool match_listing(const Operation& operation);
  std::optional<EntryName> find_first_difference(const Operation& listing) const;
  bool match_inode(const EntryName& entry, InodeId observed);

  InodeId find_entry(const EntryName& entry) const;
  std::map<std::string, InodeId> list_entries(InodeId directory) const;
  uint32_t count_links(InodeId inode) const;
  bool is_linked(InodeId inode) const { return inode == root_ || parents_.contains(inode); }
  bool is_directory(InodeId inode) const { return directories_.contains(inode); }
  bool is_in_subtree(InodeId directory, InodeId subtree_root) const;

  // An `inode` of 0 removes the entry.
  void change_entry(const EntryName& entry, InodeId inode);
  void store_entry(const EntryName& entry, InodeId inode);

  const InodeId root_;
  std::set<InodeId> created_inodes_;
  // A creation with an unknown outcome uses a placeholder, until an operation observes the real id.
  std::map<const Operation*, InodeId> placeholders_;
  std::set<InodeId> directories_;

  std::map<EntryName, InodeId> entries_;
  std::multimap<InodeId, InodeId> parents_;  // One for each entry, by its inode.
  uint64_t state_hash_ = 0;
  std::vector<std::pair<EntryName, InodeId>> undo_log_;
};

}  // namespace dcfs::history
