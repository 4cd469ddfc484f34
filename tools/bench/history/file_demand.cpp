#include "bench/history/file_demand.h"

#include <algorithm>

#include "bench/history/entry_names.h"

namespace dcfs::history {

FileDemand::FileDemand(const History& history, InodeId inode) {
  const std::set<EntryName> names = find_names(history, inode);
  for (const Operation& operation : history.operations) {
    const bool lists_file =
        operation.type == OperationType::kList && std::ranges::count(names, operation.inode, &EntryName::directory) > 0;
    if (operation.inode == inode || lists_file || names.contains(operation.entry) || names.contains(operation.target)) {
      operations_.push_back(&operation);
    }
  }
}

bool FileDemand::is_needed_by_others(ClientId client, TimePoint start_time, TimePoint end_time) const {
  return std::ranges::any_of(operations_, [&](const Operation* operation) {
    return operation->client != client && operation->start_time <= end_time && operation->end_time >= start_time;
  });
}

}  // namespace dcfs::history
