#pragma once

#include <set>

#include "bench/history/history.h"

namespace dcfs::history {

// Returns every name that `inode` may have had at any time.
std::set<EntryName> find_names(const History& history, InodeId inode);

// Returns creations and unlinks of files that commute with every operation that may precede them.
std::set<const Operation*> find_independent_operations(const History& history);

}  // namespace dcfs::history
