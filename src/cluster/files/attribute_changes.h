#pragma once

#include "proto/metadata.pb.h"

namespace dcfs {

inline bool changes_contents(const proto::SetAttributes::Request& changes) {
  return changes.has_size() || changes.has_minimum_size() || changes.has_punch_hole();
}

// Applies the permissions, owners and times of `changes`.
void apply_attribute_changes(const proto::SetAttributes::Request& changes, proto::Attributes& attributes);
// Applies the times of a write, as a shard does at its commit and as a client predicts. Writes to different ranges
// can be committed in any order, and the latest one sets the modification time.
void apply_write_times(int64_t modification_time_ns, int64_t change_time_ns, proto::Attributes& attributes);

}  // namespace dcfs
