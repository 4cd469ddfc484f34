#include <bit>

#include "cluster/recovery/generation.h"
#include "cluster/recovery/lineage_succession.h"
#include "common/timeouts.h"
#include "metadata/leader/client_levels.h"
#include "metadata/leader/handlers/client_handlers.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/mutation.h"
#include "metadata/leader/orphan_holders.h"
#include "metadata/leader/revocation.h"
#include "metadata/state/sessions.h"

namespace dcfs::metadata {
namespace {

constexpr int kMaxRecallsPerResponse = 4096;
constexpr size_t kMaxHostNameLength = 255;

// Only a confirmed leader may say that a session is closed: a deposed one has not seen the newest sessions.
Task<Result<std::shared_ptr<Session>>> find_session(Leadership& leadership, const proto::RequestHeader& header) {
  if (!leadership.sessions.find(header.session_id())) {
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(header));
  }
  if (auto session = leadership.sessions.find(header.session_id())) co_return session;
  co_return make_session_closed_error(header.session_id());
}

bool is_extension_blocked(const Leadership& leadership, const Session& session) {
  return session.is_closing || !session.proposed_revocations.empty() || session.renewal_block_count > 0 ||
         !leadership.sessions.list_overdue_recalls(session).empty();
}

// `receipt_time` precedes the confirmation of leadership, and so the start of any later leader's term.
Task<Status> extend_session(Leadership& leadership, SessionId session_id, TimePoint receipt_time) {
  while (const std::shared_ptr<Session> session = leadership.sessions.find(session_id)) {
    if (leadership.evicted_client_ids.contains(session->client_id)) break;
    if (session->is_recorded_as_late) {
      DCFS_CO_RETURN_IF_ERROR(co_await leadership.resume_late_session(*session));
    } else if (session->is_dormant || session->is_becoming_dormant) {
      DCFS_CO_RETURN_IF_ERROR(co_await leadership.resume_session(session_id));
    } else if (is_extension_blocked(leadership, *session)) {
      co_await session->changed.wait_until(get_time() + timeouts::kSessionRenewalInterval);
    } else {
      leadership.sessions.extend(session_id, receipt_time);
      co_return Status();
    }
  }
  co_return make_session_closed_error(session_id);
}

// Returns true if a stored list of holders or of open orphans omits the session for any of `open_inode_ids`.
bool record_accesses(Leadership& leadership, SessionId session_id,
                     const google::protobuf::RepeatedField<uint64_t>& open_inode_ids) {
  bool is_omitted = find_incomplete_orphan_list(leadership, session_id, open_inode_ids) != 0;
  for (const InodeId inode_id : open_inode_ids) is_omitted |= record_inode_access(leadership, session_id, inode_id);
  return is_omitted;
}

// Returns once no such list omits the session for any of `open_inode_ids`.
Task<Status> protect_open_inodes(Leadership& leadership, SessionId session_id,
                                 const google::protobuf::RepeatedField<uint64_t>& open_inode_ids) {
  if (!record_accesses(leadership, session_id, open_inode_ids)) co_return Status();
  // That erases its list. Its next suspension stores a current one.
  while (const SessionId dormant_id = find_incomplete_orphan_list(leadership, session_id, open_inode_ids)) {
    proto::ShardCommand command;
    command.set_resume_session_id(dormant_id);
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  }
  co_return co_await erase_incomplete_holder_lists(leadership, session_id);
}

bool needs_pause_logged(const Leadership& leadership, const Session& session) {
  const bool is_pausing = session.pause_end_time != TimePoint::min();
  return is_pausing != session.is_pause_logged && leadership.has_feature(features::kLoggedPauses);
}

Task<Status> log_pause(Leadership& leadership, const Session& session) {
  if (!needs_pause_logged(leadership, session)) co_return Status();
  proto::ShardCommand command;
  command.mutable_header()->set_session_id(session.id);
  command.set_is_session_pausing(!session.is_pause_logged);
  co_return (co_await leadership.propose(std::move(command))).get_status();
}

Task<Status> confirm_renewal(Leadership& leadership, const Session& session,
                             const proto::RenewSession::Request& request) {
  const TimePoint receipt_time = get_time();
  const proto::RequestHeader& header = request.header();
  DCFS_CO_RETURN_IF_ERROR(co_await protect_open_inodes(leadership, header.session_id(), request.open_inode_ids()));
  DCFS_CO_RETURN_IF_ERROR(co_await log_pause(leadership, session));
  co_await leadership.sessions.wait_for_renewal_batch(session.expiry);
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(header));
  co_return co_await extend_session(leadership, header.session_id(), receipt_time);
}

