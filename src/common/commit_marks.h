#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "common/ids.h"

namespace dcfs {

// A committed log entry that a Raft replica has stored durably. Its log can never end before that entry again.
struct CommitMark {
  ReplicaId replica_id = 0;
  uint64_t term = 0;
  uint64_t index = 0;

  bool is_after(uint64_t other_term, uint64_t other_index) const {
    return std::pair(term, index) > std::pair(other_term, other_index);
  }
  bool operator==(const CommitMark&) const = default;
};

// The capacity of a drive's superblock.
inline constexpr size_t kMaxCommitMarkCount = 101;

// Passes the marks between the Raft replicas of a server and its data drives, which keep them if the Raft stores are
// rolled back. Thread-safe.
class CommitMarkTable {
 public:
  // Does nothing unless `mark` is after the replica's current one. A full table drops the mark that advanced least
  // recently, so the marks of deleted replicas remain for as long as possible.
  void advance_mark(const CommitMark& mark);
  // Returns the marks in the order in which they last advanced.
  std::vector<CommitMark> list_marks() const;

  // Call it once the marks of all readable drives are in the table.
  void finish_loading();
  // Returns nothing before finish_loading(), and a mark with index 0 for an unknown `replica_id`.
  std::optional<CommitMark> find_loaded_mark(ReplicaId replica_id) const;

 private:
  mutable std::mutex mutex_;
  std::vector<CommitMark> marks_;
  bool is_loaded_ = false;
};

}  // namespace dcfs
