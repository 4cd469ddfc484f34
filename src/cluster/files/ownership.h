#pragma once

#include "common/status.h"
#include "proto/metadata.pb.h"

namespace dcfs {

// The extended attribute that holds the capabilities of a program.
constexpr const char* kCapabilitiesAttribute = "security.capability";

proto::Ownership make_ownership(const proto::Attributes& attributes);
// Returns kPreconditionFailed if `attributes` have another mode, owner or group than `expected`.
Status check_ownership(const proto::Ownership& expected, const proto::Attributes& attributes);

}  // namespace dcfs
