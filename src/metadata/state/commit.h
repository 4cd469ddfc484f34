#pragma once

#include <map>

#include "metadata/state/update.h"

namespace dcfs::metadata {

using StripeRecords = std::map<StripeId, proto::StripeRecord>;
using Extents = google::protobuf::RepeatedPtrField<proto::Extent>;

// Validates new extents, and returns the records of their stripes for write_extents().
Result<StripeRecords> collect_stripes(const Update& update, const Extents& extents);
// The caller stores `inode`.
void write_extents(Update& update, proto::InodeRecord& inode, StripeRecords stripes, const Extents& extents);

Status commit_extents(Update& update, const proto::Commit::Request& request);
// Commits a compaction, except where the file has changed since its copy was planned. The file's contents and
// attributes stay the same. A stripe that is left without an extent becomes garbage when its id range closes.
Status replace_extents(Update& update, const proto::ShardCommand::ReplaceExtents& command);

}  // namespace dcfs::metadata
