#pragma once

#include <optional>
#include <unordered_map>

#include "common/units.h"
#include "fuse/coherence/names/directory_nodes.h"

namespace dcfs::fuse {

// Recognizes the lookup of a rename's target.
//
// The kernel derives a rename's result from its two lookups, between which another client can rename. If they give one
// node, it returns 0 without a request. A path walk sends GETATTR before each LOOKUP, so only a rename looks up two
// names in a row, unless DirectoryTimeouts has let the kernel skip requests.
class RenameDetector {
 public:
  struct Source {
    DirectoryNodes::Location location;
    InodeId inode = 0;  // 0 if the lookup has failed.
  };

  explicit RenameDetector(client::RestartLog& log) : log_(log) {}

  // Loads the sequences of a crashed process.
  void recover_sequences();
  // Returns the thread's lookup of the previous name in its sequence, if that has found `inode` too.
  std::optional<Source> record_lookup(pid_t thread, const DirectoryNodes::Location& location, InodeId inode);
  // For a request that cannot come between the two lookups of a rename.
  void start_sequence(pid_t thread, TimePoint time);
  TimePoint get_start_time(pid_t thread) { return get_sequence(thread).start_time; }
  // Tells that the result of record_lookup() belongs to an earlier system call.
  void discard_source(pid_t thread);

 private:
  friend class StateSerializer;

  // The last two names that a thread has looked up since start_time, with the latest result for each.
  struct Sequence {
    Source previous;
    Source latest;
    TimePoint start_time;
  };

  Sequence& get_sequence(pid_t thread);
  void update_restart_record(pid_t thread, const Sequence& sequence);

  client::RestartLog& log_;
  std::unordered_map<pid_t, Sequence> sequences_;
  // A thread that exits leaves its entry behind, so the entries age through this map.
  std::unordered_map<pid_t, Sequence> older_sequences_;
};

}  // namespace dcfs::fuse
