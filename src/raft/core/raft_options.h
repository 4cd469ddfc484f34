#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/commit_marks.h"
#include "common/units.h"

namespace dcfs {

// How long a voter must miss the vote requests that a quorum answers before a cold election omits it.
struct AbsenceTimeouts {
  // If the voter, or a quorum of the voters, has provably failed.
  Duration failed_voter = 800ms;
  // Replaces `failed_voter` while the voter's server accepts connections. The election then ends within 20 s.
  Duration listening_voter = 18s;
  // Without such proof. A server that is unreachable for this long is impaired by the definition of the fault model.
  // It exceeds a pause of 40 s, and ends before calls that wait for the election fail.
  Duration silent_voter = 45s;
};

struct RaftOptions {
  // Compaction keeps this much of the applied log, whichever is less, for followers that fall behind.
  uint64_t retained_entry_count = 20'000;
  uint64_t retained_bytes = 32 * kMiB;
  uint64_t snapshot_chunk_bytes = kMiB;
  AbsenceTimeouts absence_timeouts;
  std::shared_ptr<CommitMarkTable> commit_marks;       // Null on a server without data drives.
  std::string address;                                 // This server's. Empty means that which each membership records.
  std::function<uint64_t()> get_rehearsal_lineage_id;  // For GetRaftStatus. May be empty.
  // True if the operator has confirmed the move of a replica. May be empty.
  std::function<bool(uint64_t replica_id, const std::string& recorded_address, const std::string& current_address)>
      is_move_confirmed;
};

}  // namespace dcfs
