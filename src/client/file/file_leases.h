#pragma once

#include "client/file/open_file.h"

// How an open file gets its write leases, and the three ways in which it loses them.
namespace dcfs::client {

// Takes over the whole-file lease that came with the creation of the file.
void adopt_lease(OpenFile& file, const proto::LeaseOrder& order, const proto::Attributes& attributes);
// Returns at a moment at which `range` has a valid write lease and no range lock. The caller has the file's mutex.
Task<Status> wait_until_writable(OpenFile& file, Range range, LeasePurpose purpose = LeasePurpose::kWriting);
// Like wait_until_writable(), for all that a read of `range` depends on. Returns the leased range.
Task<Result<Range>> lease_for_read(OpenFile& file, Range range, LeasePurpose purpose = LeasePurpose::kReading);
// Leases the whole file for a LeasePin. A page fault gets no grant during the pin, so this asks for a mapping lease if
// a handle can dirty pages.
Task<Status> lease_for_pin(OpenFile& file);
// If the file is locked, starts to drop the writable pages whose lease was not granted for a mapping.
void invalidate_pages_without_mapping_lease(OpenFile& file);

Task<> release_recalled_leases(OpenFile& file, proto::Recall recall);
// After a close: starts to commit and to release the write leases, unless another handle needs them.
Task<> release_unused_leases(OpenFile& file);
// Waits, however long it takes, until nothing is left to commit or release.
Task<> drain_writes(OpenFile& file);
// Drops the uncommitted writes, and fails their handles.
void discard_revoked_leases(OpenFile& file);

}  // namespace dcfs::client
