#include "metadata/leader/write_lease_table.h"

namespace dcfs::metadata {
namespace {

constexpr int kMaxLeasesPerHolding = 256;

}  // namespace

void WriteLeaseTable::set_leases(SessionId session_id, InodeId inode_id, proto::WriteLeaseList list) {
  Holding& holding = holdings_[{session_id, inode_id}];
  std::map<uint64_t, Lease>& leases = leases_by_inode_[inode_id];
  for (const proto::WriteLease& lease : holding.list.leases()) leases.erase(lease.range().begin());
  holding.list = std::move(list);
  for (const proto::WriteLease& lease : holding.list.leases()) {
    leases[lease.range().begin()] = {lease.range().end(), session_id, to_order(lease.order())};
  }
  std::erase_if(holding.recall_sequences, [&](uint64_t sequence) {
    auto& recalls = sessions_.get(session_id).recalls;
    return !covers_lease(session_id, recalls.at(sequence).recall) && recalls.erase(sequence) > 0;
  });
  if (holding.list.leases().empty()) holdings_.erase({session_id, inode_id});
  if (leases.empty()) leases_by_inode_.erase(inode_id);
  signals_.notify(inode_id);
}

bool WriteLeaseTable::has_other_holder(InodeId inode_id, SessionId requester_id) const {
  return find_next_other_lease(inode_id, 0, requester_id) != kUnboundedEnd;
}

bool WriteLeaseTable::holds_range(SessionId session_id, InodeId inode_id, Range range) const {
  const auto leases = leases_by_inode_.find(inode_id);
  if (leases == leases_by_inode_.end()) return false;
  while (range.begin < range.end) {
    const auto next = leases->second.upper_bound(range.begin);
    if (next == leases->second.begin()) return false;
    const Lease& lease = std::prev(next)->second;
    if (lease.session_id != session_id || lease.end <= range.begin) return false;
    range.begin = lease.end;
  }
  return true;
}

bool WriteLeaseTable::covers_lease(SessionId session_id, const proto::Recall& recall) const {
  const auto holding = holdings_.find({session_id, recall.inode_id()});
  return holding != holdings_.end() && std::ranges::any_of(holding->second.list.leases(), [&](const auto& lease) {
           return to_order(lease.order()) <= to_order(recall.order()) &&
                  to_range(lease.range()).overlaps(to_range(recall.write_range()));
         });
}

uint64_t WriteLeaseTable::find_next_other_lease(InodeId inode_id, uint64_t offset, SessionId requester_id) const {
  const auto leases = leases_by_inode_.find(inode_id);
  if (leases == leases_by_inode_.end()) return kUnboundedEnd;
  for (auto lease = leases->second.lower_bound(offset); lease != leases->second.end(); ++lease) {
    if (lease->second.session_id != requester_id) return lease->first;
  }
  return kUnboundedEnd;
}

std::set<SessionId> WriteLeaseTable::recall(InodeId inode_id, Range range, SessionId requester_id) {
  std::set<SessionId> holder_ids;
  const auto leases = leases_by_inode_.find(inode_id);
  if (leases == leases_by_inode_.end()) return holder_ids;
  auto entry = leases->second.upper_bound(range.begin);
  if (entry != leases->second.begin()) --entry;
  for (; entry != leases->second.end() && entry->first < range.end; ++entry) {
    const Lease& lease = entry->second;
    if (lease.session_id == requester_id || lease.end <= range.begin) continue;
    add_recall(lease.session_id, inode_id, {std::max(entry->first, range.begin), lease.end}, lease.order);
    holder_ids.insert(lease.session_id);
  }
  return holder_ids;
}

void WriteLeaseTable::recall_if_fragmented(InodeId inode_id, SessionId session_id) {
  const auto holding = holdings_.find({session_id, inode_id});
  if (holding != holdings_.end() && holding->second.list.leases_size() >= kMaxLeasesPerHolding) {
    add_recall(session_id, inode_id, kWholeFile, Order());
  }
}

void WriteLeaseTable::add_recall(SessionId session_id, InodeId inode_id, Range range, Order order) {
  std::vector<uint64_t>& sequences = holdings_.at({session_id, inode_id}).recall_sequences;
  const bool is_covered = std::ranges::any_of(sequences, [&](uint64_t sequence) {
    const proto::Recall& pending = sessions_.get(session_id).recalls.at(sequence).recall;
    return order <= to_order(pending.order()) && to_range(pending.write_range()).contains(range);
  });
  if (!is_covered) sequences.push_back(sessions_.add_recall(session_id, inode_id, range));
}

}  // namespace dcfs::metadata
