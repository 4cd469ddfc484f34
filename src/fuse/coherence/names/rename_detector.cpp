#include "fuse/coherence/names/rename_detector.h"

#include <utility>

#include "client/upgrade/restart_log.h"

namespace dcfs::fuse {
namespace {

constexpr size_t kMaxTrackedThreadCount = 16384;

client::RestartKey make_restart_key(pid_t thread) {
  return {client::RestartRecord::kLookupSequence, {static_cast<uint64_t>(thread)}};
}

}  // namespace

void RenameDetector::recover_sequences() {
  for (const client::RestartLog::Entry& entry : log_.list_entries(client::RestartRecord::kLookupSequence)) {
    auto& [previous, latest, start_time] = sequences_[static_cast<pid_t>(entry.ids[0])];
    entry.decode(previous.location.parent, previous.location.name, previous.inode, latest.location.parent,
                 latest.location.name, latest.inode);
  }
}

std::optional<RenameDetector::Source> RenameDetector::record_lookup(pid_t thread,
                                                                    const DirectoryNodes::Location& location,
                                                                    InodeId inode) {
  Sequence& sequence = get_sequence(thread);
  if (sequence.latest.location != location) sequence.previous = std::move(sequence.latest);
  sequence.latest = {location, inode};
  update_restart_record(thread, sequence);
  return inode != 0 && sequence.previous.inode == inode ? std::optional(sequence.previous) : std::nullopt;
}

void RenameDetector::start_sequence(pid_t thread, TimePoint time) {
  update_restart_record(thread, get_sequence(thread) = {.start_time = time});
}

void RenameDetector::discard_source(pid_t thread) {
  Sequence& sequence = get_sequence(thread);
  sequence.previous = {};
  update_restart_record(thread, sequence);
}

void RenameDetector::update_restart_record(pid_t thread, const Sequence& sequence) {
  const auto& [previous, latest, start_time] = sequence;
  if (previous.inode == 0 && latest.inode == 0) return log_.erase(make_restart_key(thread));
  log_.put(make_restart_key(thread), previous.location.parent, previous.location.name, previous.inode,
           latest.location.parent, latest.location.name, latest.inode);
}

RenameDetector::Sequence& RenameDetector::get_sequence(pid_t thread) {
  if (sequences_.size() >= kMaxTrackedThreadCount) {
    for (const auto& [expired_thread, sequence] : older_sequences_) log_.erase(make_restart_key(expired_thread));
    older_sequences_ = std::exchange(sequences_, {});
  }
  if (auto older = older_sequences_.extract(thread)) sequences_.insert(std::move(older));
  return sequences_[thread];
}

}  // namespace dcfs::fuse
