#include "fuse/coherence/names/anonymous_lookups.h"

#include <algorithm>

#include "runtime/async/executor.h"

namespace dcfs::fuse {
namespace {

// Each costs the lookups of the inode's other links a query.
constexpr size_t kMaxLocationCount = 16;
constexpr Duration kTickInterval = 50ms;
// An alias or ESTALE fails some other calls, and those can follow an unmatched lookup at any time.
constexpr uint64_t kMaxTicksBetweenLookups = 15;

}  // namespace

void AnonymousLookups::record_lookup(InodeId inode, const Location& location) {
  Lookups& lookups = inodes_[inode];
  ++lookups.unmatched_count;
  if (lookups.expiry_ticks.size() == kMaxLocationCount && !lookups.expiry_ticks.contains(location)) {
    lookups.expiry_ticks.erase(
        std::ranges::min_element(lookups.expiry_ticks, {}, [](const auto& entry) { return entry.second; }));
  }
  lookups.expiry_ticks[location] = last_expiry_tick_ = tick_count_ + kMaxTicksBetweenLookups;
  if (ticker_.get_task_count() == 0) ticker_.spawn(count_ticks());
}

Task<> AnonymousLookups::count_ticks() {
  while (tick_count_ < last_expiry_tick_) {
    co_await sleep_for(kTickInterval);
    ++tick_count_;
  }
}

void AnonymousLookups::record_attribute_read(InodeId inode) {
  const auto entry = inodes_.find(inode);
  if (entry != inodes_.end() && --entry->second.unmatched_count == 0) inodes_.erase(entry);
}

std::set<AnonymousLookups::Location> AnonymousLookups::list_sources(InodeId inode, const Location& target,
                                                                    uint64_t arrival_tick) const {
  const auto entry = inodes_.find(inode);
  if (entry == inodes_.end()) return {};
  std::set<Location> sources;
  for (const auto& [location, expiry_tick] : entry->second.expiry_ticks) {
    if (location != target && arrival_tick < expiry_tick) sources.insert(location);
  }
  return sources;
}

}  // namespace dcfs::fuse
