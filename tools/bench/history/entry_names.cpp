#include "bench/history/entry_names.h"

#include <algorithm>

namespace dcfs::history {
namespace {

// Returns the start of the first operation that may list, remove or replace `directory`.
TimePoint find_first_observation(const History& history, InodeId directory) {
  const std::set<EntryName> names = find_names(history, directory);
  TimePoint time = TimePoint::max();
  bool has_known_names = directory == history.root_directory;
  for (const Operation& operation : history.operations) {
    if (operation.type == OperationType::kCreateDirectory) {
      has_known_names |= operation.inode == directory;
    } else if (operation.type != OperationType::kLookup &&
               (operation.inode == directory || names.contains(operation.entry) || names.contains(operation.target))) {
      time = std::min(time, operation.start_time);
    }
  }
  return has_known_names ? time : TimePoint::min();
}

}  // namespace

std::set<EntryName> find_names(const History& history, InodeId inode) {
  std::set<EntryName> names;
  for (size_t previous_count = SIZE_MAX; names.size() != previous_count;) {
    previous_count = names.size();
    for (const Operation& operation : history.operations) {
      if (operation.entry.directory == 0) continue;
      const bool is_exchanged = operation.type == OperationType::kExchange && names.contains(operation.target);
      if (operation.inode == inode || is_exchanged) names.insert(operation.entry);
      if (operation.target.directory != 0 && names.contains(operation.entry)) names.insert(operation.target);
    }
  }
  return names;
}

// Considers only a file whose name and inode occur in nothing but its creation and its later unlink.
std::set<const Operation*> find_independent_operations(const History& history) {
  std::map<EntryName, std::vector<const Operation*>> operations_by_name;
  std::multiset<InodeId> inodes;
  for (const Operation& operation : history.operations) {
    if (!operation.is_namespace_operation()) continue;
    for (const EntryName& name : {operation.entry, operation.target}) operations_by_name[name].push_back(&operation);
    inodes.insert(operation.inode);
  }
  std::set<const Operation*> independent_operations;
  std::map<InodeId, TimePoint> observation_times;
  for (auto& [name, operations] : operations_by_name) {
    if (operations.size() != 2) continue;
    std::ranges::sort(operations, {}, &Operation::start_time);
    const Operation& creation = *operations[0];
    const Operation& unlink = *operations[1];
    if (creation.type != OperationType::kCreateFile || unlink.type != OperationType::kUnlink) continue;
    if (!creation.has_succeeded() || creation.end_time >= unlink.start_time || inodes.count(creation.inode) > 1)
      continue;
    const auto [observation, is_new] = observation_times.try_emplace(name.directory);
    if (is_new) observation->second = find_first_observation(history, name.directory);
    for (const Operation* operation : operations) {
      if (operation->has_succeeded() && operation->end_time < observation->second)
        independent_operations.insert(operation);
    }
  }
  return independent_operations;
}

}  // namespace dcfs::history
