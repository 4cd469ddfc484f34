#include "metadata/leader/tables/size_watch_table.h"

namespace dcfs::metadata {

void SizeWatchTable::add(InodeId inode_id, SessionId session_id, uint64_t listing_number, bool is_executed) {
  if (listing_number == 0 || !sessions_.find(session_id)) return;
  uint64_t& latest_number = watchers_[session_id].listing_numbers[inode_id];
  latest_number = std::max(latest_number, listing_number);
  watcher_ids_by_inode_[inode_id].insert(session_id);
  if (is_executed) watchers_[session_id].executed_inode_ids.insert(inode_id);
}

void SizeWatchTable::apply_renewal(const proto::RenewSession::Request& renewal, bool acknowledges_term) {
  const SessionId session_id = renewal.header().session_id();
  if (renewal.listing_number() == 0) return;
  Watcher& watcher = watchers_[session_id];
  std::erase_if(watcher.listing_numbers, [&](const auto& watch) {
    const auto& [inode_id, listing_number] = watch;
    if (renewal.listing_number() < listing_number || std::ranges::binary_search(renewal.open_inode_ids(), inode_id)) {
      return false;
    }
    remove_from_index(inode_id, session_id);
    watcher.executed_inode_ids.erase(inode_id);
    return true;
  });
  for (const InodeId inode_id : renewal.executed_inode_ids()) {
    add(inode_id, session_id, renewal.listing_number(), /*is_executed=*/true);
  }
  if (watcher.has_acknowledged_term) return;
  watcher.has_acknowledged_term = acknowledges_term;
  for (const InodeId inode_id : renewal.open_inode_ids()) add(inode_id, session_id, renewal.listing_number());
}

void SizeWatchTable::remove_all(SessionId session_id) {
  const auto watcher = watchers_.extract(session_id);
  if (!watcher) return;
  for (const auto& [inode_id, listing_number] : watcher.mapped().listing_numbers) {
    remove_from_index(inode_id, session_id);
    signals_.notify(inode_id);
  }
}

bool SizeWatchTable::has_other_watcher(InodeId inode_id, SessionId requester_id) const {
  const auto watcher_ids = watcher_ids_by_inode_.find(inode_id);
  return watcher_ids != watcher_ids_by_inode_.end() &&
         watcher_ids->second.size() > watcher_ids->second.count(requester_id);
}

Task<> SizeWatchTable::announce(InodeId inode_id, SessionId requester_id, std::optional<FileSize> size) {
  Announcements& announcements = announcements_[inode_id];
  if (size) announcements.unsent = std::max(announcements.unsent, std::optional(std::pair(*size, requester_id)));
  const uint64_t required_round_count =
      announcements.finished_round_count + announcements.is_round_running + announcements.unsent.has_value();
  ++announcements.caller_count;
  while (announcements.finished_round_count < required_round_count) {
    if (std::exchange(announcements.is_round_running, true)) {
      co_await announcements.round_finished.wait();
      continue;
    }
    const auto [latest_size, sender_id] = std::exchange(announcements.unsent, std::nullopt).value();
    co_await run_round(inode_id, latest_size, sender_id);
    announcements.is_round_running = false;
    ++announcements.finished_round_count;
    announcements.round_finished.notify_all();
  }
  if (--announcements.caller_count == 0) announcements_.erase(inode_id);
}

void SizeWatchTable::announce_loss(InodeId inode_id) {
  const auto watcher_ids = watcher_ids_by_inode_.find(inode_id);
  if (watcher_ids == watcher_ids_by_inode_.end()) return;
  for (const SessionId session_id : watcher_ids->second) {
    add_announcement(session_id, inode_id, {}).set_is_size_outdated(true);
  }
}

proto::Recall& SizeWatchTable::add_announcement(SessionId session_id, InodeId inode_id, FileSize size) {
  const uint64_t sequence = sessions_.add_recall(session_id, inode_id, std::nullopt);
  proto::Recall& recall = sessions_.get(session_id).recalls.at(sequence).recall;
  recall.set_keeps_leases(true);
  *recall.mutable_announced_size() = size.to_proto();
  return recall;
}

void SizeWatchTable::record_answer(SessionId session_id, const proto::Recall& release) {
  auto& recalls = sessions_.get(session_id).recalls;
  const auto pending = recalls.find(release.order().sequence());
  if (pending == recalls.end() || !pending->second.recall.has_announced_size()) return;
  if (pending->second.is_executed && release.is_executed()) *pending->second.is_executed = true;
  recalls.erase(pending);
  signals_.notify(release.inode_id());
}

void SizeWatchTable::remove_from_index(InodeId inode_id, SessionId session_id) {
  std::set<SessionId>& watcher_ids = watcher_ids_by_inode_.at(inode_id);
  watcher_ids.erase(session_id);
  if (watcher_ids.empty()) watcher_ids_by_inode_.erase(inode_id);
}

Task<> SizeWatchTable::run_round(InodeId inode_id, FileSize size, SessionId sender_id) {
  if (!has_other_watcher(inode_id, sender_id)) co_return;
  std::vector<std::pair<SessionId, uint64_t>> recall_sequences;
  for (const SessionId session_id : watcher_ids_by_inode_.at(inode_id)) {
    if (session_id == sender_id) continue;
    recall_sequences.emplace_back(session_id, add_announcement(session_id, inode_id, size).order().sequence());
  }
  for (const auto& [session_id, sequence] : recall_sequences) co_await wait_for_answer(inode_id, session_id, sequence);
}

Task<bool> SizeWatchTable::is_executed_by_other(InodeId inode_id, SessionId requester_id) {
  if (!has_other_watcher(inode_id, requester_id)) co_return false;
  const auto is_executed = std::make_shared<bool>(false);
  std::vector<std::pair<SessionId, uint64_t>> recall_sequences;
  for (const SessionId session_id : watcher_ids_by_inode_.at(inode_id)) {
    if (session_id == requester_id || !watchers_.at(session_id).executed_inode_ids.contains(inode_id)) continue;
    proto::Recall& recall = add_announcement(session_id, inode_id, {});
    recall.set_is_executed(true);
    sessions_.get(session_id).recalls.at(recall.order().sequence()).is_executed = is_executed;
    recall_sequences.emplace_back(session_id, recall.order().sequence());
  }
  for (const auto& [session_id, sequence] : recall_sequences) {
    if (!*is_executed) co_await wait_for_answer(inode_id, session_id, sequence);
  }
  co_return *is_executed;
}

Task<> SizeWatchTable::wait_for_answer(InodeId inode_id, SessionId session_id, uint64_t sequence) {
  for (auto session = sessions_.find(session_id); session && session->recalls.contains(sequence);
       session = sessions_.find(session_id)) {
    if (!session->is_expired()) {
      co_await signals_.wait_until(inode_id, session->expiry);
      continue;
    }
    // The revocation makes the client read the sizes of its open files again.
    read_leases_.revoke_all(session_id);
    remove_all(session_id);
    session->recalls.erase(sequence);
  }
}

}  // namespace dcfs::metadata
