# Fencing one file, and timeouts that measure silence

Figures are single runs of real processes on a machine that was busy with builds. Counts of errors are exact; times are indications.

## Problem

The shard closed a whole session when one of its write leases was needed after its expiry. Expiry is a matter of elapsed time,
so a pause of the leader expired every client too.

| Case, 12 servers | Version 1 | Now |
| --- | --- | --- |
| A mount stalls for 4 s while another follows its log: failed writes to an unrelated file | 33 of 60 | 0 |
| All servers pause for 4 s under shared and private appends, twice: failed calls | 1,420 and 1,387, on private files | 0 and 0 |
| The same for 15 s and 45 s (6 servers) | Not run | 0; the 4 blocked calls. Nothing lost. |
| Two truncations of a file of a million extents | 18 s, as reported | 0.1 s |

## Decisions

**Expiry and silence are two conditions.** Expiry says that the client has stopped using its leases, which is all that safety
needs. Silence says that this is the client's fault: 3 s without a renewal, counted from the leader's own last stall, and never
while a renewal waits inside the leader. Only silence costs data. Dormancy and purges follow silence too, so a slow leader no
longer logs a suspension and a resumption for every session.

- Rejected without building: a clock that advances by capped ticks. After a stall it leaves the clients only the rest of their
  term, when they may have to reconnect first.

**A revocation is a record, not only the erasure of a lease.** The client repeats a cancelled commit until it is answered. If it
has acquired the lease again by then, that commit would overwrite another client's data. So each commit names the last revocation
that its client knew, and the record stays until no older request is pending. Grants and locks need no such check on the shard:
the client discards or repeats those that crossed a revocation.

**Write leases and locks are revoked separately.** A `stat` must not break a lock, nor a lock request drop writes.

**A holder without progress is left to expire.** The leader holds its renewals back, and then revokes as for a silent client.
That costs its other files up to 1.5 s without a valid session, and needs no second way to end a lease.

- Wrong first version: any write of the client counted as progress. A recall that was stuck for another reason could then block
  others for ever. Now the recalled file must have writes that wait for the drives.
- The first test of a slow holder used drives of 32 KiB/s. All twelve were failed after 30 s, because an operation's timeout
  included its time in the queue. That was a bug in the drives, and is fixed. The test uses a saturated link.

**Calls wait while renewals are answered.** A fixed 25 s gave `EIO` to whoever waited for a slow holder, and each call was
repeated every 5 s. Two waits of a live leader have no bound, a stalled log and an unreachable shard, so the renewal reports both.

**The recall poll stays, but lasts 25 s, and renewals carry recalls as well.** That is 2.04 calls a second for each session,
against 2.5 before and 2.0 for a renewal that is itself the long poll. The latter was not built. It confirms each renewal half a
second late, which cuts the margin for a failover from 2.3 s to 1.8 s, and each recall would cost a quorum round.

**A stripe id range is pinned only while writes progress.** A stripe can retry for ever, and its abandoned attempts become
garbage only when their range closes.

**Open unlinked files.** The fault simulation found a client that unlinked a file it had open, paused, and got `ESTALE`. The
first guess was that no renewal had listed the file yet, so unlinks now carry the unlisted open inodes. That gap was real, but
the seed still failed: the shard's leader had changed during the pause, and the lists are only in its memory. The holders of an
open orphan are now logged. A client can still lose a file that another unlinks during both its stall and a change of leader,
unless it has a write lease.

**A write into a discarded range moves it to a new extent map.** Subtracting each write from the discarded ranges was rejected:
random writes would split them without bound. Stamping extents with a generation was rejected too: a read would scan over the
dead ones.
