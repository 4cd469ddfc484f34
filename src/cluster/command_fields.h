#pragma once

#include <google/protobuf/message.h>

#include "cluster/feature_level.h"
#include "common/status.h"

// These functions make replicas of different releases read the same fields from a Raft command. Each covers the nested
// messages too. A field's level is its `feature_level` option.
namespace dcfs {

// Returns kUnavailable if `command` has a field above `level`. Its sender may know of a finalization before this
// server.
Status check_field_levels(const google::protobuf::Message& command, FeatureLevel level);

void clear_fields_above_level(google::protobuf::Message& command, FeatureLevel level);

// Reduces `command`, which was logged at `level`, to the fields that every server of that level applies. Returns
// kUnsupported if this program does not know all of those.
Status prepare_logged_command(google::protobuf::Message& command, FeatureLevel level);

}  // namespace dcfs
