#pragma once

#include <set>

#include "common/files.h"

// For threads whose descriptors must close independently of those of the other threads when the process is killed.
namespace dcfs::fuse {

// Gives the calling thread its own descriptor table, with only `kept` and its mount namespace in it.
void keep_only_descriptors(const std::set<int>& kept);

// Creates a non-blocking pipe. Its hang-up shows that all tables with `writer` have closed.
Status create_pipe(UniqueDescriptor& reader, UniqueDescriptor& writer);

}  // namespace dcfs::fuse
