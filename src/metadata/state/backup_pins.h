#pragma once

#include "metadata/state/update.h"

// Keeps the stripes that the latest metadata backup refers to, and that compaction has since replaced. A pinned stripe
// keeps its record, with no live bytes, so it is rebuilt and scrubbed like any other.
namespace dcfs::metadata {

// Call it when compaction releases bytes of the stripe. Changes `record`, which the caller stores.
void record_compaction(Update& update, proto::StripeRecord& record);
// Stores `record` without live bytes.
void pin_stripe(Update& update, proto::StripeRecord record);

// Protects every stripe that exists now. Returns kStaleVersion, after doing so, if compaction has replaced an
// unprotected stripe since `backup_log_index`.
Status protect_stripes(Update& update, uint64_t backup_log_index);
// Queues the deletion of a bounded number of the stripes that were pinned up to `release.last_log_index`.
void release_pins(Update& update, const proto::ShardCommand::ReleasePins& release);
bool has_pins(const KeyValueReader& state, uint64_t last_log_index);

}  // namespace dcfs::metadata
