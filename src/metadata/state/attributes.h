#pragma once

#include "metadata/state/update.h"

namespace dcfs::metadata {

Status set_attributes(Update& update, const proto::SetAttributes::Request& request);
// Like set_attributes(), but the caller publishes `inode`. It is unchanged after a failed precondition.
Status change_attributes(Update& update, proto::InodeRecord& inode, const proto::SetAttributes::Request& request);
Status set_extended_attribute(Update& update, const proto::SetExtendedAttribute::Request& request);
bool has_capabilities(const KeyValueReader& state, const proto::Attributes& attributes);

}  // namespace dcfs::metadata
