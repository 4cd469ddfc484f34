#include "metadata/state/volumes.h"

namespace dcfs::metadata {

proto::UserUsage make_user_usage(UsageKey key, const proto::Usage& usage) {
  proto::UserUsage result;
  result.set_volume_id(key.first);
  result.set_user_id(key.second);
  *result.mutable_usage() = usage;
  return result;
}

proto::Usage get_inode_usage(const proto::InodeRecord& inode) {
  proto::Usage usage;
  const auto byte_count = static_cast<int64_t>(inode.attributes().allocated_bytes());
  if (inode.attributes().link_count() > 0) {
    usage.set_file_bytes(byte_count);
    usage.set_inode_count(1);
  } else if (!inode.is_purged()) {
    usage.set_unlinked_bytes(byte_count);
  }
  return usage;
}

std::optional<proto::VolumeRecord> read_volume(const KeyValueReader& state, VolumeId volume_id) {
  return read_record<proto::VolumeRecord>(state, make_key(Table::kVolumes, volume_id));
}

Status update_volume(Update& update, const proto::VolumeRecord& change) {
  const std::optional<proto::VolumeRecord> stored = read_volume(update.get_state(), change.id());
  if (!stored && change.id() != 0) return make_error(ErrorCode::kNotFound, "volume {} does not exist", change.id());
  proto::VolumeRecord volume = stored.value_or(proto::VolumeRecord());
  volume.mutable_settings()->MergeFrom(change.settings());
  update.put(make_key(Table::kVolumes, change.id()), volume);
  return {};
}

void advance_retention_clock(Update& update, const proto::RetentionClock& clock) {
  proto::RetentionClock& stored = *update.get_shard_record().mutable_retention_clock();
  stored.set_time_ns(std::max(stored.time_ns(), clock.time_ns()));
  stored.set_restart_time_ns(std::max(stored.restart_time_ns(), clock.restart_time_ns()));
}

}  // namespace dcfs::metadata
