#include "fuse/coherence/rename_detector.h"

#include <utility>

namespace dcfs::fuse {
namespace {

constexpr size_t kMaxThreadCount = 16384;

}  // namespace

std::optional<RenameDetector::Source> RenameDetector::record_lookup(pid_t thread,
                                                                    const DirectoryNodes::Location& location,
                                                                    InodeId inode) {
  Sequence& sequence = get_sequence(thread);
  if (sequence.latest.location != location) sequence.previous = std::move(sequence.latest);
  sequence.latest = {location, inode};
  return inode != 0 && sequence.previous.inode == inode ? std::optional(sequence.previous) : std::nullopt;
}

RenameDetector::Sequence& RenameDetector::get_sequence(pid_t thread) {
  if (sequences_.size() >= kMaxThreadCount) older_sequences_ = std::exchange(sequences_, {});
  if (auto older = older_sequences_.extract(thread)) sequences_.insert(std::move(older));
  return sequences_[thread];
}

}  // namespace dcfs::fuse