void record_client_state(Leadership& leadership, Session& session, const proto::RenewSession::Request& request) {
  if (session.client_id == 0) session.client_id = request.client_id();
  session.max_feature_level = decode_feature_level(request.max_feature_level());
  if (request.write_progress_count() > session.write_progress_count) {
    // The first count that a leader receives may be as old as the inherited stall.
    if (session.write_progress_count > 0) session.inherited_recall_stall = 0s;
    session.write_progress_count = request.write_progress_count();
    session.last_write_progress_time = get_time();
    for (auto& [sequence, pending] : session.recalls) {
      if (pending.recall.has_write_range() &&
          std::ranges::binary_search(request.storing_inode_ids(), pending.recall.inode_id())) {
        pending.last_progress_time = get_time();
      }
    }
  }
  if (request.renewal_number() < session.renewal_number) return;
  session.renewal_number = request.renewal_number();
  leadership.sessions.set_relay(session, request.has_relay_id() ? std::optional(request.relay_id()) : std::nullopt);
  session.pause_end_time = request.is_pausing() ? get_time() + kMaxPauseDuration : TimePoint::min();
  session.page_invalidation_time = std::min<Duration>(request.page_invalidation_seconds() * 1s, kMaxPauseDuration);
  session.request_deadlines = request.request_deadlines();
  session.lock_wait_chains = request.lock_wait_chains();
  if (request.orphan_mark() < session.orphan_mark) return;
  session.record_open_inodes(request.open_inode_ids(), request.orphan_mark());
  session.first_pinned_stripe_id = request.first_pinned_stripe_id();
}

void describe_leader(const Leadership& leadership, Session& session, auto& response) {
  session.last_sent_mark = leadership.replica.get_applied_index();
  response.set_term(leadership.term);
  response.set_orphan_mark(session.last_sent_mark);
  response.set_leader_time_ns(get_time().time_since_epoch() / 1ns);
}

Task<Result<SessionId>> create_session(Leadership& leadership, const proto::OpenSession::Request& request) {
  const SessionId session_id = leadership.sessions.make_session_id();
  proto::ShardCommand command;
  command.set_open_session_id(session_id);
  command.set_opening_id(request.opening_id());
  command.set_credential_id(request.credential_id());
  if (leadership.has_feature(features::kClientIdentities)) command.set_client_id(request.client_id());
  command.set_host_name(request.host_name().substr(0, kMaxHostNameLength));
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  // Any other file that the client opens still has a link then.
  if (const std::shared_ptr<Session> session = leadership.sessions.find(session_id)) {
    session->max_feature_level = decode_feature_level(request.max_feature_level());
    session->record_open_inodes(request.open_inode_ids(), leadership.replica.get_applied_index());
  }
  co_return session_id;
}

Task<> erase_revocations(Leadership& leadership, SessionId session_id, uint64_t last_log_index) {
  proto::ShardCommand command;
  command.mutable_header()->set_session_id(session_id);
  command.set_acknowledged_revocation_index(last_log_index);
  std::ignore = co_await leadership.propose(std::move(command));  // Otherwise the next renewal proposes it again.
}

