#include "metadata/leader/background/maintenance.h"

#include <algorithm>
#include <ranges>
#include <unordered_set>

#include "cluster/access/team_credentials.h"
#include "common/timeouts.h"
#include "metadata/leader/background/deletion_sender.h"
#include "metadata/leader/open_stripe_ids.h"
#include "metadata/leader/orphan_holders.h"
#include "metadata/leader/revocation.h"
#include "metadata/leader/trash/trash.h"
#include "metadata/leader/volumes/quota_enforcement.h"

namespace dcfs::metadata {
namespace {

constexpr Duration kMaintenanceInterval = 250ms;
constexpr Duration kSessionCheckInterval = 1s;
constexpr Duration kMinRecordedStall = 2 * timeouts::kSessionRenewalInterval;
// A backlog, such as a deleted checkpoint, gets one command per this multiple of the processor time that it took.
// Telling the servers and compacting the store cost about as much again, so a deletion takes under half a core.
constexpr int kBacklogIntervalFactor = 5;
constexpr int kMaxIdsPerCommand = 512;
constexpr size_t kMaxSuspendedSessionsPerCommand = 4096;
constexpr size_t kMaxExposedInodeCount = 16384;  // Of one session, and about that of one command.

// Without progress, the stripes of a pinned range are more likely abandoned than about to be committed.
bool is_range_pinned(const Leadership& leadership, StripeId last_id, SessionId session_id) {
  const std::shared_ptr<Session> session = leadership.sessions.find(session_id);
  return session && session->first_pinned_stripe_id != 0 && session->first_pinned_stripe_id <= last_id &&
         leadership.sessions.get_time_without_write_progress(*session) < timeouts::kStripeRangeLifetime;
}

// The functions that return a command return one without an operation if there is nothing to do.
proto::ShardCommand make_range_closure(const Leadership& leadership) {
  proto::ShardCommand command;
  for (const auto& [last_id, grant] : leadership.stripe_range_grants) {
    if (command.close_stripe_ranges().ids_size() == kMaxIdsPerCommand) break;
    if (get_time() - grant.time >= timeouts::kStripeRangeLifetime &&
        !is_range_pinned(leadership, last_id, grant.session_id))
      command.mutable_close_stripe_ranges()->add_ids(last_id);
  }
  return command;
}

proto::ShardCommand make_purge(const Leadership& leadership) {
  proto::ShardCommand command;
  // The clients of a recovered shard cannot list their open inodes yet.
  if (leadership.orphans.empty() || read_shard_record(leadership.get_state()).awaits_repair()) return command;
  uint64_t lowest_mark = std::numeric_limits<uint64_t>::max();
  std::unordered_set<InodeId> open_inode_ids;
  std::vector<const Session*> silent_sessions;
  for (const auto& [session_id, session] : leadership.sessions.get_sessions()) {
    if (leadership.sessions.is_absent(*session)) {
      if (!leadership.sessions.awaits_credential(*session)) continue;
      for (const InodeId inode_id : session->get_listed_inodes()) open_inode_ids.insert(inode_id);
      if (session->renewal_number == 0 && session->last_untracked_inode_id != 0)
        silent_sessions.push_back(session.get());
      continue;
    }
    open_inode_ids.insert(session->open_inode_ids.begin(), session->open_inode_ids.end());
    if (leadership.sessions.is_silent(*session)) {
      silent_sessions.push_back(session.get());
    } else {
      lowest_mark = std::min(lowest_mark, session->orphan_mark);
    }
  }
  for (const auto& [inode_id, orphan] : leadership.orphans) {
    if (orphan.log_index() > lowest_mark || open_inode_ids.contains(inode_id) ||
        leadership.write_leases.has_silent_holder(inode_id) || leadership.read_leases.has_silent_holder(inode_id) ||
        std::ranges::any_of(silent_sessions,
                            [&](const Session* session) { return session->may_have_opened(inode_id, orphan); })) {
      continue;
    }
    command.mutable_purge_orphans()->add_ids(inode_id);
    if (command.purge_orphans().ids_size() == kMaxIdsPerCommand) break;
  }
  return command;
}

proto::ShardCommand make_discard(const Leadership& leadership) {
  proto::ShardCommand command;
  if (!leadership.discarding_inode_ids.empty()) {
    command.set_continue_discard_inode_id(*leadership.discarding_inode_ids.begin());
  }
  return command;
}

proto::ShardCommand make_session_closure(Leadership& leadership) {
  proto::ShardCommand command;
  for (const auto& [session_id, session] : leadership.sessions.collect_irregular_sessions()) {
    if (session->has_unfinished_closure) command.set_close_session_id(session_id);
    // Its client may use its read leases until it has expired.
    if (session->is_expired() && leadership.sessions.has_revoked_credential(*session) &&
        try_prepare_closure(leadership, session_id)) {
      session->is_closing = session->has_unfinished_closure = true;
      command.set_close_session_id(session_id);
    }
  }
  return command;
}

// Proposes one command at a time, so that clients' commands interleave with a backlog.
Task<> propose_periodically(Leadership& leadership, std::function<proto::ShardCommand(Leadership&)> make_next_command) {
  const Executor& executor = Executor::get_current();
  while (true) {
    const TimePoint start_time = get_time();
    const Duration start_cpu_time = executor.get_cpu_time();
    Duration interval = kMaintenanceInterval;
    proto::ShardCommand command = make_next_command(leadership);
    if (command.operation_case() != proto::ShardCommand::OPERATION_NOT_SET &&
        (co_await leadership.propose(std::move(command))).is_ok()) {
      interval = std::min(interval, kBacklogIntervalFactor * (executor.get_cpu_time() - start_cpu_time));
    }
    if (get_time() < start_time + interval) co_await sleep_until(start_time + interval);
  }
}

// If there are too many to list, the oldest count as a range.
proto::ExposedInodes list_exposed_inodes(const Leadership& leadership, SessionId session_id, const Session& session) {
  std::vector<InodeId> ids = session.get_listed_inodes();
  if (!leadership.sessions.is_absent(session) || !leadership.sessions.awaits_credential(session)) {
    std::ranges::copy(leadership.read_leases.list_leased_inodes(session_id), std::back_inserter(ids));
    std::ranges::copy(std::views::keys(session.exposures), std::back_inserter(ids));
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  proto::ExposedInodes inodes;
  inodes.set_absence_seconds(session.absence / 1s);
  if (ids.size() <= kMaxExposedInodeCount) {
    inodes.set_orphan_mark(session.get_known_orphan_mark());
    inodes.set_last_untracked_id(session.last_untracked_inode_id);
    inodes.mutable_ids()->Add(ids.begin(), ids.end());
  } else {
    inodes.set_last_untracked_id(
        std::max(session.last_untracked_inode_id, ids[ids.size() - kMaxExposedInodeCount - 1]));
    inodes.mutable_ids()->Add(std::ranges::upper_bound(ids, inodes.last_untracked_id()), ids.end());
  }
  return inodes;
}

// Without this, a client that crashes together with the leader would keep every orphan that is left from an earlier
// crash, and frequent crashes would keep all of them for ever.
void describe_other_sessions(const Leadership& leadership, proto::ExposedInodes& record) {
  proto::OpenOrphans others;
  uint64_t mark = std::numeric_limits<uint64_t>::max();
  std::unordered_set<InodeId> inode_ids;
  for (const auto& [session_id, session] : leadership.sessions.get_sessions()) {
    // Also those of a dormant session, because a child process may open them.
    inode_ids.insert(session->open_inode_ids.begin(), session->open_inode_ids.end());
    if (session->is_dormant || session->is_becoming_dormant || session->get_known_orphan_mark() == 0) continue;
    others.add_session_ids(session_id);
    mark = std::min(mark, session->get_known_orphan_mark());
    for (const auto& [inode_id, exposure_mark] : session->exposures) inode_ids.insert(inode_id);
  }
  bool has_closed_orphan = false;
  for (const auto& [inode_id, orphan] : leadership.orphans) {
    if (orphan.log_index() > mark) continue;
    if (inode_ids.contains(inode_id)) {
      others.add_inode_ids(inode_id);
    } else {
      has_closed_orphan = true;
    }
  }
  if (others.session_ids().empty() || !has_closed_orphan ||
      std::cmp_greater(others.inode_ids_size(), kMaxExposedInodeCount))
    return;
  others.set_mark(mark);
  *record.mutable_other_sessions() = std::move(others);
}

// Records which sessions are silent, for how long, and what they may have open, so that after a failover a crashed
// client delays no request, and keeps no other file.
Task<> suspend_silent_sessions(Leadership& leadership) {
  proto::ShardCommand command;
  std::vector<std::shared_ptr<Session>> sessions;
  size_t inode_count = 0;
  for (const auto& [session_id, session] : leadership.sessions.collect_irregular_sessions()) {
    if (!leadership.sessions.needs_suspension(*session)) continue;
    session->is_becoming_dormant = true;
    sessions.push_back(session);
    command.mutable_suspend_sessions()->add_ids(session_id);
    inode_count += (*command.add_exposed_inodes() = list_exposed_inodes(leadership, session_id, *session)).ids_size();
    if (sessions.size() == kMaxSuspendedSessionsPerCommand || inode_count >= kMaxExposedInodeCount) break;
  }
  if (sessions.empty()) co_return;
  report_lost_writers(leadership, sessions);
  describe_other_sessions(leadership, *command.mutable_exposed_inodes(0));
  leadership.proposed_open_orphans[sessions.front()->id] = command.exposed_inodes(0).other_sessions();
  // After an error, either nothing was appended or this leadership is over.
  const bool is_applied = (co_await leadership.propose(std::move(command))).is_ok();
  for (const std::shared_ptr<Session>& session : sessions) session->is_becoming_dormant = false;
  leadership.proposed_open_orphans.clear();
  if (is_applied && inode_count >= kMaxExposedInodeCount) co_await suspend_silent_sessions(leadership);
}

proto::ShardCommand mark_late_sessions(Leadership& leadership) {
  proto::ShardCommand command;
  proto::ShardCommand::LateSessions& record = *command.mutable_record_late_sessions();
  record.set_term(leadership.term);
  size_t inode_count = 0;
  for (const auto& [session_id, session] : leadership.sessions.collect_irregular_sessions()) {
    if (session->is_dormant) continue;
    if (const Duration stall = leadership.sessions.get_write_recall_stall(*session); stall >= kMinRecordedStall) {
      (*record.mutable_recall_stalls_ns())[session_id] = stall / 1ns;
    }
    const Duration silence = leadership.sessions.get_silence(*session);
    if (silence < kMinLateSilence) continue;
    session->is_recorded_as_late = true;
    auto& late_session = *record.add_sessions();
    late_session.set_id(session_id);
    late_session.set_remaining_time_ns((session->expiry - get_time()) / 1ns);
    late_session.set_silence_ns(silence / 1ns);
    if (inode_count >= kMaxExposedInodeCount || std::exchange(session->has_logged_late_exposures, true)) continue;
    record.mutable_sessions()->SwapElements(command.exposed_inodes_size(), record.sessions_size() - 1);
    inode_count += (*command.add_exposed_inodes() = list_exposed_inodes(leadership, session_id, *session)).ids_size();
  }
  return command;
}

// Tells the other replicas for how long this leader has waited for sessions, and what those may have open. See
// LateSessionTracker.
Task<> record_late_sessions(Leadership& leadership) {
  for (bool has_recorded_stalls = false;; co_await sleep_for(kMaintenanceInterval)) {
    proto::ShardCommand command = mark_late_sessions(leadership);
    const auto& record = command.record_late_sessions();
    const bool has_stalls = !record.recall_stalls_ns().empty();
    if (record.sessions().empty() && !has_stalls && !has_recorded_stalls) continue;
    if ((co_await leadership.propose(std::move(command))).is_ok()) has_recorded_stalls = has_stalls;
  }
}

Task<> revoke_leases_periodically(Leadership& leadership) {
  while (true) {
    co_await sleep_for(kMaintenanceInterval);
    revoke_overdue_leases(leadership);
  }
}

// If no leader has logged the list of a session that awaits its credential, it may have any older file in that
// credential's volumes open. This lists the new orphans among them, and so releases the others. A recovery's
// placeholder has no volumes, and keeps only the orphans of its first minutes, because a credential may never be
// extended.
void bound_unknown_open_inodes(Leadership& leadership) {
  for (const auto& [session_id, session] : leadership.sessions.collect_irregular_sessions()) {
    if (session->renewal_number != 0 || session->last_untracked_inode_id == 0 ||
        !leadership.sessions.is_absent(*session) || !leadership.sessions.awaits_credential(*session)) {
      continue;
    }
    const auto* credential = leadership.cluster.get_map().get_credentials().find(session->credential_id);
    uint64_t orphan_mark = session->inherited_orphan_mark;
    for (const auto& [inode_id, orphan] : leadership.orphans) {
      orphan_mark = std::max(orphan_mark, orphan.log_index());
      if (session->exposures.contains(inode_id) || !session->may_have_opened(inode_id, orphan)) continue;
      const auto inode = read_inode(leadership.get_state(), inode_id);
      if (credential == nullptr || !inode.is_ok() ||
          check_grant(*credential, inode->attributes().volume_id(), /*is_write=*/false).is_ok()) {
        session->exposures.emplace(inode_id, session->last_sent_mark);
      }
    }
    session->inherited_orphan_mark = orphan_mark;
    if (session->credential_id == 0) session->last_untracked_inode_id = 0;
  }
}

Task<> maintain_tables(Leadership& leadership) {
  while (true) {
    co_await sleep_for(kSessionCheckInterval);
    leadership.sessions.advance_absences(kSessionCheckInterval);
    bound_unknown_open_inodes(leadership);
    close_absent_sessions(leadership);
    leadership.read_leases.trim();
    leadership.inode_placer.trim();
    leadership.stripe_history.advance(read_shard_record(leadership.get_state()), get_first_open_stripe_id(leadership));
    co_await suspend_silent_sessions(leadership);
  }
}

}  // namespace

void start_maintenance(Leadership& leadership) {
  leadership.scope.spawn(maintain_tables(leadership));
  leadership.scope.spawn(record_late_sessions(leadership));
  leadership.scope.spawn(revoke_leases_periodically(leadership));
  leadership.scope.spawn(report_revocations(leadership));
  for (const auto make_next_command : {make_range_closure, make_purge, make_discard}) {
    leadership.scope.spawn(propose_periodically(leadership, make_next_command));
  }
  leadership.scope.spawn(propose_periodically(leadership, make_session_closure));
  leadership.scope.spawn(log_orphan_holders(leadership));
  leadership.scope.spawn(send_deletions(leadership));
  leadership.scope.spawn(recall_leases_over_quota(leadership));
  if (leadership.shard_id == kRootShard) {
    leadership.scope.spawn(leadership.quota_coordinator.refresh_periodically());
    leadership.scope.spawn(purge_trash(leadership));
    leadership.scope.spawn(log_retention_clock(leadership));
  }
}

}  // namespace dcfs::metadata
