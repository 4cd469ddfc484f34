#include "metadata/leader/handlers/client_handlers.h"

#include "metadata/leader/revocation.h"

namespace dcfs::metadata {
namespace {

constexpr int kMaxFilesPerResponse = 256;

Status check_client_id(const Leadership& leadership, ClientId client_id) {
  if (client_id == 0) return {ErrorCode::kInvalidArgument, "client_id is 0"};
  if (leadership.has_feature(features::kClientIdentities)) return {};
  return make_error(ErrorCode::kUnavailable, "shard {} is below feature level {}", leadership.shard_id,
                    features::kClientIdentities.level);
}

std::vector<std::shared_ptr<Session>> list_sessions(const Leadership& leadership, ClientId client_id) {
  std::vector<std::shared_ptr<Session>> sessions;
  for (const auto& [session_id, session] : leadership.sessions.get_sessions()) {
    if (session->client_id == client_id) sessions.push_back(session);
  }
  return sessions;
}

// Returns the first kMaxFilesPerResponse files after `after_inode_id`, without their ids and paths.
std::map<InodeId, proto::InspectClient::File> list_files(const Leadership& leadership,
                                                         const std::vector<std::shared_ptr<Session>>& sessions,
                                                         InodeId after_inode_id) {
  std::map<InodeId, proto::InspectClient::File> files;
  for (const std::shared_ptr<Session>& session : sessions) {
    const std::vector<InodeId>& open_ids = session->open_inode_ids;
    auto open_id = std::ranges::upper_bound(open_ids, after_inode_id);
    for (int count = 0; count < kMaxFilesPerResponse && open_id != open_ids.end(); ++count)
      files.try_emplace(*open_id++);
    for (const Table table : {Table::kWriteLeases, Table::kSessionLocks}) {
      int count = 0;
      leadership.get_state().scan(make_key(table, session->id, after_inode_id) + '\0',
                                  make_prefix_end(make_key(table, session->id)), [&](std::string_view key, auto) {
                                    proto::InspectClient::File& file = files[get_key_id(key, 1)];
                                    table == Table::kWriteLeases ? file.set_has_write_lease(true)
                                                                 : file.set_has_locks(true);
                                    return ++count < kMaxFilesPerResponse;
                                  });
    }
  }
  while (std::cmp_greater(files.size(), kMaxFilesPerResponse)) files.erase(std::prev(files.end()));
  return files;
}

// Until then, the client or its kernel can still use the session's leases and locks.
TimePoint get_last_use_time(const Session& session) {
  return session.expiry + std::max(session.page_invalidation_time, session.stored_page_invalidation_time);
}

Task<Status> close_expired_session(Leadership& leadership, Session& session) {
  while (get_time() < get_last_use_time(session)) co_await sleep_until(get_last_use_time(session));
  session.is_closing = true;
  co_await revoke_locks_before_closure(leadership, session.id);
  std::vector<InodeId> leased_inode_ids;
  scan_prefix(leadership.get_state(), make_key(Table::kWriteLeases, session.id),
              [&](std::string_view key, auto) { leased_inode_ids.push_back(get_key_id(key, 1)); });
  proto::ShardCommand command;
  command.set_close_session_id(session.id);
  // Each command releases a limited number of locks and leases.
  while (leadership.sessions.find(session.id)) DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(command));
  for (const InodeId inode_id : leased_inode_ids) leadership.size_watches.announce_loss(inode_id);
  co_return Status();
}

}  // namespace

Status check_not_evicted(const Leadership& leadership, ClientId client_id) {
  if (!leadership.evicted_client_ids.contains(client_id)) return {};
  return make_error(ErrorCode::kInvalidArgument, "an administrator has evicted client {}: mount or connect again",
                    format_client_id(client_id));
}

Response<proto::InspectClient> handle_request(Leadership& leadership, const proto::InspectClient::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_client_id(leadership, request.client_id()));
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  const auto sessions = list_sessions(leadership, request.client_id());
  proto::InspectClient::Response response;
  response.set_is_known(!sessions.empty() || leadership.evicted_client_ids.contains(request.client_id()));
  if (!request.has_after_inode_id()) co_return response;
  std::vector<Task<std::string>> path_lookups;
  for (const auto& [inode_id, file] : list_files(leadership, sessions, request.after_inode_id())) {
    (*response.add_files() = file).set_inode_id(inode_id);
    path_lookups.push_back(find_recorded_path(leadership, inode_id));
  }
  const std::vector<std::string> paths = co_await when_all(std::move(path_lookups));
  for (int index = 0; index < response.files_size(); ++index) response.mutable_files(index)->set_path(paths[index]);
  co_return response;
}

Response<proto::EvictClient> handle_request(Leadership& leadership, const proto::EvictClient::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_client_id(leadership, request.client_id()));
  proto::ShardCommand command;
  command.set_evict_client_id(request.client_id());
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  // By its expiry, a session without a known client has either named it in a renewal or lost its leases.
  TimePoint identification_time = get_time();
  for (const auto& session : list_sessions(leadership, 0))
    identification_time = std::max(identification_time, session->expiry);
  co_await sleep_until(identification_time);
  for (const auto& session : list_sessions(leadership, request.client_id()))
    DCFS_CO_RETURN_IF_ERROR(co_await close_expired_session(leadership, *session));
  co_return proto::EvictClient::Response();
}

}  // namespace dcfs::metadata
