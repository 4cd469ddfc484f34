#pragma once

#include "client/file/lease_pin.h"
#include "client/file/open_file.h"

// The attributes of an open file, which its buffered changes are a part of.
namespace dcfs::client {

// Commits the buffered writes first. The change is durable when it returns. The optional `pin` is acquired before it.
Task<Result<proto::Attributes>> set_file_attributes(OpenFile& file, const proto::SetAttributes::Request& request,
                                                    MutationGuard guard, LeasePin* pin = nullptr);
// For a `request` that names security.capability, which the next write removes.
Task<Status> set_file_capabilities(OpenFile& file, const proto::SetExtendedAttribute::Request& request,
                                   MutationGuard guard);
// Adds the effect of the buffered changes to `attributes`. Requires OpenFile::may_overlay_writes().
void overlay_buffered_changes(OpenFile& file, proto::Attributes& attributes);

}  // namespace dcfs::client
