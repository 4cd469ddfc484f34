#pragma once

#include <algorithm>

#include "common/units.h"

// The timeouts on which several components must agree. Each is derived from the base values, and each relation that
// safety or liveness needs is asserted. A duration that concerns one file only stays in that file.
//
// A timeout measures silence or a lack of progress, never the time in a queue that advances. Include this header from
// implementation files only.
namespace dcfs::timeouts {

// Base values.

// The monotonic clocks of two machines differ in rate by at most 1 / kClockDriftDivisor.
inline constexpr int kClockDriftDivisor = 15;
// A peer that is neither faulty nor overloaded answers a probe within this time.
inline constexpr Duration kMinSilenceTimeout = 100ms;
// A shard honors the leases of a session for this long after it received a renewal.
inline constexpr Duration kSessionTerm = 3s;
// A system call that makes no progress returns EIO within this time.
inline constexpr Duration kIoErrorDeadline = 30s;

// Returns the most that another clock can measure while this one measures `duration`.
constexpr Duration add_clock_drift(Duration duration) { return duration + duration / kClockDriftDivisor; }

// Peer health.

// The silence timeout follows the measured probe latency, up to this limit.
inline constexpr Duration kMaxSilenceTimeout = kSessionTerm;
// A drive that has work and completes none for this long, or a server that stays silent for this long beyond its
// silence timeout, is routed around like a dead one, whatever that costs.
inline constexpr Duration kStallTimeout = 5 * kMinSilenceTimeout;
// The windows of bulk transfers queue for at most this long on purpose. A longer queue shows overload.
inline constexpr Duration kMaxTargetLatency = kSessionTerm / 2;
// The lowest latency within this period counts as that of a path without a queue.
inline constexpr Duration kUnloadedLatencyPeriod = 20 * kMaxTargetLatency;

// Raft.

inline constexpr Duration kRaftHeartbeatInterval = kMinSilenceTimeout;
inline constexpr Duration kMinElectionTimeout = kRaftHeartbeatInterval * 9 / 2;
inline constexpr Duration kMaxElectionTimeout = 8 * kRaftHeartbeatInterval;
// A candidate of feature level 2 does not confirm its votes, and counts each for this long after it sent the request.
inline constexpr Duration kVoteLifetime = 7 * kRaftHeartbeatInterval;
// After this time, votes that a replica cast before its restart, and may have forgotten, have expired.
inline constexpr Duration kVoteRecoveryDelay = kMaxElectionTimeout;
// From the loss of a leader to its successor's first answer, with one split vote.
inline constexpr Duration kFailoverTime = 2 * kMaxElectionTimeout;

static_assert(kMinElectionTimeout > 4 * kRaftHeartbeatInterval, "three lost heartbeats must not start an election");
static_assert(kVoteRecoveryDelay > add_clock_drift(kVoteLifetime), "a forgotten vote must expire before the next");

// Membership.

// The default of membership.down_timeout.
inline constexpr Duration kDefaultDownTimeout = 20 * kMinSilenceTimeout;
inline constexpr int kHeartbeatsPerDownTimeout = 4;

static_assert(kMinSilenceTimeout + kStallTimeout < kDefaultDownTimeout, "clients must react before the map does");

// Control calls. None waits in a queue of the drives.

// A call to one server, which is down if it is silent for this long.
inline constexpr Duration kPeerCallTimeout = kDefaultDownTimeout;
// A call that waits for a commit, and so must outlast one failover.
inline constexpr Duration kCallTimeout = kIoErrorDeadline / 6;
// Replaces kCallTimeout if a failure is costly, so that it must outlast both tolerated faults. Also a wait for the
// manager's map.
inline constexpr Duration kLongCallTimeout = 2 * kCallTimeout;
// A step of a metadata recovery, during which servers and Raft groups start.
inline constexpr Duration kRecoveryStepTimeout = kIoErrorDeadline;
// The longest that a server holds a request which waits for an event.
inline constexpr Duration kMaxLongPollDuration = 2 * kIoErrorDeadline;
// Between the attempts of a call that keeps failing, and between polls for a state that nothing announces.
inline constexpr Duration kRetryDelay = 2 * kMinSilenceTimeout;

static_assert(kCallTimeout > kMaxSilenceTimeout + kFailoverTime, "a call must outlast a failover");

// Returns the delay after `retry_count` retries of a call that an application waits for. It doubles up to kRetryDelay.
constexpr Duration get_backoff_delay(uint32_t retry_count) {
  constexpr uint32_t kDoublingCount = 4;
  return kRetryDelay / (1 << (kDoublingCount - std::min(retry_count, kDoublingCount)));
}

// Sessions and leases.

// A client uses its leases for this long after it sent a renewal that was confirmed.
inline constexpr Duration kClientLeaseDuration = kSessionTerm - kSessionTerm / kClockDriftDivisor;
inline constexpr Duration kSessionRenewalInterval = kSessionTerm / 6;
// A mount begins to invalidate its kernel's pages at most this long before their lease ends. A renewal is then overdue.
inline constexpr Duration kMaxInvalidationLead = kClientLeaseDuration - 2 * kSessionRenewalInterval;
// The supervisor of a mount invalidates those pages only if the mount's event loop has not run for this long.
inline constexpr Duration kMountStallTimeout = kSessionTerm - kClientLeaseDuration;
// A shard logs a change only if its call was known to wait this long ago, not counting the round trips to the client.
inline constexpr Duration kMaxConfirmationAge = kMinSilenceTimeout / 4;
// A shard closes a range of stripe ids this long after it granted or last renewed it.
inline constexpr Duration kStripeRangeLifetime = kIoErrorDeadline * 2 / 3;
// A server first asks whether a new piece is garbage after this time.
inline constexpr Duration kGarbageCheckDelay = kStripeRangeLifetime * 5 / 4;

static_assert(add_clock_drift(kClientLeaseDuration) < kSessionTerm, "a lease must end on the client first");
static_assert(kSessionRenewalInterval + kFailoverTime < kClientLeaseDuration, "a failover must not expire a session");
static_assert(kStripeRangeLifetime > kSessionTerm + kFailoverTime, "a range must outlast a late renewal");
static_assert(kGarbageCheckDelay > add_clock_drift(kStripeRangeLifetime), "an abandoned range must be closed by then");

// Backup and recovery.

// A leader applies no entry for at most this long, until all groups have taken their snapshots for a backup.
inline constexpr Duration kMaxExportPause = kSessionTerm / 3;
// A server keeps a snapshot for this long after its last use or renewal.
inline constexpr Duration kExportLifetime = 2 * kRecoveryStepTimeout;
inline constexpr Duration kExportRenewalInterval = kExportLifetime / 4;
// A Raft group counts as lost once it has had no leader for this long.
inline constexpr Duration kMinLeaderAbsence = kSessionTerm * 4 / 3;
// A recovery may take a server's lock from another that has not renewed it for this long. Safety does not depend on it.
inline constexpr Duration kRecoveryLockLifetime = kSessionTerm;

static_assert(kMaxExportPause + 2 * kSessionRenewalInterval < kClientLeaseDuration,
              "a backup must not expire a session");
static_assert(kMaxExportPause < kPeerCallTimeout, "a call must outlast the pause of its leader");
static_assert(kExportRenewalInterval + kRecoveryStepTimeout < kExportLifetime,
              "a snapshot must outlast a late renewal");
static_assert(kMinLeaderAbsence > add_clock_drift(kSessionTerm), "the leases of a lost group must have ended");
static_assert(kMinLeaderAbsence > kVoteRecoveryDelay + kFailoverTime, "an election after a power cut must have ended");

// Errors.

// A system call fails once nothing that it waits for has progressed for this long. Count it from the later of the
// call's start and the last progress, and once per call: consecutive waits share one deadline.
inline constexpr Duration kNoProgressTimeout = kIoErrorDeadline * 5 / 6;
// A client that renews its session loses a recalled lease once its writes have not progressed for this long.
inline constexpr Duration kRecallProgressTimeout = kIoErrorDeadline * 2 / 3;
// A read of a stripe fails after this long without progress.
inline constexpr Duration kReadTimeout = kIoErrorDeadline * 3 / 5;
// Replaces kReadTimeout for a stripe that has just failed for lack of pieces, which an application asks for again after
// a short count.
inline constexpr Duration kRepeatedReadTimeout = kPeerCallTimeout;
// How often a waiting call checks for progress.
inline constexpr Duration kProgressCheckInterval = kIoErrorDeadline / 30;
// Queued piece requests count as progress only in an attempt of this age, so that attempts which keep failing do not.
inline constexpr Duration kMinProgressingAttemptAge = kMaxSilenceTimeout + 2 * kStallTimeout;

static_assert(kReadTimeout + kCallTimeout + 2 * kRepeatedReadTimeout < kIoErrorDeadline,
              "EIO must be on time although the extents are fetched again and the kernel repeats the read");
static_assert(kReadTimeout > 4 * kMinProgressingAttemptAge, "a queue must show progress well before the timeout");
static_assert(kNoProgressTimeout + kSessionTerm + kProgressCheckInterval < kIoErrorDeadline,
              "EIO must be on time even if the session was still valid when the outage began");
static_assert(kRecallProgressTimeout + kSessionTerm + kProgressCheckInterval < kNoProgressTimeout,
              "a stalled holder must lose its lease before a call that waits for it could fail");
static_assert(kNoProgressTimeout > 2 * (kMaxSilenceTimeout + kDefaultDownTimeout + kFailoverTime + kSessionTerm),
              "two consecutive tolerated faults must not cause EIO");

}  // namespace dcfs::timeouts
