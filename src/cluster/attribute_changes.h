#pragma once

#include "proto/metadata.pb.h"

namespace dcfs {

inline bool changes_contents(const proto::SetAttributes::Request& changes) {
  return changes.has_size() || changes.has_minimum_size() || changes.has_punch_hole();
}

// Applies the permissions, owners and times of `changes`, as a shard does and as a client predicts.
void apply_attribute_changes(const proto::SetAttributes::Request& changes, proto::Attributes& attributes);

}  // namespace dcfs
