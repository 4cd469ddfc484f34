#include "metadata/leader/tables/session_table.h"

#include <algorithm>
#include <ranges>

#include "cluster/access/team_credentials.h"
#include "common/timeouts.h"

namespace dcfs::metadata {
namespace {

using timeouts::kSessionTerm;

constexpr Duration kMinAbsence = 5min;
constexpr Duration kMaxUnstoredAbsence = 5s;
constexpr Duration kMinRenewalBatchInterval = timeouts::kSessionRenewalInterval / 50;
// The earlier leader may have caused the silence, so a client has the rest of a term to find the new one.
constexpr Duration kMaxInheritedSilence = kSessionTerm - timeouts::kFailoverTime;
constexpr Duration kMaxInheritedRecallStall = timeouts::kRecallProgressTimeout - timeouts::kFailoverTime;
constexpr size_t kMaxExposureCount = 16384;
constexpr uint64_t kMappingSequenceFactor = uint64_t{1} << 20;

}  // namespace

constexpr Duration kMaxPauseDuration = timeouts::kRecallProgressTimeout - kSessionTerm;
constexpr Duration kMinLateSilence = timeouts::kSessionRenewalInterval * 3 / 2;

bool is_mapping_order(const proto::LeaseOrder& order) { return order.sequence() % kMappingSequenceFactor == 0; }

void Session::record_exposure(InodeId inode_id) {
  exposures[inode_id] = last_sent_mark;
  // The exposures of an expired session replace its revoked read leases, which took more memory.
  if (exposures.size() <= kMaxExposureCount || is_expired()) return;
  last_untracked_inode_id = std::max(last_untracked_inode_id, exposures.rbegin()->first);
  exposures.clear();
  untracked_mark = last_sent_mark;
}

void Session::record_open_inodes(const google::protobuf::RepeatedField<uint64_t>& inode_ids, uint64_t mark) {
  open_inode_ids.assign(inode_ids.begin(), inode_ids.end());
  if (std::exchange(orphan_mark, mark) == mark) return;
  std::erase_if(exposures, [mark](const auto& entry) { return entry.second < mark; });
  if (untracked_mark < mark) last_untracked_inode_id = 0;
}

void Session::record_confirmation(uint64_t sequence) {
  const auto entry = recalls.find(sequence);
  if (entry == recalls.end() || entry->second.recall.request_id() == 0) return;
  recalls.erase(entry);
  call_confirmed.notify_all();
}

bool Session::may_have_opened(InodeId inode_id, const proto::OrphanRecord& orphan) const {
  if (exposures.contains(inode_id)) return true;
  return inode_id <= last_untracked_inode_id && orphan.log_index() > get_known_orphan_mark() &&
         (!orphan.has_holders() || std::ranges::count(orphan.holders().session_ids(), id) > 0);
}

bool Session::may_have_listed(InodeId inode_id) const {
  if (renewal_number > 0) return std::ranges::binary_search(open_inode_ids, inode_id);
  return exposures.contains(inode_id) || inode_id <= last_untracked_inode_id;
}

std::vector<InodeId> Session::get_listed_inodes() const {
  std::vector<InodeId> inode_ids = open_inode_ids;
  if (renewal_number == 0) std::ranges::copy(std::views::keys(exposures), std::back_inserter(inode_ids));
  return inode_ids;
}

SessionTable::SessionTable(uint64_t term, const ClusterClient& cluster)
    : term_(term), cluster_(cluster), inherited_lease_expiry_(get_time() + kSessionTerm) {}

void SessionTable::mirror(SessionId session_id, const proto::SessionRecord& record) {
  std::shared_ptr<Session>& session = sessions_[session_id];
  if (!session) {
    session = std::make_shared<Session>();
    session->id = session_id;
    session->host_name = record.host_name();
    session->credential_id = record.credential_id();
    session->opening_id = record.opening_id();
    session->is_placeholder = record.is_placeholder();
    session->client_id = record.client_id();
    session_index_[session_id] = session;
    ids_by_opening_id_[session->opening_id] = session_id;
    session->expiry = get_time() + kSessionTerm;
    session->last_renewal_time = session->last_write_progress_time = get_time();
  }
  session->is_dormant = record.is_dormant();
  session->is_pause_logged = record.is_pausing();
  session->stored_absence = record.exposed_inodes().absence_seconds() * 1s;
  session->stored_page_invalidation_time = record.max_page_invalidation_seconds() * 1s;
  if (record.is_closing()) session->is_closing = session->has_unfinished_closure = true;
  mark_irregular(*session);
}

void SessionTable::mark_irregular(Session& session) {
  irregular_sessions_.try_emplace(session.id, session_index_.at(session.id));
  if (!session.renewal_slot_index) return;
  const RenewalSlot& moved_slot = renewal_slots_[*session.renewal_slot_index] = renewal_slots_.back();
  moved_slot.session->renewal_slot_index = session.renewal_slot_index;
  renewal_slots_.pop_back();
  session.renewal_slot_index.reset();
}

const std::map<SessionId, std::shared_ptr<Session>>& SessionTable::collect_irregular_sessions() {
  const TimePoint cutoff_time = get_time() - kMinLateSilence;
  for (auto entry = irregular_sessions_.begin(); entry != irregular_sessions_.end();) {
    Session& session = *entry->second;
    if (session.last_renewal_time <= cutoff_time || !session.recalls.empty() || session.inherited_recall_stall > 0s ||
        session.is_closing) {
      ++entry;
      continue;
    }
    session.renewal_slot_index = renewal_slots_.size();
    renewal_slots_.push_back({session.last_renewal_time, &session});
    entry = irregular_sessions_.erase(entry);
  }
  for (size_t index = renewal_slots_.size(); index-- > 0;) {
    if (renewal_slots_[index].last_renewal_time <= cutoff_time) mark_irregular(*renewal_slots_[index].session);
  }
  return irregular_sessions_;
}

void SessionTable::inherit(SessionId session_id, const proto::SessionRecord& record,
                           const LateSessions& late_sessions) {
  mirror(session_id, record);
  Session& session = get(session_id);
  session.absence = session.stored_absence;
  if (const Duration time = session.stored_page_invalidation_time - session.stored_absence; time > 0s) {
    page_invalidations_[session_id] = {(record.is_dormant() ? start_time_ : session.expiry) + time,
                                       /*is_inherited=*/true};
  }
  if (const auto entry = late_sessions.recall_stalls.find(session_id); entry != late_sessions.recall_stalls.end()) {
    session.inherited_recall_stall = std::min(entry->second, kMaxInheritedRecallStall);
  }
  const auto entry = late_sessions.unrenewed.find(session_id);
  if (!record.is_dormant() && entry == late_sessions.unrenewed.end()) {
    if (record.is_pausing()) session.pause_end_time = start_time_ + kMaxPauseDuration;
    unacknowledged_ids_.insert(session_id);
    return;
  }
  const auto late = record.is_dormant() ? LateSessions::Unrenewed{start_time_, kSessionTerm} : entry->second;
  session.expiry = late.expiry;
  // A silent session must have expired.
  session.last_renewal_time =
      std::max(session.last_renewal_time - std::min(late.silence, kMaxInheritedSilence), late.expiry - kSessionTerm);
  if (!session.is_expired()) late_session_expiries_.emplace(session_id, late.expiry);
}

void SessionTable::extend(SessionId session_id, TimePoint receipt_time) {
  Session& session = get(session_id);
  // The client may use its old leases until it acknowledges the term.
  if (late_session_expiries_.erase(session_id) > 0 && !session.is_expired()) unacknowledged_ids_.insert(session_id);
  session.expiry = std::max(session.expiry, receipt_time + kSessionTerm);
  session.last_renewal_time = get_time();
  if (session.renewal_slot_index)
    renewal_slots_[*session.renewal_slot_index].last_renewal_time = session.last_renewal_time;
  session.absence = 0s;
}

void SessionTable::remove(SessionId session_id) {
  if (const auto entry = sessions_.extract(session_id)) {
    set_relay(*entry.mapped(), std::nullopt);
    mark_irregular(*entry.mapped());
    irregular_sessions_.erase(session_id);
    session_index_.erase(session_id);
    ids_by_opening_id_.erase(entry.mapped()->opening_id);
    entry.mapped()->changed.notify_all();
  }
  page_invalidations_.erase(session_id);
  acknowledge_term(session_id);
}

SessionId SessionTable::make_session_id() const {
  SessionId session_id = 0;
  while (session_id == 0 || sessions_.contains(session_id)) session_id = get_random()();
  return session_id;
}

SessionId SessionTable::find_opened_session(uint64_t opening_id) const {
  const auto entry = ids_by_opening_id_.find(opening_id);
  return entry == ids_by_opening_id_.end() ? 0 : entry->second;
}

std::shared_ptr<Session> SessionTable::find(SessionId session_id) const {
  const auto position = session_index_.find(session_id);
  return position == session_index_.end() ? nullptr : position->second;
}

bool SessionTable::postpone_transfer() {
  const TimePoint now = get_time();
  if (std::exchange(last_transfer_request_time_, now) < now - kSessionTerm)
    transfer_deadline_ = now + kSessionTerm + timeouts::kSessionRenewalInterval;
  return now < transfer_deadline_ && std::ranges::any_of(
                                         sessions_,
                                         [this](const auto& entry) {
                                           return !entry.second->is_dormant &&
                                                  get_silence(*entry.second) >= 2 * timeouts::kSessionRenewalInterval;
                                         });
}

Duration SessionTable::get_silence(const Session& session) const {
  if (session.running_renewal_count > 0 || get_time() < session.pause_end_time) return 0s;
  // The clock is read first, so that a stall within this function is not counted.
  const TimePoint now = get_time();
  const TimePoint stall_end = stall_detector_.get_last_stall_end();
  return now - std::max(session.last_renewal_time, stall_end == initial_stall_end_ ? TimePoint::min() : stall_end);
}

TimePoint SessionTable::get_last_write_stall_end() const {
  return std::max(stall_detector_.get_last_stall_end(), cluster_.get_last_election_wait_time());
}

void SessionTable::detect_write_outage() {
  const auto is_late = [cutoff_time = get_time() - kSessionTerm](const PendingRecall& pending) {
    return pending.recall.has_write_range() && !pending.is_optional && pending.time <= cutoff_time;
  };
  const auto has_late_recall = [&](const std::shared_ptr<Session>& session) {
    return session->inherited_recall_stall > 0s || std::ranges::any_of(std::views::values(session->recalls), is_late);
  };
  if (std::ranges::none_of(std::views::values(collect_irregular_sessions()), has_late_recall)) return;
  const ClusterMap& map = cluster_.get_map();
  if (std::exchange(scanned_epoch_, map.get_epoch()) != map.get_epoch()) {
    map.get_groups().visit_changes(0, [&](const proto::GroupRecord& group) {
      has_writable_group_ = map.is_group_writable(group);
      return !has_writable_group_;
    });
  }
  if (!has_writable_group_) last_write_outage_time_ = get_time();
}

Duration SessionTable::get_time_without_write_progress(const Session& session) const {
  const TimePoint now = get_time();
  return now - std::max(session.last_write_progress_time, get_last_write_stall_end());
}

bool SessionTable::is_silent(const Session& session) const { return get_silence(session) >= kSessionTerm; }

// Failovers and stalls restart the silence, and may be more frequent than kMinAbsence.
bool SessionTable::is_absent(const Session& session) const {
  return get_silence(session) >= (session.absence >= kMinAbsence ? kSessionTerm : kMinAbsence);
}

bool SessionTable::has_revoked_credential(const Session& session) const {
  return session.credential_id != 0 && !is_reversibly_denied(session) &&
         find_active_credential(cluster_.get_map(), session.credential_id).get_code() == ErrorCode::kPermissionDenied;
}

bool SessionTable::is_reversibly_denied(const Session& session) const {
  if (session.credential_id == 0 && !session.is_placeholder) return false;
  // Without a map, the state is unknown.
  if (cluster_.get_map().get_epoch() == 0) return !session.is_placeholder;
  // It stands for the clients of all credentials.
  if (session.is_placeholder) {
    return std::ranges::any_of(std::views::values(cluster_.get_map().get_credentials().get_records()),
                               [](const auto& record) { return record.state() == proto::CredentialRecord::SUSPENDED; });
  }
  const proto::CredentialRecord* credential = cluster_.get_map().get_credentials().find(session.credential_id);
  return credential != nullptr && (credential->state() == proto::CredentialRecord::EXPIRED ||
                                   credential->state() == proto::CredentialRecord::SUSPENDED);
}

bool SessionTable::awaits_credential(const Session& session) const {
  return is_reversibly_denied(session) || session.last_denial_time > get_time() - kMinAbsence;
}

void SessionTable::advance_absences(Duration interval) {
  for (const auto& [session_id, session] : collect_irregular_sessions()) {
    if (is_reversibly_denied(*session)) session->last_denial_time = get_time();
    if (is_silent(*session)) session->absence += interval;
  }
}

bool SessionTable::needs_suspension(const Session& session) const {
  const bool is_record_outdated =
      session.stored_absence < kMinAbsence && session.absence >= session.stored_absence + kMaxUnstoredAbsence;
  return is_silent(session) && (!session.is_dormant || is_record_outdated);
}

// The calls that waited at the earlier leader arrive soon after the failover. A later recall starts a new wait.
Duration SessionTable::get_recall_stall(const Session& session, const PendingRecall& pending) const {
  if (pending.is_optional) return 0s;
  const TimePoint now = get_time();
  const TimePoint stall_end = std::max(get_last_write_stall_end(),
                                       pending.recall.has_write_range() ? last_write_outage_time_ : TimePoint::min());
  const bool continues_wait = pending.recall.has_write_range() && stall_end == initial_stall_end_ &&
                              pending.time < start_time_ + timeouts::kCallTimeout;
  return now - std::max(pending.last_progress_time, stall_end) + (continues_wait ? session.inherited_recall_stall : 0s);
}

Duration SessionTable::get_write_recall_stall(const Session& session) const {
  Duration stall{};
  for (const auto& [sequence, pending] : session.recalls) {
    if (pending.recall.has_write_range()) stall = std::max(stall, get_recall_stall(session, pending));
  }
  return stall;
}

std::vector<proto::Recall> SessionTable::list_overdue_recalls(const Session& session) const {
  std::vector<proto::Recall> recalls;
  const TimePoint cutoff_time = get_time() - timeouts::kRecallProgressTimeout + session.inherited_recall_stall;
  for (const auto& [sequence, pending] : session.recalls) {
    if (pending.time > cutoff_time) break;
    if (get_recall_stall(session, pending) >= timeouts::kRecallProgressTimeout) recalls.push_back(pending.recall);
  }
  return recalls;
}

void SessionTable::set_relay(Session& session, std::optional<ServerId> relay_id) {
  if (session.relay_id == relay_id) return;
  if (session.relay_id) relays_.remove_session(*session.relay_id, session.id);
  session.relay_id = relay_id;
}

void SessionTable::announce_recalls(Session& session) {
  session.changed.notify_all();
  if (session.relay_id) relays_.add_recalled_session(*session.relay_id, session.id);
}

Task<> SessionTable::wait_for_renewal_batch(TimePoint expiry) {
  const TimePoint now = get_time();
  if (!unacknowledged_ids_.empty() || expiry < now + kSessionTerm / 2) co_return;
  if (renewal_batch_time_ < now) renewal_batch_time_ = std::max(now, renewal_batch_time_ + kMinRenewalBatchInterval);
  if (renewal_batch_time_ > now) co_await sleep_until(renewal_batch_time_);
}

void SessionTable::acknowledge_term(SessionId session_id) {
  if (const auto entry = page_invalidations_.find(session_id);
      entry != page_invalidations_.end() && entry->second.is_inherited) {
    page_invalidations_.erase(entry);
  }
  const size_t erased_count = unacknowledged_ids_.erase(session_id) + late_session_expiries_.erase(session_id);
  if (erased_count > 0 && unacknowledged_ids_.empty()) all_acknowledged_.notify_all();
}

Task<> SessionTable::wait_for_inherited_leases() {
  while (get_time() < inherited_lease_expiry_) {
    TimePoint expiry = inherited_lease_expiry_;
    if (unacknowledged_ids_.empty()) {
      if (late_session_expiries_.empty()) co_return;
      expiry = std::ranges::max(std::views::values(late_session_expiries_));
      if (get_time() >= expiry) co_return;
    }
    co_await all_acknowledged_.wait_until(expiry);
  }
}

void SessionTable::extend_inherited_leases() {
  if (get_time() >= inherited_lease_expiry_) return;
  inherited_lease_expiry_ = std::min(get_time() + kSessionTerm, start_time_ + timeouts::kRecallProgressTimeout);
}

void SessionTable::record_revocation(SessionId session_id) {
  const Session& session = get(session_id);
  const TimePoint end_time = session.expiry + session.page_invalidation_time;
  if (session.page_invalidation_time == 0s || end_time <= get_time()) return;
  PageInvalidation& invalidation = page_invalidations_.try_emplace(session_id, end_time).first->second;
  invalidation = {std::max(invalidation.end_time, end_time)};
}

Task<> SessionTable::wait_for_page_invalidations(InodeId inode_id, SessionId requester_id) {
  const auto may_have_pages = [&](const auto& entry) {
    return entry.first != requester_id && get(entry.first).may_have_listed(inode_id);
  };
  while (true) {
    std::erase_if(page_invalidations_, [](const auto& entry) { return entry.second.end_time <= get_time(); });
    if (std::ranges::none_of(page_invalidations_, may_have_pages)) co_return;
    co_await sleep_for(timeouts::kRetryDelay);
  }
}

proto::LeaseOrder SessionTable::make_order() {
  proto::LeaseOrder order;
  order.set_term(term_);
  do {
    order.set_sequence(++last_sequence_);
  } while (is_mapping_order(order));
  return order;
}

proto::LeaseOrder SessionTable::make_mapping_order() {
  proto::LeaseOrder order = make_order();
  last_sequence_ = align_up(last_sequence_, kMappingSequenceFactor);
  order.set_sequence(last_sequence_);
  return order;
}

uint64_t SessionTable::add_recall(SessionId session_id, InodeId inode_id, std::optional<Range> write_range) {
  proto::Recall recall;
  recall.set_inode_id(inode_id);
  *recall.mutable_order() = make_order();
  if (write_range) *recall.mutable_write_range() = write_range->to_proto();
  Session& session = get(session_id);
  session.recalls.emplace(last_sequence_, PendingRecall{std::move(recall), get_time()});
  mark_irregular(session);
  announce_recalls(session);
  return last_sequence_;
}

Order SessionTable::add_commit_request(SessionId session_id, InodeId inode_id) {
  const uint64_t sequence = add_recall(session_id, inode_id, kWholeFile);
  get(session_id).recalls.at(sequence).recall.set_keeps_leases(true);
  return {term_, sequence};
}

uint64_t SessionTable::add_confirmation_request(SessionId session_id, uint64_t request_id) {
  const uint64_t sequence = add_recall(session_id, /*inode_id=*/0, std::nullopt);
  PendingRecall& pending = get(session_id).recalls.at(sequence);
  pending.recall.set_request_id(request_id);
  pending.is_optional = true;
  return sequence;
}

}  // namespace dcfs::metadata
