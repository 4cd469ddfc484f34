#pragma once

#include "metadata/state/update.h"

namespace dcfs::metadata {

Status set_attributes(Update& update, const proto::SetAttributes::Request& request);
Status set_extended_attribute(Update& update, const proto::SetExtendedAttribute::Request& request);
bool has_capabilities(const KeyValueReader& state, const proto::Attributes& attributes);

}  // namespace dcfs::metadata
