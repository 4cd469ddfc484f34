#include "metadata/leader/volumes/volume_table.h"

namespace dcfs::metadata {

void VolumeTable::set_usage(UsageKey key, const proto::Usage& usage) {
  proto::Usage& total = totals_[key.first];
  add_usage(total, usage);
  add_usage(total, std::exchange(usages_[key], usage), -1);
  if (usage.ByteSizeLong() == 0) usages_.erase(key);
  if (total.ByteSizeLong() == 0) totals_.erase(key.first);
}

proto::GetShardUsage::Response VolumeTable::describe_usage(const proto::GetShardUsage::Request& request) const {
  proto::GetShardUsage::Response response;
  if (request.asks_for_free_bytes()) {
    if (shares) response.set_free_bytes(get_free_bytes(request.volume_id()));
    return response;
  }
  if (!request.is_by_user()) {
    for (const auto& [volume_id, total] : totals_) *response.add_usages() = make_user_usage({volume_id, 0}, total);
    return response;
  }
  for (const auto& [key, usage] : std::ranges::subrange(usages_.lower_bound({request.volume_id(), 0}), usages_.end())) {
    if (request.volume_id() != 0 && key.first != request.volume_id()) break;
    *response.add_usages() = make_user_usage(key, usage);
  }
  return response;
}

bool VolumeTable::has_reached_byte_limit(VolumeId volume_id) const { return get_free_bytes(volume_id) == 0; }

uint64_t VolumeTable::get_free_bytes(VolumeId volume_id) const {
  const proto::SetQuotaShares::Share& share = get_share(volume_id);
  if (!share.has_max_bytes()) return UINT64_MAX;
  const proto::Usage& total = get_total(volume_id);
  const int64_t used_bytes = total.file_bytes() + total.unlinked_bytes();
  return used_bytes < share.max_bytes() ? share.max_bytes() - used_bytes : 0;
}

bool VolumeTable::has_reached_inode_limit(VolumeId volume_id) const {
  const proto::SetQuotaShares::Share& share = get_share(volume_id);
  return share.has_max_inode_count() && get_total(volume_id).inode_count() >= share.max_inode_count();
}

const proto::Usage& VolumeTable::get_total(VolumeId volume_id) const {
  const auto entry = totals_.find(volume_id);
  return entry == totals_.end() ? proto::Usage::default_instance() : entry->second;
}

const proto::SetQuotaShares::Share& VolumeTable::get_share(VolumeId volume_id) const {
  return shares && shares->contains(volume_id) ? shares->at(volume_id)
                                               : proto::SetQuotaShares::Share::default_instance();
}

}  // namespace dcfs::metadata
