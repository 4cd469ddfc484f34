#include "metadata/leader/tables/read_lease_table.h"

#include <algorithm>
#include <vector>

namespace dcfs::metadata {
namespace {

// A lease takes about 250 bytes.
constexpr size_t kTargetLeaseCount = 500'000;
constexpr size_t kMaxLeaseCount = 600'000;
// An inode is contended if one mutation recalls kStormRecallCount leases, or two recall any within kContentionPeriod.
constexpr Duration kContentionPeriod = 1s;
constexpr size_t kStormRecallCount = 8;
// A session that reads a contended inode this often between two mutations costs the shard more than its recall would.
constexpr uint32_t kMaxRefusalCount = 4;

}  // namespace

std::optional<proto::LeaseOrder> ReadLeaseTable::grant(InodeId inode_id, SessionId session_id, bool ignores_contention,
                                                       bool is_directory) {
  const std::shared_ptr<Session> session = sessions_.find(session_id);
  if (!session || session->is_expired() || lease_count_ >= kMaxLeaseCount) return std::nullopt;
  if (const auto entry = contention_.find(inode_id); !ignores_contention && entry != contention_.end() &&
                                                     entry->second.suppresses_grants &&
                                                     get_time() < entry->second.expiry) {
    entry->second.last_session_id = session_id;
    if (++entry->second.refusal_counts[session_id] <= kMaxRefusalCount || !is_directory) return std::nullopt;
  }
  const auto [entry, is_new] = leases_by_inode_[inode_id].try_emplace(session_id);
  Lease& lease = entry->second;
  if (lease.recall_sequence != 0) return std::nullopt;
  std::map<Order, InodeId>& inodes = inodes_by_session_[session_id];
  inodes.erase(lease.order);
  proto::LeaseOrder order = sessions_.make_order();
  lease.order = to_order(order);
  inodes.emplace_hint(inodes.end(), lease.order, inode_id);
  lease_count_ += is_new;
  return order;
}

void ReadLeaseTable::recall(InodeId inode_id, SessionId requester_id) {
  size_t recall_count = 0;
  if (const auto leases = leases_by_inode_.find(inode_id); leases != leases_by_inode_.end()) {
    for (auto& [session_id, lease] : leases->second) {
      if (session_id != requester_id) recall_count += recall_lease(inode_id, session_id, lease);
    }
  }
  record_mutation(inode_id, requester_id, recall_count);
}

SessionId ReadLeaseTable::find_other_holder(InodeId inode_id, SessionId requester_id) const {
  const auto leases = leases_by_inode_.find(inode_id);
  if (leases == leases_by_inode_.end()) return 0;
  for (const auto& [session_id, lease] : leases->second) {
    if (session_id != requester_id) return session_id;
  }
  return 0;
}

std::set<SessionId> ReadLeaseTable::list_holders(InodeId inode_id) const {
  std::set<SessionId> holder_ids;
  if (const auto entry = leases_by_inode_.find(inode_id); entry != leases_by_inode_.end()) {
    for (const auto& [session_id, lease] : entry->second) holder_ids.insert(session_id);
  }
  return holder_ids;
}

bool ReadLeaseTable::has_silent_holder(InodeId inode_id) const {
  const auto entry = leases_by_inode_.find(inode_id);
  return entry != leases_by_inode_.end() && std::ranges::any_of(entry->second, [this](const auto& lease) {
           const Session& holder = sessions_.get(lease.first);
           return sessions_.is_silent(holder) && !sessions_.is_absent(holder);
         });
}

std::vector<InodeId> ReadLeaseTable::list_leased_inodes(SessionId session_id) const {
  std::vector<InodeId> inode_ids;
  if (const auto entry = inodes_by_session_.find(session_id); entry != inodes_by_session_.end()) {
    for (const auto& [order, inode_id] : entry->second) inode_ids.push_back(inode_id);
  }
  return inode_ids;
}

void ReadLeaseTable::release(InodeId inode_id, SessionId session_id, Order order) {
  const auto leases = leases_by_inode_.find(inode_id);
  if (leases == leases_by_inode_.end()) return;
  const auto lease = leases->second.find(session_id);
  if (lease != leases->second.end() && lease->second.order <= order) remove(inode_id, session_id);
}

void ReadLeaseTable::revoke_all(SessionId session_id) {
  ++sessions_.get(session_id).revocation_count;
  sessions_.record_revocation(session_id);
  for (auto entry = inodes_by_session_.find(session_id); entry != inodes_by_session_.end();
       entry = inodes_by_session_.find(session_id)) {
    remove(entry->second.begin()->second, session_id);
  }
}

void ReadLeaseTable::trim() {
  std::erase_if(contention_, [now = get_time()](const auto& entry) { return entry.second.expiry <= now; });
  if (lease_count_ <= kTargetLeaseCount) return;
  const size_t fair_count = kTargetLeaseCount / inodes_by_session_.size();
  size_t excess_count = lease_count_ - kTargetLeaseCount;
  std::vector<SessionId> expired_ids;
  for (const auto& [session_id, inodes] : inodes_by_session_) {
    if (sessions_.get(session_id).is_expired()) {
      expired_ids.push_back(session_id);
      continue;
    }
    auto oldest = inodes.begin();
    for (size_t count = inodes.size(); count > fair_count && excess_count > 0; --count, --excess_count, ++oldest) {
      recall_lease(oldest->second, session_id, leases_by_inode_.at(oldest->second).at(session_id));
    }
  }
  for (const SessionId session_id : expired_ids) revoke_all(session_id);
}

bool ReadLeaseTable::recall_lease(InodeId inode_id, SessionId session_id, Lease& lease) {
  if (lease.recall_sequence != 0) return false;
  lease.recall_sequence = sessions_.add_recall(session_id, inode_id, std::nullopt);
  return true;
}

void ReadLeaseTable::record_mutation(InodeId inode_id, SessionId requester_id, size_t recall_count) {
  const auto entry = contention_.find(inode_id);
  const bool is_recent = entry != contention_.end() && get_time() < entry->second.expiry;
  if (is_recent) entry->second.refusal_counts.clear();
  // A session that has the inode to itself lets the suppression run out, and then caches again.
  const bool is_still_shared =
      is_recent && entry->second.suppresses_grants && entry->second.last_session_id != requester_id;
  if (recall_count == 0 && !is_still_shared) return;
  contention_[inode_id] = {get_time() + kContentionPeriod, is_recent || recall_count >= kStormRecallCount,
                           requester_id};
}

void ReadLeaseTable::remove(InodeId inode_id, SessionId session_id) {
  std::map<SessionId, Lease>& leases = leases_by_inode_.at(inode_id);
  // A waiter waits for the first holder other than itself. The next one may have expired already.
  const bool may_be_awaited = leases.begin()->first == session_id || std::next(leases.begin())->first == session_id;
  const Lease lease = leases.extract(session_id).mapped();
  sessions_.get(session_id).recalls.erase(lease.recall_sequence);
  sessions_.get(session_id).record_exposure(inode_id);
  std::map<Order, InodeId>& inodes = inodes_by_session_.at(session_id);
  inodes.erase(lease.order);
  if (inodes.empty()) inodes_by_session_.erase(session_id);
  --lease_count_;
  if (may_be_awaited) signals_.notify(inode_id);
  if (leases.empty()) leases_by_inode_.erase(inode_id);
}

}  // namespace dcfs::metadata