Task<> store_page_invalidation_time(Leadership& leadership, SessionId session_id, Duration time) {
  proto::ShardCommand command;
  command.mutable_header()->set_session_id(session_id);
  // Powers of two limit the number of commands while a cache fills.
  command.set_max_page_invalidation_seconds(
      std::min<uint32_t>(std::bit_ceil<uint32_t>(time / 1s), kMaxPauseDuration / 1s));
  std::ignore = co_await leadership.propose(std::move(command));  // Otherwise the next renewal proposes it again.
}

void list_recalls(const Leadership& leadership, SessionId session_id, const Session& session,
                  const proto::LeaseOrder& after, google::protobuf::RepeatedPtrField<proto::Recall>& recalls) {
  for (auto entry = session.recalls.upper_bound(after.term() == leadership.term ? after.sequence() : 0);
       entry != session.recalls.end() && recalls.size() < kMaxRecallsPerResponse; ++entry) {
    proto::Recall& recall = *recalls.Add() = entry->second.recall;
    recall.set_is_size_watched(leadership.size_watches.has_other_watcher(recall.inode_id(), session_id));
  }
}

bool is_log_stalled(const Leadership& leadership) {
  return !leadership.pending_proposal_numbers.empty() &&
         get_time() >= leadership.last_log_progress_time + timeouts::kSessionTerm;
}

void finish_renewal(Leadership& leadership, Session& session, const proto::RenewSession::Request& request,
                    proto::RenewSession::Response& response) {
  const SessionId session_id = session.id;
  if (request.acknowledged_term() >= leadership.term) leadership.sessions.acknowledge_term(session_id);
  if (request.is_dropping_pages()) leadership.sessions.extend_inherited_leases();
  if (session.page_invalidation_time > session.stored_page_invalidation_time &&
      leadership.has_feature(features::kPageInvalidationTime)) {
    leadership.scope.spawn(store_page_invalidation_time(leadership, session_id, session.page_invalidation_time));
  }

  describe_leader(leadership, session, response);
  response.set_revocation_count(session.revocation_count);
  for (const auto& [key, revocation] : session.revocations) {
    if (revocation.log_index() > request.acknowledged_revocation_index()) *response.add_revocations() = revocation;
  }
  if (response.revocations_size() < std::ssize(session.revocations)) {
    leadership.scope.spawn(erase_revocations(leadership, session_id, request.acknowledged_revocation_index()));
  }
  list_recalls(leadership, session_id, session, request.last_recall(), *response.mutable_recalls());
  response.set_session_count(leadership.sessions.get_sessions().size());
  // Without the cluster map the session's requests are refused, so this renewal must not postpone their timeouts.
  response.set_is_log_stalled(is_log_stalled(leadership) || leadership.cluster.get_map().get_epoch() == 0);
  const TimePoint cutoff_time = get_time() - timeouts::kNoProgressTimeout;
  // The flag makes waiting calls time out. A recall during a write outage can last as long as another shard's outage.
  const TimePoint outage_time =
      std::max(leadership.last_shard_timeout_time, leadership.sessions.get_last_write_outage_time());
  response.set_is_other_shard_unreachable(outage_time > cutoff_time &&
                                          leadership.cluster.get_last_election_wait_time() <= cutoff_time);
}

// Renews a session after the leadership has been confirmed. Returns false, without extending it, if that needs a wait.
bool try_renew_at_once(Leadership& leadership, Session& session, const proto::RenewSession::Request& request,
                       TimePoint receipt_time) {
  record_client_state(leadership, session, request);
  if (!check_client_level(leadership, session.max_feature_level).is_ok() || needs_pause_logged(leadership, session) ||
      record_accesses(leadership, session.id, request.open_inode_ids()) || session.is_recorded_as_late ||
      session.is_dormant || session.is_becoming_dormant || leadership.evicted_client_ids.contains(session.client_id) ||
      is_extension_blocked(leadership, session)) {
    return false;
  }
  leadership.size_watches.apply_renewal(request, request.acknowledged_term() >= leadership.term);
  leadership.sessions.extend(session.id, receipt_time);
  return true;
}

}  // namespace

