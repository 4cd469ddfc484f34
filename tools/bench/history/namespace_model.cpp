#include "bench/history/namespace_model.h"

#include <algorithm>
#include <array>
#include <cerrno>

#include "common/hash.h"

namespace dcfs::history {
namespace {

constexpr InodeId kFirstPlaceholder = UINT64_MAX << 32;

uint64_t hash_entry(const EntryName& entry, InodeId inode) {
  return mix_bits(mix_bits(mix_bits(entry.directory) + std::hash<std::string>()(entry.name)) + inode);
}

}  // namespace

NamespaceModel::NamespaceModel(const History& history) : root_(history.root_directory), directories_{root_} {
  for (const Operation& operation : history.operations) {
    if (operation.type != OperationType::kCreateFile && operation.type != OperationType::kCreateDirectory) continue;
    InodeId inode = operation.inode;
    if (!operation.has_known_outcome()) {
      inode = kFirstPlaceholder + placeholders_.size();
      placeholders_[&operation] = inode;
    } else if (!operation.has_succeeded()) {
      continue;
    }
    created_inodes_.insert(inode);
    if (operation.type == OperationType::kCreateDirectory) directories_.insert(inode);
  }
}

bool NamespaceModel::apply_operation(const Operation& operation) {
  const std::set<int> errors = list_errors(operation);
  if (operation.has_known_outcome() && !operation.has_succeeded()) {
    return errors.contains(operation.error == ESTALE ? ENOENT : operation.error);
  }
  // An inode that is unlinked but not yet purged still has attributes, and an open directory is then empty.
  if (operation.type == OperationType::kGetLinkCount) return operation.link_count == count_links(operation.inode);
  if (!errors.empty()) return operation.type == OperationType::kList && operation.listing.empty();
  const size_t change_count = get_change_count();
  if (apply_success(operation)) return true;
  undo_changes(change_count);
  return false;
}

bool NamespaceModel::may_interact(const Operation& earlier, const Operation& later) const {
  const auto changes_entry = [&](const EntryName& entry) {
    return entry.directory != 0 && (entry == earlier.entry || entry == earlier.target);
  };
  if (later.type == OperationType::kList && later.has_succeeded()) {
    const std::optional<EntryName> difference = find_first_difference(later);
    return difference && changes_entry(*difference);
  }
  if (changes_entry(later.entry) || changes_entry(later.target)) return true;
  const auto list_subjects = [&](const Operation& operation) {
    return std::array{operation.inode, find_entry(operation.entry), find_entry(operation.target)};
  };
  const auto uses_any = [&](const Operation& operation, const std::array<InodeId, 3>& inodes) {
    return std::ranges::any_of(inodes, [&](InodeId inode) {
      return inode != 0 && (inode == operation.entry.directory || inode == operation.target.directory ||
                            std::ranges::count(list_subjects(operation), inode) > 0);
    });
  };
  const auto moves_directory = [&](const Operation& operation) {
    return operation.target.directory != 0 &&
           (is_directory(find_entry(operation.entry)) || is_directory(find_entry(operation.target)));
  };
  return uses_any(later, list_subjects(earlier)) || uses_any(earlier, list_subjects(later)) ||
         (moves_directory(earlier) && moves_directory(later));
}

std::optional<EntryName> NamespaceModel::find_first_difference(const Operation& listing) const {
  for (const auto& [name, inode] : list_entries(listing.inode)) {
    if (!listing.listing.contains(name)) return EntryName{listing.inode, name};
  }
  for (const auto& [name, observed] : listing.listing) {
    const InodeId inode = find_entry({listing.inode, name});
    if (inode != observed && (inode < kFirstPlaceholder || created_inodes_.contains(observed)))
      return EntryName{listing.inode, name};
  }
  return std::nullopt;
}

// POSIX does not say which error is returned if several apply.
std::set<int> NamespaceModel::list_errors(const Operation& operation) const {
  std::set<int> errors;
  const auto add_error_if = [&](bool condition, int error) {
    if (condition) errors.insert(error);
  };
  const InodeId inode = find_entry(operation.entry);
  switch (operation.type) {
    case OperationType::kLink:
      add_error_if(!is_linked(operation.inode), ENOENT);
      add_error_if(is_directory(operation.inode), EPERM);
      [[fallthrough]];
    case OperationType::kCreateFile:
    case OperationType::kCreateDirectory:
      add_error_if(!is_linked(operation.entry.directory), ENOENT);
      add_error_if(inode != 0, EEXIST);
      break;
    case OperationType::kUnlink:
      add_error_if(inode == 0, ENOENT);
      add_error_if(is_directory(inode), EISDIR);
      break;
    case OperationType::kRemoveDirectory:
      add_error_if(inode == 0, ENOENT);
      add_error_if(inode != 0 && !is_directory(inode), ENOTDIR);
      add_error_if(!list_entries(inode).empty(), ENOTEMPTY);
      break;
    case OperationType::kRename:
    case OperationType::kExchange:
      add_rename_errors(operation, errors);
      break;
    case OperationType::kLookup:
      add_error_if(inode == 0, ENOENT);
      break;
    default:
      add_error_if(!is_linked(operation.inode), ENOENT);
  }
  return errors;
}

void NamespaceModel::add_rename_errors(const Operation& operation, std::set<int>& errors) const {
  const InodeId source = find_entry(operation.entry);
  const InodeId target = find_entry(operation.target);
  const bool is_exchange = operation.type == OperationType::kExchange;
  if (source == 0 || !is_linked(operation.target.directory) || (is_exchange && target == 0)) errors.insert(ENOENT);
  if (source == 0 || source == target) return;
  if (is_in_subtree(operation.target.directory, source)) errors.insert(EINVAL);
  if (target == 0) return;
  if (is_in_subtree(operation.entry.directory, target)) errors.insert(is_exchange ? EINVAL : ENOTEMPTY);
  if (is_exchange) return;
  if (is_directory(source) != is_directory(target)) errors.insert(is_directory(source) ? ENOTDIR : EISDIR);
  if (!list_entries(target).empty()) errors.insert(ENOTEMPTY);
}

bool NamespaceModel::apply_success(const Operation& operation) {
  switch (operation.type) {
    case OperationType::kLookup:
      return match_inode(operation.entry, operation.inode);
    case OperationType::kList:
      return match_listing(operation);
    case OperationType::kUnlink:
    case OperationType::kRemoveDirectory:
      change_entry(operation.entry, 0);
      return true;
    case OperationType::kRename:
    case OperationType::kExchange: {
      const InodeId source = find_entry(operation.entry);
      const InodeId target = find_entry(operation.target);
      if (source == target) return true;
      change_entry(operation.entry, operation.type == OperationType::kExchange ? target : 0);
      change_entry(operation.target, source);
      return true;
    }
    default: {
      const auto placeholder = placeholders_.find(&operation);
      change_entry(operation.entry, placeholder == placeholders_.end() ? operation.inode : placeholder->second);
      return true;
    }
  }
}

bool NamespaceModel::match_listing(const Operation& operation) {
  return list_entries(operation.inode).size() == operation.listing.size() &&
         std::ranges::all_of(operation.listing, [&](const auto& listed) {
           return match_inode({operation.inode, listed.first}, listed.second);
         });
}

bool NamespaceModel::match_inode(const EntryName& entry, InodeId observed) {
  const InodeId inode = find_entry(entry);
  if (inode == observed) return true;
  if (inode < kFirstPlaceholder || created_inodes_.contains(observed) || is_linked(observed)) return false;
  // No operation can have named the placeholder, so it has one link and no entries.
  if (is_directory(inode)) {
    directories_.insert(observed);
  } else {
    directories_.erase(observed);
  }
  change_entry(entry, observed);
  return true;
}

InodeId NamespaceModel::find_entry(const EntryName& entry) const {
  const auto position = entries_.find(entry);
  return position == entries_.end() ? 0 : position->second;
}

std::map<std::string, InodeId> NamespaceModel::list_entries(InodeId directory) const {
  std::map<std::string, InodeId> listing;
  for (auto position = entries_.lower_bound({directory, ""});
       position != entries_.end() && position->first.directory == directory; ++position) {
    listing[position->first.name] = position->second;
  }
  return listing;
}

uint32_t NamespaceModel::count_links(InodeId inode) const {
  if (!is_directory(inode) || !is_linked(inode)) return parents_.count(inode);
  return 2 + std::ranges::count_if(list_entries(inode), [&](const auto& entry) { return is_directory(entry.second); });
}

bool NamespaceModel::is_in_subtree(InodeId directory, InodeId subtree_root) const {
  while (directory != subtree_root) {
    const auto parent = parents_.find(directory);
    if (parent == parents_.end()) return false;
    directory = parent->second;
  }
  return true;
}

void NamespaceModel::change_entry(const EntryName& entry, InodeId inode) {
  undo_log_.emplace_back(entry, find_entry(entry));
  store_entry(entry, inode);
}

void NamespaceModel::undo_changes(size_t change_count) {
  for (; undo_log_.size() > change_count; undo_log_.pop_back()) {
    store_entry(undo_log_.back().first, undo_log_.back().second);
  }
}

void NamespaceModel::store_entry(const EntryName& entry, InodeId inode) {
  if (const InodeId previous = find_entry(entry); previous != 0) {
    state_hash_ ^= hash_entry(entry, previous);
    entries_.erase(entry);
    const auto [begin, end] = parents_.equal_range(previous);
    parents_.erase(std::find_if(begin, end, [&](const auto& parent) { return parent.second == entry.directory; }));
  }
  if (inode == 0) return;
  state_hash_ ^= hash_entry(entry, inode);
  entries_[entry] = inode;
  parents_.emplace(inode, entry.directory);
}

}  // namespace dcfs::history
