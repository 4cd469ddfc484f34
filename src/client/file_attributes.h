#pragma once

#include <optional>

#include "client/open_file.h"

// The attributes of an open file, which its buffered changes are a part of.
namespace dcfs::client {

// Returns nothing if the change was buffered like a write, which needs a writable handle and a whole-file lease.
Task<Result<std::optional<proto::Attributes>>> set_file_attributes(OpenFile& file,
                                                                   const proto::SetAttributes::Request& request);
// For a `request` that names security.capability, which the next write removes.
Task<Status> set_file_capabilities(OpenFile& file, const proto::SetExtendedAttribute::Request& request);
// Adds the effect of the buffered changes to `attributes`. Requires OpenFile::may_overlay_writes().
void overlay_buffered_changes(OpenFile& file, proto::Attributes& attributes);

}  // namespace dcfs::client