Response<proto::OpenSession> handle_request(Leadership& leadership, const proto::OpenSession::Request& request) {
  const TimePoint receipt_time = get_time();
  if (request.opening_id() == 0) co_return make_error(ErrorCode::kInvalidArgument, "opening_id is 0");
  DCFS_CO_RETURN_IF_ERROR(check_not_evicted(leadership, request.client_id()));
  DCFS_CO_RETURN_IF_ERROR(check_client_level(leadership, decode_feature_level(request.max_feature_level())));
  if (const Lineage lineage = get_lineage(leadership.cluster.get_map());
      lineage.id != 0 && request.has_lineage_id() && !accepts_clients_of(lineage, request.lineage_id())) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the client has connected to the cluster of another `dcfs init`: mount or connect again");
  }
  if (read_shard_record(leadership.get_state()).awaits_repair()) {
    co_return make_error(ErrorCode::kUnavailable, "the recovery of shard {} has not finished", leadership.shard_id);
  }
  const KeyedMutex::Guard guard = co_await leadership.key_mutex.lock(make_key(Table::kSessions, request.opening_id()));
  SessionId session_id = leadership.sessions.find_opened_session(request.opening_id());
  if (session_id == 0) {
    DCFS_CO_ASSIGN_OR_RETURN(session_id, co_await create_session(leadership, request));
  } else {
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier({}));
  }
  DCFS_CO_RETURN_IF_ERROR(co_await protect_open_inodes(leadership, session_id, request.open_inode_ids()));
  DCFS_CO_RETURN_IF_ERROR(co_await extend_session(leadership, session_id, receipt_time));
  proto::OpenSession::Response response;
  response.set_session_id(session_id);
  describe_leader(leadership, leadership.sessions.get(session_id), response);
  co_return response;
}

Response<proto::RenewSession> handle_request(Leadership& leadership, const proto::RenewSession::Request& request) {
  const SessionId session_id = request.header().session_id();
  DCFS_CO_ASSIGN_OR_RETURN(const auto session, co_await find_session(leadership, request.header()));
  record_client_state(leadership, *session, request);
  DCFS_CO_RETURN_IF_ERROR(co_await close_session_if_outdated(leadership, session_id, *session));
  leadership.size_watches.apply_renewal(request, request.acknowledged_term() >= leadership.term);
  session->was_silent_before_renewal = leadership.sessions.is_silent(*session);
  ++session->running_renewal_count;
  const Status status = co_await confirm_renewal(leadership, *session, request);
  --session->running_renewal_count;
  DCFS_CO_RETURN_IF_ERROR(status);
  proto::RenewSession::Response response;
  finish_renewal(leadership, *session, request, response);
  co_return response;
}

Response<proto::RenewSessions> handle_request(Leadership& leadership, const proto::RenewSessions::Request& request) {
  const TimePoint receipt_time = get_time();
  if (request.session_ids_size() != request.renewals_size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} session_ids have {} renewals", request.session_ids_size(),
                         request.renewals_size());
  }
  std::vector<std::shared_ptr<Session>> sessions;
  TimePoint earliest_expiry = TimePoint::max();
  for (const SessionId session_id : request.session_ids()) {
    std::shared_ptr<Session> session = leadership.sessions.find(session_id);
    if (!session) continue;
    session->was_silent_before_renewal = session->expiry <= receipt_time && leadership.sessions.is_silent(*session);
    ++session->running_renewal_count;
    earliest_expiry = std::min(earliest_expiry, session->expiry);
    sessions.push_back(std::move(session));
  }
  co_await leadership.sessions.wait_for_renewal_batch(earliest_expiry);
  const Status status = co_await leadership.wait_for_read_barrier({});
  for (const std::shared_ptr<Session>& session : sessions) --session->running_renewal_count;
  DCFS_CO_RETURN_IF_ERROR(status);

  proto::RenewSessions::Response responses;
  proto::RenewSession::Request renewal;
  proto::RenewSession::Response response;
  for (const std::string& message : request.renewals()) {
    std::string& serialized_response = *responses.add_responses();
    if (!renewal.ParseFromString(message)) continue;
    const std::shared_ptr<Session> session = leadership.sessions.find(renewal.header().session_id());
    if (!session || !try_renew_at_once(leadership, *session, renewal, receipt_time)) continue;
    response.Clear();
    finish_renewal(leadership, *session, renewal, response);
    response.SerializeToString(&serialized_response);
  }
  co_return responses;
}

