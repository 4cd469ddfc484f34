#include "fuse/coherence/anonymous_lookups.h"

namespace dcfs::fuse {
namespace {

// Each costs the lookups of the inode's other links a query.
constexpr size_t kMaxLocationCount = 16;

}  // namespace

void AnonymousLookups::record_lookup(InodeId inode, const Location& location) {
  Lookups& lookups = inodes_[inode];
  ++lookups.unmatched_count;
  if (lookups.locations.size() == kMaxLocationCount && !lookups.locations.contains(location))
    lookups.locations.erase(lookups.locations.begin());
  lookups.locations.insert(location);
}

void AnonymousLookups::record_attribute_read(InodeId inode) {
  const auto entry = inodes_.find(inode);
  if (entry != inodes_.end() && --entry->second.unmatched_count == 0) inodes_.erase(entry);
}

std::set<AnonymousLookups::Location> AnonymousLookups::list_sources(InodeId inode, const Location& target) const {
  const auto entry = inodes_.find(inode);
  std::set<Location> sources = entry == inodes_.end() ? std::set<Location>() : entry->second.locations;
  sources.erase(target);
  return sources;
}

}  // namespace dcfs::fuse
