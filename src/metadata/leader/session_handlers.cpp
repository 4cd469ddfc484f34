#include "metadata/leader/handlers.h"
#include "metadata/leader/mutation.h"
#include "metadata/state/sessions.h"

namespace dcfs::metadata {
namespace {

constexpr Duration kMaxPollDuration = 1min;
constexpr int kMaxRecallsPerResponse = 4096;

// Only a confirmed leader may say that a session is closed: a deposed one has not seen the newest sessions.
Task<Result<std::shared_ptr<Session>>> find_session(Leadership& leadership, const proto::RequestHeader& header) {
  if (!leadership.sessions.find(header.session_id())) {
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.confirm(header));
  }
  if (auto session = leadership.sessions.find(header.session_id())) co_return session;
  co_return make_session_closed_error(header.session_id());
}

bool may_be_dormant(const std::shared_ptr<Session>& session) {
  return session && (session->is_dormant || session->is_becoming_dormant);
}

// `receipt_time` precedes the confirmation of leadership, and so the start of any later leader's term.
Task<Result<std::shared_ptr<Session>>> extend_session(Leadership& leadership, SessionId session_id,
                                                      TimePoint receipt_time) {
  while (may_be_dormant(leadership.sessions.find(session_id))) {
    proto::ShardCommand command;
    command.set_resume_session_id(session_id);
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  }
  std::shared_ptr<Session> session = leadership.sessions.find(session_id);
  if (!session) co_return make_session_closed_error(session_id);
  if (session->is_closing || session->has_overdue_recall()) {
    co_return make_error(ErrorCode::kUnavailable, "session {} is about to be closed", session_id);
  }
  session->expiry = std::max(session->expiry, receipt_time + kSessionTerm);
  co_return session;
}

}  // namespace

Response<proto::OpenSession> handle_request(Leadership& leadership, const proto::OpenSession::Request& request) {
  const TimePoint receipt_time = get_time();
  const SessionId session_id = request.header().session_id();
  if (session_id == 0) co_return make_error(ErrorCode::kInvalidArgument, "session_id is 0");
  if (read_shard_record(leadership.get_state()).awaits_repair()) {
    co_return make_error(ErrorCode::kUnavailable, "the recovery of shard {} has not finished", leadership.shard_id);
  }
  proto::ShardCommand command;
  command.set_open_session_id(session_id);
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  DCFS_CO_RETURN_IF_ERROR(co_await extend_session(leadership, session_id, receipt_time));
  proto::OpenSession::Response response;
  response.set_term(leadership.term);
  co_return response;
}

Response<proto::RenewSession> handle_request(Leadership& leadership, const proto::RenewSession::Request& request) {
  const TimePoint receipt_time = get_time();
  const SessionId session_id = request.header().session_id();
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.confirm(request.header()));
  DCFS_CO_ASSIGN_OR_RETURN(const auto session, co_await extend_session(leadership, session_id, receipt_time));
  if (request.acknowledged_term() >= leadership.term) leadership.sessions.acknowledge_term(session_id);
  if (request.orphan_mark() >= session->orphan_mark) {
    session->orphan_mark = request.orphan_mark();
    session->open_inode_ids.assign(request.open_inode_ids().begin(), request.open_inode_ids().end());
  }
  proto::RenewSession::Response response;
  response.set_term(leadership.term);
  response.set_orphan_mark(leadership.replica.get_applied_index());
  response.set_revocation_count(session->revocation_count);
  co_return response;
}

Response<proto::CloseSession> handle_request(Leadership& leadership, const proto::CloseSession::Request& request) {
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
  const uint64_t after_sequence = is_same_term ? request.after().sequence() : 0;
  const TimePoint deadline = get_time() + std::min<Duration>(request.wait_ms() * 1ms, kMaxPollDuration);
  while (is_same_term && session->recalls.upper_bound(after_sequence) == session->recalls.end()) {
    if (!co_await session->changed.wait_until(deadline)) break;
    DCFS_CO_RETURN_IF_ERROR(co_await find_session(leadership, request.header()));
  }
  proto::WaitForRecalls::Response response;
  response.set_term(leadership.term);
  for (auto entry = session->recalls.upper_bound(after_sequence);
       entry != session->recalls.end() && response.recalls_size() < kMaxRecallsPerResponse; ++entry) {
    *response.add_recalls() = entry->second.recall;
  }
  co_return response;
}

// A release that a deposed leader swallows costs only another recall, so leadership is not confirmed.
Response<proto::ReleaseLeases> handle_request(Leadership& leadership, const proto::ReleaseLeases::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await find_session(leadership, request.header()));
  const SessionId session_id = request.header().session_id();
  proto::ShardCommand command;
  command.mutable_header()->set_session_id(session_id);
  for (const proto::Recall& release : request.releases()) {
    leadership.write_leases.record_answer(session_id, release);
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
