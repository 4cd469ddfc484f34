#include "fuse/coherence/rename_detector.h"

#include <utility>

namespace dcfs::fuse {
namespace {

constexpr size_t kMaxThreadCount = 16384;

}  // namespace

std::optional<RenameDetector::Source> RenameDetector::record_lookup(pid_t thread,
                                                                    const DirectoryNodes::Location& location,
                                                                    InodeId inode) {
  if (first_lookups_.size() >= kMaxThreadCount) older_lookups_ = std::exchange(first_lookups_, {});
  if (auto older = older_lookups_.extract(thread)) first_lookups_.insert(std::move(older));
  Source& first = first_lookups_.try_emplace(thread, location, inode).first->second;
  if (first.location != location) return first;
  first.inode = inode;
  return std::nullopt;
}

void RenameDetector::record_attribute_request(pid_t thread) {
  first_lookups_.erase(thread);
  older_lookups_.erase(thread);
}

}  // namespace dcfs::fuse
