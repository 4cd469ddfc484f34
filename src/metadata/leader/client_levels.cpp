#include "metadata/leader/client_levels.h"

#include "metadata/state/sessions.h"

namespace dcfs::metadata {

Status check_client_level(const Leadership& leadership, FeatureLevel client_level) {
  const uint64_t min_level = leadership.cluster.get_map().get_settings().min_client_level;
  if (client_level.number >= min_level) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the client supports feature level {}, but the minimum client level is {}: upgrade dcfs on this host",
      client_level.number, min_level);
}

Status check_may_acquire_write_lease(const Leadership& leadership, SessionId session_id) {
  const std::shared_ptr<Session> session = leadership.sessions.find(session_id);
  const Status status = session ? check_client_level(leadership, session->max_feature_level) : Status();
  return status.is_ok() ? status : Status(ErrorCode::kIoError, status.get_message());
}

Status convert_error_for_client(const Leadership& leadership, const proto::RequestHeader& header, Status error) {
  const std::shared_ptr<Session> session = leadership.sessions.find(header.session_id());
  if (!session || session->max_feature_level.has_feature(features::kVolumes)) return error;
  if (error.get_code() == ErrorCode::kQuotaExceeded) return {ErrorCode::kNoSpace, error.get_message()};
  if (error.get_code() == ErrorCode::kCrossVolume) return {ErrorCode::kUnsupported, error.get_message()};
  return error;
}

Task<Status> close_session_if_outdated(Leadership& leadership, SessionId session_id, Session& session) {
  if (check_client_level(leadership, session.max_feature_level).is_ok()) co_return Status();
  while (session.write_leased_file_count == 0 && !session.is_expired()) co_await sleep_until(session.expiry);
  if (session.write_leased_file_count > 0) {
    scan_prefix(leadership.get_state(), make_key(Table::kWriteLeases, session_id), [&](std::string_view key, auto) {
      leadership.write_leases.recall(get_key_id(key, 1), kWholeFile, /*requester_id=*/0);
    });
    co_return Status();
  }
  session.is_closing = true;
  proto::ShardCommand command;
  command.set_close_session_id(session_id);
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  co_return make_session_closed_error(session_id);
}

}  // namespace dcfs::metadata
