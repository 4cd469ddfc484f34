#pragma once

#include <algorithm>

#include "proto/recovery.pb.h"

namespace dcfs {

using TermGaps = google::protobuf::RepeatedPtrField<proto::RaftTermGap>;

inline bool is_before(const proto::LogPosition& left, const proto::LogPosition& right) {
  return std::pair(left.term(), left.index()) < std::pair(right.term(), right.index());
}

// Whether a log with `gaps` has passed over an entry with `index` and `term`.
inline bool is_entry_superseded_by_term_gap(const TermGaps& gaps, uint64_t index, uint64_t term) {
  return std::ranges::any_of(gaps, [&](const auto& gap) { return gap.index() <= index && gap.term() > term; });
}

}  // namespace dcfs