Response<proto::WaitForRecalledSessions> handle_request(Leadership& leadership,
                                                        const proto::WaitForRecalledSessions::Request& request) {
  const TimePoint deadline = get_time() + std::min<Duration>(request.wait_ms() * 1ms, timeouts::kMaxLongPollDuration);
  const std::vector<SessionId> session_ids =
      co_await leadership.sessions.get_relays().take_recalled_sessions(request.relay_id(), deadline);
  proto::WaitForRecalledSessions::Response response;
  response.mutable_session_ids()->Assign(session_ids.begin(), session_ids.end());
  co_return response;
}

Response<proto::CloseSession> handle_request(Leadership& leadership, const proto::CloseSession::Request& request) {
  if (request.may_have_lost_writes()) co_await revoke_locks_before_closure(leadership, request.header().session_id());
  proto::ShardCommand command;
  command.set_close_session_id(request.header().session_id());
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  co_return proto::CloseSession::Response();
}

Response<proto::WaitForRecalls> handle_request(Leadership& leadership, const proto::WaitForRecalls::Request& request) {
  if (request.after().term() > leadership.term) {
    co_return make_error(ErrorCode::kNotLeader, "term {} is over: the client has seen term {}", leadership.term,
                         request.after().term());
  }
  DCFS_CO_ASSIGN_OR_RETURN(const auto session, co_await find_session(leadership, request.header()));
  const bool is_same_term = request.after().term() == leadership.term;
  const TimePoint deadline = get_time() + std::min<Duration>(request.wait_ms() * 1ms, timeouts::kMaxLongPollDuration);
  while (is_same_term && session->recalls.upper_bound(request.after().sequence()) == session->recalls.end()) {
    if (!co_await session->changed.wait_until(deadline)) break;
    DCFS_CO_RETURN_IF_ERROR(co_await find_session(leadership, request.header()));
  }
  proto::WaitForRecalls::Response response;
  response.set_term(leadership.term);
  list_recalls(leadership, request.header().session_id(), *session, request.after(), *response.mutable_recalls());
  co_return response;
}

// A release that a deposed leader swallows costs only another recall, so leadership is not confirmed.
Response<proto::ReleaseLeases> handle_request(Leadership& leadership, const proto::ReleaseLeases::Request& request) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto session, co_await find_session(leadership, request.header()));
  const SessionId session_id = request.header().session_id();
  proto::ShardCommand command;
  command.mutable_header()->set_session_id(session_id);
  for (const proto::Recall& release : request.releases()) {
    if (release.request_id() != 0) {
      if (release.order().term() == leadership.term) session->record_confirmation(release.order().sequence());
      continue;
    }
    leadership.write_leases.record_answer(session_id, release);
    if (release.order().term() == leadership.term) leadership.size_watches.record_answer(session_id, release);
    leadership.size_watches.add(release.inode_id(), session_id, release.watch_listing(), release.is_executed());
    if (release.keeps_leases()) continue;
    leadership.read_leases.release(release.inode_id(), session_id, to_order(release.order()));
    if (leadership.write_leases.covers_lease(session_id, release)) {
      *command.mutable_release_write_leases()->add_releases() = release;
    }
  }
  if (command.has_release_write_leases()) {
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  }
  co_return proto::ReleaseLeases::Response();
}

}  // namespace dcfs::metadata
