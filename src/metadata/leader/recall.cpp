#include "metadata/leader/recall.h"

#include "common/log.h"

namespace dcfs::metadata {
namespace {

constexpr Duration kFenceRetryInterval = 100ms;

Task<> close_fenced_session(Leadership& leadership, SessionId session_id) {
  DCFS_LOG_INFO("shard {} closes the expired session {}", leadership.shard_id, session_id);
  proto::ShardCommand command;
  command.set_close_session_id(session_id);
  while (!(co_await leadership.propose(command)).is_ok()) co_await sleep_for(kFenceRetryInterval);
}

}  // namespace

Task<> recall_read_leases(Leadership& leadership, InodeId inode_id, SessionId requester_id) {
  leadership.read_leases.recall(inode_id, requester_id);
  co_await leadership.sessions.wait_for_inherited_leases();
  while (const SessionId holder_id = leadership.read_leases.find_other_holder(inode_id, requester_id)) {
    const Session& holder = leadership.sessions.get(holder_id);
    if (holder.is_expired()) {
      leadership.read_leases.revoke_all(holder_id);
    } else {
      co_await leadership.signals.wait_until(inode_id, holder.expiry);
    }
  }
}

Task<> recall_write_leases(Leadership& leadership, InodeId inode_id, Range range, SessionId requester_id) {
  while (true) {
    const std::set<SessionId> holder_ids = leadership.write_leases.recall(inode_id, range, requester_id);
    if (holder_ids.empty()) co_return;
    TimePoint deadline = TimePoint::max();
    for (const SessionId holder_id : holder_ids) deadline = std::min(deadline, fence_if_expired(leadership, holder_id));
    co_await leadership.signals.wait_until(inode_id, deadline);
  }
}

TimePoint fence_if_expired(Leadership& leadership, SessionId session_id) {
  const std::shared_ptr<Session> session = leadership.sessions.find(session_id);
  if (session && !session->is_expired()) return session->expiry;
  if (session && !std::exchange(session->is_closing, true)) {
    leadership.scope.spawn(close_fenced_session(leadership, session_id));
  }
  return get_time() + kSessionTerm;
}

}  // namespace dcfs::metadata
