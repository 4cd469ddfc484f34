#pragma once

#include "metadata/state/update.h"

namespace dcfs::metadata {

using UsageKey = std::pair<VolumeId, uint32_t>;  // With the user id.

inline UsageKey get_usage_key(const proto::Attributes& attributes) {
  return {attributes.volume_id(), attributes.user_id()};
}
inline UsageKey parse_usage_key(std::string_view key) { return {get_key_id(key, 0), get_key_id(key, 1)}; }
proto::UserUsage make_user_usage(UsageKey key, const proto::Usage& usage);

// Returns what `inode` adds to the usage of its volume and owner.
proto::Usage get_inode_usage(const proto::InodeRecord& inode);

std::optional<proto::VolumeRecord> read_volume(const KeyValueReader& state, VolumeId volume_id);
Status update_volume(Update& update, const proto::VolumeRecord& change);
void advance_retention_clock(Update& update, const proto::RetentionClock& clock);

}  // namespace dcfs::metadata
