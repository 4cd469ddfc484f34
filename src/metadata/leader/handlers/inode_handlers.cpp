#include "cluster/files/attribute_changes.h"
#include "cluster/files/ownership.h"
#include "common/timeouts.h"
#include "metadata/leader/access/root_squash.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/handlers/lock_queue.h"
#include "metadata/leader/handlers/participant.h"
#include "metadata/leader/mutation.h"
#include "metadata/leader/recall.h"
#include "metadata/leader/revocation.h"
#include "metadata/leader/volumes/quota_enforcement.h"
#include "metadata/state/attributes.h"
#include "metadata/state/locks.h"

namespace dcfs::features {

// A punched hole raises the file's `truncation_count`. While that count is unchanged, no data becomes a hole.
inline constexpr Feature kCountedPunches{4};

}  // namespace dcfs::features

namespace dcfs::metadata {
namespace {

// A contended write lease is not recalled for this long, so that its holder can use it before the recall arrives.
constexpr Duration kMinimumLeaseTenure = 2ms;

// Returns a claim under which no other session holds a read lease, or a write lease in `range`.
Task<Result<Claim>> claim_for_writing(Leadership& leadership, InodeId inode_id, Range range, SessionId session_id) {
  DCFS_CO_ASSIGN_OR_RETURN(Claim claim,
                           co_await leadership.claims.acquire_unless_in_doubt(inode_id, ClaimMode::kWrite, range));
  co_await recall_write_leases(leadership, inode_id, range, session_id);
  co_await recall_read_leases(leadership, inode_id, session_id);
  co_return std::move(claim);
}

Task<Status> prepare_content_change(Leadership& leadership, InodeId inode_id, SessionId session_id) {
  DCFS_CO_RETURN_IF_ERROR(co_await check_not_executed(leadership, inode_id, session_id));
  co_await leadership.sessions.wait_for_page_invalidations(inode_id, session_id);
  co_return Status();
}

// A mount delays its recalls during a punch, so that must not wait for the claims that wait for them. Under the write
// lease of the whole file it needs no more than a commit does. Propose it without a further suspension.
Task<Result<Claim>> claim_for_attribute_change(Leadership& leadership, const proto::SetAttributes::Request& request) {
  const InodeId inode_id = request.inode_id();
  const SessionId session_id = request.header().session_id();
  const auto is_leased_punch = [&] {
    return request.has_punch_hole() && leadership.write_leases.has_range_locked(session_id, inode_id, kWholeFile) &&
           !leadership.claims.has_claim(inode_id, ClaimMode::kExclusive);
  };
  if (is_leased_punch()) {
    DCFS_CO_RETURN_IF_ERROR(co_await prepare_content_change(leadership, inode_id, session_id));
    if (is_leased_punch()) co_return leadership.claims.enqueue(inode_id, ClaimMode::kUpdate);
  }
  DCFS_CO_ASSIGN_OR_RETURN(Claim claim, co_await claim_for_writing(leadership, inode_id, kWholeFile, session_id));
  if (changes_contents(request))
    DCFS_CO_RETURN_IF_ERROR(co_await prepare_content_change(leadership, inode_id, session_id));
  co_return std::move(claim);
}

// A writer learns of a file's capabilities with its write lease.
Task<Result<Claim>> claim_for_extended_attribute(Leadership& leadership,
                                                 const proto::SetExtendedAttribute::Request& request) {
  const SessionId session_id = request.header().session_id();
  if (request.name() == kCapabilitiesAttribute) {
    co_return co_await claim_for_writing(leadership, request.inode_id(), kWholeFile, session_id);
  }
  DCFS_CO_ASSIGN_OR_RETURN(Claim claim,
                           co_await leadership.claims.acquire_unless_in_doubt(request.inode_id(), ClaimMode::kUpdate));
  co_await recall_read_leases(leadership, request.inode_id(), session_id);
  co_return std::move(claim);
}

// A new leader knows the watches once the sessions have acknowledged its term.
Task<bool> is_size_watched(Leadership& leadership, const auto& request) {
  co_await leadership.sessions.wait_for_inherited_leases();
  co_return leadership.size_watches.has_other_watcher(request.inode_id(), request.header().session_id());
}

// A client reports only the progress of its stores. The commits of a fragmented file can take much longer than those.
void record_commit_progress(Leadership& leadership, const proto::Commit::Request& request) {
  const std::shared_ptr<Session> session = leadership.sessions.find(request.header().session_id());
  if (!session) return;
  session->last_write_progress_time = get_time();
  session->inherited_recall_stall = 0s;
  leadership.write_leases.record_commit(session->id, request.inode_id());
}

// A commit is repeated for any time, and waits neither for a claim nor for a confirmation that the call still waits.
bool may_change_attributes(const Leadership& leadership, const proto::Commit::Request& request) {
  const proto::RequestDeadline& deadline = request.attribute_change().header().deadline();
  return deadline.term() == leadership.term && !deadline.is_abandoned() &&
         get_time().time_since_epoch() / 1ns < std::min(deadline.time_ns(), deadline.confirmation_time_ns()) &&
         !leadership.claims.has_claim(request.inode_id(), ClaimMode::kExclusive);
}

Task<> hold_claim([[maybe_unused]] Claim claim, Duration duration) { co_await sleep_for(duration); }

// A live client repeats the request after an error. One that is always late must not starve, so it then passes.
Status check_caller_is_alive(Leadership& leadership, const proto::RequestHeader& header) {
  const std::shared_ptr<Session> session = leadership.sessions.find(header.session_id());
  if (!session) return {};
  if (session->cancelled_request_ids.contains(header.request_id()))
    return make_error(ErrorCode::kUnavailable, "the call of request {} was cancelled", header.request_id());
  std::set<uint64_t>& postponed_ids = session->postponed_request_ids;
  postponed_ids.erase(postponed_ids.begin(), postponed_ids.lower_bound(header.lowest_pending_request_id()));
  if (leadership.sessions.get_silence(*session) < kMinLateSilence || !postponed_ids.insert(header.request_id()).second)
    return {};
  return make_error(ErrorCode::kUnavailable, "the session of request {} has missed a renewal", header.request_id());
}

Task<Result<proto::Outcome>> acquire_write_lease(Leadership& leadership,
                                                 const proto::AcquireWriteLease::Request& request) {
  const InodeId inode_id = request.inode_id();
  const SessionId session_id = request.header().session_id();
  DCFS_CO_RETURN_IF_ERROR(check_range(request.range()));
  DCFS_CO_RETURN_IF_ERROR(co_await check_lease_quota(leadership, request));
  const Range range = Range::from_proto(request.range()).expand_to_blocks();
  leadership.write_leases.recall_if_fragmented(inode_id, session_id);
  DCFS_CO_ASSIGN_OR_RETURN(Claim claim, co_await claim_for_writing(leadership, inode_id, range, session_id));
  // A change of the owner or the mode recalls the lease, so the check of each commit under it has the same result.
  DCFS_CO_RETURN_IF_ERROR(check_squashed_access(leadership, session_id, inode_id, get_lease_access(request)));
  if (request.checks_execution())
    DCFS_CO_RETURN_IF_ERROR(co_await check_not_executed(leadership, inode_id, session_id));
  co_await leadership.sessions.wait_for_page_invalidations(inode_id, session_id);
  // If the client has died during these waits, its lease would delay the next claims until its session is silent.
  if (claim.has_waiters()) DCFS_CO_RETURN_IF_ERROR(check_caller_is_alive(leadership, request.header()));

  const uint64_t max_end = get_max_lease_end(leadership, request);
  if (max_end < range.end) co_return Status(ErrorCode::kStaleVersion, "the volume has reached its byte limit");
  proto::ShardCommand command = make_command(request.header());
  command.mutable_grant_write_lease()->set_inode_id(inode_id);
  proto::WriteLease& lease = *command.mutable_grant_write_lease()->mutable_lease();
  *lease.mutable_range() = claim
                               .extend_range(std::min(max_end, leadership.write_leases.find_next_other_lease(
                                                                   inode_id, range.end, session_id)))
                               .to_proto();
  // The grant replaces the session's leases in its range.
  const bool may_cover_stores =
      request.purpose() == proto::AcquireWriteLease::MAPPING ||
      leadership.write_leases.has_mapping_lease(session_id, inode_id, Range::from_proto(lease.range()));
  *lease.mutable_order() =
      may_cover_stores ? leadership.sessions.make_mapping_order() : leadership.sessions.make_order();
  Result<proto::Outcome> outcome = co_await leadership.propose(std::move(command));
  if (claim.has_waiters()) leadership.scope.spawn(hold_claim(std::move(claim), kMinimumLeaseTenure));
  co_return outcome;
}

// Returns the lock that still conflicts at `deadline`. Waits beyond it for the revocation of a silent holder's locks.
Task<std::optional<proto::HeldLock>> wait_for_lock(Leadership& leadership, const proto::SetLock::Request& request,
                                                   TimePoint deadline) {
  while (true) {
    while (leadership.store_losses.is_revoking(request.inode_id()) &&
           request.lock().type() != proto::FileLock::UNLOCKED)
      co_await leadership.signals.wait_until(request.inode_id(), TimePoint::max());
    auto conflict = find_conflicting_lock(leadership.get_state(), request.inode_id(), request.header().session_id(),
                                          request.lock());
    if (!conflict) co_return std::nullopt;
    const RevocationKey key{request.inode_id(), proto::Revocation::LOCKS};
    TimePoint wake_time = revoke_if_silent(leadership, conflict->session_id(), key);
    const auto holder = leadership.sessions.find(conflict->session_id());
    if (!holder || !holder->proposed_revocations.contains(key)) {
      if (get_time() >= deadline) co_return conflict;
      wake_time = std::min(wake_time, deadline);
    }
    co_await leadership.signals.wait_until(request.inode_id(), wake_time);
  }
}

Task<Result<proto::Outcome>> try_set_lock(Leadership& leadership, const proto::SetLock::Request& request,
                                          TimePoint deadline) {
  const std::shared_ptr<LockWaiter> waiter = co_await wait_in_lock_queue(leadership, request, deadline);
  const bool has_conflict = (co_await wait_for_lock(leadership, request, deadline)).has_value();
  if (leadership.store_losses.follows_outdated_conflict(request)) {
    co_return make_error(ErrorCode::kIoError, "stores to inode {} were lost since the caller found a shared lock on it",
                         request.inode_id());
  }
  TaskScope scope;
  if (waiter && !has_conflict) {
    // The next waiter must see the outcome, but must not wait long for a confirmation from this one's client.
    if (request.lock().type() != proto::FileLock::EXCLUSIVE) waiter->leave_queue();
    scope.spawn([&]() -> Task<> {
      co_await sleep_for(timeouts::kMinSilenceTimeout);
      waiter->leave_queue();
    });
  }
  proto::ShardCommand command = make_command(request.header());
  *command.mutable_set_lock() = request;
  command.mutable_set_lock()->clear_has_lost_stores();
  if (get_time() >= deadline) command.mutable_set_lock()->clear_wait_ms();
  Result<proto::Outcome> outcome = co_await leadership.propose(std::move(command));
  if (outcome.is_ok())
    leadership.store_losses.record_answer(request, outcome->conflict().type() == proto::FileLock::SHARED);
  if (waiter && outcome.is_ok() && outcome->has_conflict()) keep_queue_position(leadership, request, waiter);
  co_return outcome;
}

proto::LockWaitChain find_holder_chain(const Leadership& leadership, const proto::SetLock::Request& request) {
  const auto conflict =
      find_conflicting_lock(leadership.get_state(), request.inode_id(), request.header().session_id(), request.lock());
  const std::shared_ptr<Session> holder = conflict ? leadership.sessions.find(conflict->session_id()) : nullptr;
  if (!holder) return {};
  for (const proto::LockWaitChain& chain : holder->lock_wait_chains) {
    if (!chain.waits().empty() && chain.waits(0).owner() == conflict->lock().owner()) return chain;
  }
  return {};
}

}  // namespace

Response<proto::SetAttributes> handle_request(Leadership& leadership, const proto::SetAttributes::Request& request) {
  auto response = make_changes_response<proto::SetAttributes>(
      co_await run_mutation(leadership, request.header(), [&]() -> Task<Result<proto::Outcome>> {
        DCFS_CO_RETURN_IF_ERROR(co_await check_size_quota(leadership, request));
        DCFS_CO_ASSIGN_OR_RETURN(const Claim claim, co_await claim_for_attribute_change(leadership, request));
        proto::ShardCommand command = make_command(request.header());
        *command.mutable_set_attributes() = request;
        command.mutable_set_attributes()->set_counts_as_truncation(request.has_punch_hole() &&
                                                                   leadership.has_feature(features::kCountedPunches));
        if (changes_contents(request)) command.mutable_set_attributes()->set_clear_capabilities(true);
        co_return co_await leadership.propose(std::move(command));
      }));
  if (response.is_ok()) response->set_is_size_watched(co_await is_size_watched(leadership, request));
  co_return response;
}

Response<proto::SetExtendedAttribute> handle_request(Leadership& leadership,
                                                     const proto::SetExtendedAttribute::Request& request) {
  co_return make_changes_response<proto::SetExtendedAttribute>(
      co_await run_mutation(leadership, request.header(), [&]() -> Task<Result<proto::Outcome>> {
        DCFS_CO_ASSIGN_OR_RETURN(const Claim claim, co_await claim_for_extended_attribute(leadership, request));
        proto::ShardCommand command = make_command(request.header());
        *command.mutable_set_extended_attribute() = request;
        co_return co_await leadership.propose(std::move(command));
      }));
}

Response<proto::AcquireWriteLease> handle_request(Leadership& leadership,
                                                  const proto::AcquireWriteLease::Request& request) {
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Outcome outcome, co_await run_mutation(leadership, request.header(), [&] {
                             return acquire_write_lease(leadership, request);
                           }));
  proto::AcquireWriteLease::Response response;
  response.set_is_size_watched(co_await is_size_watched(leadership, request));
  response.set_has_capabilities(has_capabilities(leadership.get_state(), outcome.inode()));
  response.set_is_quota_exempt(
      request.purpose() != proto::AcquireWriteLease::WRITING &&
      (leadership.volumes.has_reached_byte_limit(outcome.inode().volume_id()) ||
       !check_squashed_access(leadership, request.header().session_id(), request.inode_id(), InodeAccess::kWrite)
            .is_ok()));
  *response.mutable_granted() = outcome.write_lease().range();
  *response.mutable_write_lease() = outcome.write_lease().order();
  *response.mutable_inode() = lease_outcome_attributes(leadership, outcome.inode(), request.header().session_id());
  co_return response;
}

