#include "common/commit_marks.h"

#include <algorithm>

namespace dcfs {

void CommitMarkTable::advance_mark(const CommitMark& mark) {
  const std::lock_guard lock(mutex_);
  const auto previous = std::ranges::find(marks_, mark.replica_id, &CommitMark::replica_id);
  if (previous != marks_.end()) {
    if (!mark.is_after(previous->term, previous->index)) return;
    marks_.erase(previous);
  } else if (marks_.size() == kMaxCommitMarkCount) {
    marks_.erase(marks_.begin());
  }
  marks_.push_back(mark);
}

std::vector<CommitMark> CommitMarkTable::list_marks() const {
  const std::lock_guard lock(mutex_);
  return marks_;
}

void CommitMarkTable::finish_loading() {
  const std::lock_guard lock(mutex_);
  is_loaded_ = true;
}

std::optional<CommitMark> CommitMarkTable::find_loaded_mark(ReplicaId replica_id) const {
  const std::lock_guard lock(mutex_);
  if (!is_loaded_) return std::nullopt;
  const auto mark = std::ranges::find(marks_, replica_id, &CommitMark::replica_id);
  return mark == marks_.end() ? CommitMark{replica_id} : *mark;
}

}  // namespace dcfs
