#include "metadata/leader/mutation.h"

#include "metadata/state/sessions.h"

namespace dcfs::metadata {
namespace {

// An error that the leader found by itself goes through the log as well. That makes it linearizable, and keeps a
// delayed copy of the request from succeeding after the client has seen it fail.
Task<Result<proto::Outcome>> record_failure(Leadership& leadership, const proto::RequestHeader& header, Status error) {
  if (read_outcome(leadership.get_state(), header)) co_return error;
  proto::ShardCommand command = make_command(header);
  *command.mutable_record_failure() = make_failure_outcome(error);
  co_return co_await leadership.propose(std::move(command));
}

Task<Result<proto::Outcome>> run_attempts(Leadership& leadership, const proto::RequestHeader& header,
                                          const MutationAttempt& attempt) {
  while (true) {
    DCFS_CO_RETURN_IF_ERROR(leadership.check_deadline(header));
    Result<proto::Outcome> result = co_await attempt();
    if (result.get_code() != ErrorCode::kStaleVersion) co_return result;
    co_await yield_now();
  }
}

}  // namespace

Task<Result<proto::Outcome>> run_mutation(Leadership& leadership, const proto::RequestHeader& header,
                                          MutationAttempt attempt) {
  if (header.session_id() == 0) co_return make_error(ErrorCode::kInvalidArgument, "a mutation has session_id 0");
  if (!leadership.sessions.find(header.session_id())) {
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(header));
  }
  std::optional<KeyedMutex::Guard> guard;
  if (header.request_id() != 0) {
    guard.emplace(co_await leadership.key_mutex.lock(make_outcome_key(header)));
    if (auto outcome = read_outcome(leadership.get_state(), header)) co_return to_result(*std::move(outcome));
  }
  if (const std::shared_ptr<Session> session = leadership.sessions.find(header.session_id())) {
    for (const InodeId inode_id : header.unlisted_open_inode_ids()) session->record_exposure(inode_id);
  }
  Result<proto::Outcome> result = co_await run_attempts(leadership, header, attempt);
  if (is_final_error(result.get_code())) co_return co_await record_failure(leadership, header, result.get_status());
  if (result.get_code() == ErrorCode::kTimeout) {  // Of a call to another shard. The client retries kUnavailable.
    co_return Status(ErrorCode::kUnavailable, result.get_status().get_message());
  }
  co_return result;
}

proto::ShardCommand make_command(const proto::RequestHeader& header) {
  proto::ShardCommand command;
  *command.mutable_header() = header;
  return command;
}

proto::LeasedAttributes lease_outcome_attributes(Leadership& leadership, const proto::Attributes& attributes,
                                                 SessionId session_id) {
  const auto inode = read_inode(leadership.get_state(), attributes.inode_id());
  if (inode.is_ok() && inode->attributes().version() == attributes.version()) {
    return leadership.lease_attributes(attributes, session_id);
  }
  return leadership.expose_attributes(attributes, session_id);
}

}  // namespace dcfs::metadata
