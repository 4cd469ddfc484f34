#include "metadata/leader/session_table.h"

#include <algorithm>

namespace dcfs::metadata {
namespace {

// Long enough to flush a full write buffer to slow drives.
constexpr Duration kRecallTimeout = 2min;
constexpr Duration kOverdueRenewalDelay = 1s;

}  // namespace

bool Session::has_overdue_recall() const {
  return !recalls.empty() && get_time() - recalls.begin()->second.time > kRecallTimeout;
}

SessionTable::SessionTable(uint64_t term) : term_(term), inherited_lease_expiry_(get_time() + kSessionTerm) {}

void SessionTable::mirror(SessionId session_id, const proto::SessionRecord& record, bool is_inherited) {
  std::shared_ptr<Session>& session = sessions_[session_id];
  if (!session) {
    session = std::make_shared<Session>();
    session->expiry = get_time() + kSessionTerm;
  }
  session->is_dormant = record.is_dormant();
  if (is_inherited && !record.is_dormant()) unacknowledged_ids_.insert(session_id);
}

void SessionTable::remove(SessionId session_id) {
  if (const auto entry = sessions_.extract(session_id)) entry.mapped()->changed.notify_all();
  acknowledge_term(session_id);
}

std::shared_ptr<Session> SessionTable::find(SessionId session_id) const {
  const auto position = sessions_.find(session_id);
  return position == sessions_.end() ? nullptr : position->second;
}

bool SessionTable::has_expiring_session() const {
  return std::ranges::any_of(sessions_, [](const auto& entry) {
    return !entry.second->is_dormant && get_time() >= entry.second->expiry - kSessionTerm + kOverdueRenewalDelay;
  });
}

void SessionTable::acknowledge_term(SessionId session_id) {
  if (unacknowledged_ids_.erase(session_id) > 0 && unacknowledged_ids_.empty()) all_acknowledged_.notify_all();
}

Task<> SessionTable::wait_for_inherited_leases() {
  while (!unacknowledged_ids_.empty() && get_time() < inherited_lease_expiry_) {
    co_await all_acknowledged_.wait_until(inherited_lease_expiry_);
  }
}

proto::LeaseOrder SessionTable::make_order() {
  proto::LeaseOrder order;
  order.set_term(term_);
  order.set_sequence(++last_sequence_);
  return order;
}

uint64_t SessionTable::add_recall(SessionId session_id, InodeId inode_id, std::optional<Range> write_range) {
  proto::Recall recall;
  recall.set_inode_id(inode_id);
  *recall.mutable_order() = make_order();
  if (write_range) *recall.mutable_write_range() = to_message(*write_range);
  Session& session = get(session_id);
  session.recalls.emplace(last_sequence_, PendingRecall{std::move(recall), get_time()});
  session.changed.notify_all();
  return last_sequence_;
}

Order SessionTable::add_commit_request(SessionId session_id, InodeId inode_id) {
  const uint64_t sequence = add_recall(session_id, inode_id, kWholeFile);
  get(session_id).recalls.at(sequence).recall.set_keeps_leases(true);
  return {term_, sequence};
}

}  // namespace dcfs::metadata
