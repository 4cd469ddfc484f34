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

// Returns after any change of the inode's leases, or when a holder expires.
Task<> wait_for_holders(Leadership& leadership, InodeId inode_id, const std::set<SessionId>& holder_ids) {
  TimePoint deadline = TimePoint::max();
  for (const SessionId holder_id : holder_ids) deadline = std::min(deadline, fence_if_expired(leadership, holder_id));
  return leadership.signals.wait_until(inode_id, deadline);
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
    co_await wait_for_holders(leadership, inode_id, holder_ids);
  }
}

Task<> wait_for_buffered_writes(Leadership& leadership, InodeId inode_id) {
  const uint64_t sequence = leadership.sessions.make_order().sequence();
  // One round of requests serves all callers that queued before it began.
  const KeyedMutex::Guard guard = co_await leadership.key_mutex.lock(make_key(Table::kInodes, inode_id));
  while (true) {
    const std::set<SessionId> holder_ids = leadership.write_leases.request_commits(inode_id, sequence);
    if (holder_ids.empty()) co_return;
    co_await wait_for_holders(leadership, inode_id, holder_ids);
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