Response<proto::AnnounceSize> handle_request(Leadership& leadership, const proto::AnnounceSize::Request& request) {
  proto::AnnounceSize::Response response;
  if (request.has_size() && FileSize::from_proto(request.size()) == FileSize()) {
    leadership.size_watches.announce_loss(request.inode_id());
    co_return response;  // If this leader is deposed, all watchers read their sizes again.
  }
  response.set_is_size_watched(co_await is_size_watched(leadership, request));
  co_await leadership.size_watches.announce(
      request.inode_id(), request.header().session_id(),
      request.has_size() ? std::optional(FileSize::from_proto(request.size())) : std::nullopt);
  // A later leader may have further watchers.
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  co_return response;
}

// The write lease already excludes other sessions' read leases, and a commit cannot invalidate a prepared transaction.
// So it waits for nothing, and its claim only keeps read leases from being granted meanwhile.
Response<proto::Commit> handle_request(Leadership& leadership, const proto::Commit::Request& request) {
  const Claim claim = leadership.claims.enqueue(request.inode_id(), ClaimMode::kUpdate);
  const Result<proto::Outcome> outcome = co_await run_mutation(leadership, request.header(), [&] {
    proto::ShardCommand command = make_command(request.header());
    *command.mutable_commit() = request;
    if (!may_change_attributes(leadership, request)) command.mutable_commit()->clear_attribute_change();
    return leadership.propose(std::move(command));
  });
  auto response = make_changes_response<proto::Commit>(outcome);
  if (response.is_ok()) response->set_is_attribute_change_applied(outcome->is_attribute_change_applied());
  if (response.is_ok()) response->set_term(leadership.term);
  if (response.is_ok() && !request.extents().empty()) record_commit_progress(leadership, request);
  co_return response;
}

