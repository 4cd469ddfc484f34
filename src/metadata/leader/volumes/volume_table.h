#pragma once

#include <map>

#include "metadata/leader/trash/trash_table.h"
#include "metadata/state/volumes.h"

namespace dcfs::metadata {

using QuotaShares = google::protobuf::Map<uint64_t, proto::SetQuotaShares::Share>;

// A leader's copy of the shard's volume, usage and trash records, and its shares of the volumes' limits.
class VolumeTable {
 public:
  // Follows a change of the stored record.
  void set_usage(UsageKey key, const proto::Usage& usage);
  proto::GetShardUsage::Response describe_usage(const proto::GetShardUsage::Request& request) const;

  bool has_reached_byte_limit(VolumeId volume_id) const;
  bool has_reached_inode_limit(VolumeId volume_id) const;

  std::map<VolumeId, proto::VolumeRecord> records;  // Only on the root's shard.
  std::optional<QuotaShares> shares;                // Unset until this leader has received or requested them.
  TrashTable trash{records};                        // Only on the root's shard.
  uint64_t update_count = 0;                        // As in VolumeSettingsVersion.
  std::map<VolumeId, uint64_t> last_update_counts;  // The `update_count` after the last update of each volume.

 private:
  uint64_t get_free_bytes(VolumeId volume_id) const;
  const proto::Usage& get_total(VolumeId volume_id) const;
  const proto::SetQuotaShares::Share& get_share(VolumeId volume_id) const;

  std::map<UsageKey, proto::Usage> usages_;
  std::map<VolumeId, proto::Usage> totals_;
};

}  // namespace dcfs::metadata
