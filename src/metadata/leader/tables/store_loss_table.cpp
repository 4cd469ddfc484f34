#include "metadata/leader/tables/store_loss_table.h"

namespace dcfs::metadata {
namespace {

// Bounds the memory for owners that send no further request.
constexpr Duration kMinConflictLifetime = 10min;

}  // namespace

void StoreLossTable::end_revocation(InodeId inode_id, bool has_revoked_locks) {
  revoking_inode_ids_.erase(inode_id);
  if (!has_revoked_locks) return;
  for (auto entry = conflicts_.lower_bound({inode_id, 0, 0, false});
       entry != conflicts_.end() && std::get<0>(entry->first) == inode_id; ++entry) {
    entry->second.is_outdated = true;
  }
}

void StoreLossTable::record_answer(const proto::SetLock::Request& request, bool is_shared_conflict) {
  if (!is_shared_conflict) {
    conflicts_.erase(make_owner_key(request));
    return;
  }
  const TimePoint now = get_time();
  conflicts_[make_owner_key(request)] = {now};
  if (now < next_pruning_time_) return;
  next_pruning_time_ = now + kMinConflictLifetime;
  std::erase_if(conflicts_, [now](const auto& entry) { return entry.second.time + kMinConflictLifetime < now; });
}

bool StoreLossTable::follows_outdated_conflict(const proto::SetLock::Request& request) const {
  const auto entry = conflicts_.find(make_owner_key(request));
  return request.lock().type() == proto::FileLock::SHARED && entry != conflicts_.end() && entry->second.is_outdated;
}

StoreLossTable::OwnerKey StoreLossTable::make_owner_key(const proto::SetLock::Request& request) {
  return {request.inode_id(), request.header().session_id(), request.lock().owner(), request.lock().is_flock()};
}

}  // namespace dcfs::metadata