Response<proto::SetLock> handle_request(Leadership& leadership, const proto::SetLock::Request& request) {
  proto::SetLock::Response response;
  if (request.test_only()) {
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
    if (request.has_lost_stores()) {
      co_await revoke_locks_after_store_loss(leadership, request.header().session_id(), request.inode_id());
      response.set_is_store_loss_handled(true);
      co_return response;
    }
    if (const auto held = co_await wait_for_lock(leadership, request, get_time()))
      *response.mutable_conflict() = held->lock();
    leadership.store_losses.record_answer(request, response.conflict().type() == proto::FileLock::SHARED);
    co_return response;
  }
  DCFS_CO_RETURN_IF_ERROR(co_await wait_for_creation(leadership, request.inode_id()));
  const TimePoint deadline = get_time() + std::min<Duration>(request.wait_ms() * 1ms, timeouts::kMaxLongPollDuration);
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Outcome outcome, co_await run_mutation(leadership, request.header(), [&] {
                             return try_set_lock(leadership, request, deadline);
                           }));
  if (outcome.has_conflict()) {
    *response.mutable_conflict() = outcome.conflict();
    if (request.wait_ms() > 0) *response.mutable_holder_chain() = find_holder_chain(leadership, request);
  }
  co_return response;
}

}  // namespace dcfs::metadata
