#include "metadata/leader/tables/write_lease_table.h"

namespace dcfs::metadata {
namespace {

constexpr int kMaxLeasesPerHolding = 1024;

}  // namespace

void WriteLeaseTable::set_leases(SessionId session_id, InodeId inode_id, proto::WriteLeaseList list) {
  File& file = files_[inode_id];
  const auto [entry, is_new] = file.holdings.try_emplace(session_id);
  Holding& holding = entry->second;
  if (is_new) {
    holding.committed_sequence = sessions_.get_last_sequence();
    ++sessions_.get(session_id).write_leased_file_count;
  }
  // Both lists ascend and mostly agree, so only their differences touch the index.
  auto old_lease = holding.list.leases().begin();
  const auto erase_old_leases_before = [&](uint64_t offset) {
    for (; old_lease != holding.list.leases().end() && old_lease->range().begin() < offset; ++old_lease) {
      file.leases.erase(old_lease->range().begin());
    }
  };
  for (const proto::WriteLease& lease : list.leases()) {
    const Range range = Range::from_proto(lease.range());
    erase_old_leases_before(range.begin);
    if (old_lease != holding.list.leases().end() && old_lease->range().begin() == range.begin) {
      const proto::WriteLease& replaced = *old_lease++;
      if (replaced.range().end() == range.end && to_order(replaced.order()) == to_order(lease.order())) continue;
    }
    file.leases[range.begin] = {range.end, session_id, to_order(lease.order())};
  }
  erase_old_leases_before(kUnboundedEnd);
  holding.list = std::move(list);

  std::erase_if(holding.recall_sequences, [&](uint64_t sequence) {
    auto& recalls = sessions_.get(session_id).recalls;
    return !covers_lease(session_id, recalls.at(sequence).recall) && recalls.erase(sequence) > 0;
  });
  if (holding.list.leases().empty()) {
    if (holding.commit_request) sessions_.get(session_id).recalls.erase(holding.commit_request->second);
    file.holdings.erase(entry);
    --sessions_.get(session_id).write_leased_file_count;
  }
  if (file.holdings.empty()) files_.erase(inode_id);
  signals_.notify(inode_id);
}

bool WriteLeaseTable::has_other_holder(InodeId inode_id, SessionId requester_id) const {
  const auto file = files_.find(inode_id);
  return file != files_.end() && file->second.holdings.size() > file->second.holdings.count(requester_id);
}

std::set<SessionId> WriteLeaseTable::list_holders(InodeId inode_id) const {
  std::set<SessionId> holder_ids;
  if (const auto entry = files_.find(inode_id); entry != files_.end()) {
    for (const auto& [session_id, holding] : entry->second.holdings) holder_ids.insert(session_id);
  }
  return holder_ids;
}

std::set<InodeId> WriteLeaseTable::list_inodes() const {
  std::set<InodeId> inode_ids;
  for (const auto& [inode_id, file] : files_) inode_ids.insert(inode_id);
  return inode_ids;
}

bool WriteLeaseTable::has_silent_holder(InodeId inode_id) const {
  const auto file = files_.find(inode_id);
  return file != files_.end() && std::ranges::any_of(file->second.holdings, [&](const auto& holding) {
           const Session& session = sessions_.get(holding.first);
           return sessions_.is_silent(session) && !sessions_.is_absent(session);
         });
}

bool WriteLeaseTable::has_range_locked(SessionId session_id, InodeId inode_id, Range range) const {
  const auto file = files_.find(inode_id);
  if (file == files_.end()) return false;
  while (range.begin < range.end) {
    const auto next = file->second.leases.upper_bound(range.begin);
    if (next == file->second.leases.begin()) return false;
    const Lease& lease = std::prev(next)->second;
    if (lease.session_id != session_id || lease.end <= range.begin) return false;
    range.begin = lease.end;
  }
  return true;
}

bool WriteLeaseTable::has_mapping_lease(SessionId session_id, InodeId inode_id, Range range) const {
  const Holding* holding = find_holding(session_id, inode_id);
  return holding != nullptr && std::ranges::any_of(holding->list.leases(), [range](const auto& lease) {
           return is_mapping_order(lease.order()) && Range::from_proto(lease.range()).overlaps(range);
         });
}

bool WriteLeaseTable::covers_lease(SessionId session_id, const proto::Recall& recall) const {
  const Holding* holding = find_holding(session_id, recall.inode_id());
  return holding != nullptr && std::ranges::any_of(holding->list.leases(), [&](const auto& lease) {
           return to_order(lease.order()) <= to_order(recall.order()) &&
                  Range::from_proto(lease.range()).overlaps(Range::from_proto(recall.write_range()));
         });
}

uint64_t WriteLeaseTable::find_next_other_lease(InodeId inode_id, uint64_t offset, SessionId requester_id) const {
  const auto file = files_.find(inode_id);
  if (file == files_.end()) return kUnboundedEnd;
  for (auto lease = file->second.leases.lower_bound(offset); lease != file->second.leases.end(); ++lease) {
    if (lease->second.session_id != requester_id) return lease->first;
  }
  return kUnboundedEnd;
}

std::set<SessionId> WriteLeaseTable::recall(InodeId inode_id, Range range, SessionId requester_id) {
  std::set<SessionId> holder_ids;
  const auto file = files_.find(inode_id);
  if (file == files_.end()) return holder_ids;
  auto entry = file->second.leases.upper_bound(range.begin);
  if (entry != file->second.leases.begin()) --entry;
  for (; entry != file->second.leases.end() && entry->first < range.end; ++entry) {
    const Lease& lease = entry->second;
    if (lease.session_id == requester_id || lease.end <= range.begin) continue;
    add_recall(lease.session_id, inode_id, range.intersect({entry->first, lease.end}), lease.order,
               /*is_optional=*/false);
    holder_ids.insert(lease.session_id);
  }
  return holder_ids;
}

void WriteLeaseTable::recall_if_fragmented(InodeId inode_id, SessionId session_id) {
  const Holding* holding = find_holding(session_id, inode_id);
  if (holding != nullptr && holding->list.leases_size() >= kMaxLeasesPerHolding) {
    add_recall(session_id, inode_id, kWholeFile, Order(), /*is_optional=*/true);
  }
}

void WriteLeaseTable::request_release(InodeId inode_id) {
  const auto file = files_.find(inode_id);
  if (file == files_.end()) return;
  for (const auto& [begin, lease] : file->second.leases) {
    add_recall(lease.session_id, inode_id, kWholeFile, lease.order, /*is_optional=*/true);
  }
}

std::set<SessionId> WriteLeaseTable::request_commits(InodeId inode_id, uint64_t sequence) {
  std::set<SessionId> holder_ids;
  const auto file = files_.find(inode_id);
  if (file == files_.end()) return holder_ids;
  for (auto& [session_id, holding] : file->second.holdings) {
    if (holding.committed_sequence >= sequence) continue;
    holder_ids.insert(session_id);
    if (!holding.commit_request) holding.commit_request = sessions_.add_commit_request(session_id, inode_id);
  }
  return holder_ids;
}

void WriteLeaseTable::record_answer(SessionId session_id, const proto::Recall& release) {
  const Holding* known = find_holding(session_id, release.inode_id());
  if (known == nullptr || known->commit_request != to_order(release.order())) return;
  Holding& holding = files_.at(release.inode_id()).holdings.at(session_id);
  holding.committed_sequence = release.order().sequence();
  holding.commit_request.reset();
  sessions_.get(session_id).recalls.erase(holding.committed_sequence);
  signals_.notify(release.inode_id());
}

void WriteLeaseTable::record_commit(SessionId session_id, InodeId inode_id) {
  const Holding* holding = find_holding(session_id, inode_id);
  if (holding == nullptr) return;
  std::map<uint64_t, PendingRecall>& recalls = sessions_.get(session_id).recalls;
  for (const uint64_t sequence : holding->recall_sequences) recalls.at(sequence).last_progress_time = get_time();
  if (holding->commit_request) recalls.at(holding->commit_request->second).last_progress_time = get_time();
}

const WriteLeaseTable::Holding* WriteLeaseTable::find_holding(SessionId session_id, InodeId inode_id) const {
  const auto file = files_.find(inode_id);
  if (file == files_.end()) return nullptr;
  const auto holding = file->second.holdings.find(session_id);
  return holding == file->second.holdings.end() ? nullptr : &holding->second;
}

void WriteLeaseTable::add_recall(SessionId session_id, InodeId inode_id, Range range, Order order, bool is_optional) {
  std::map<uint64_t, PendingRecall>& recalls = sessions_.get(session_id).recalls;
  std::vector<uint64_t>& sequences = files_.at(inode_id).holdings.at(session_id).recall_sequences;
  for (const uint64_t sequence : sequences) {
    PendingRecall& pending = recalls.at(sequence);
    if (order <= to_order(pending.recall.order()) && Range::from_proto(pending.recall.write_range()).contains(range)) {
      pending.is_optional &= is_optional;
      return;
    }
  }
  sequences.push_back(sessions_.add_recall(session_id, inode_id, range));
  recalls.at(sequences.back()).is_optional = is_optional;
}

}  // namespace dcfs::metadata
