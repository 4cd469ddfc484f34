# Commit marks on the data drives

## Problem

With three faults, old Raft stores could elect a leader and serve old metadata without an error: [two rollbacks and an absent holder](bugs/election-passes-over-slow-voter.md),
or [one rollback and two replaced replicas](bugs/obsolete-membership-elects-leader.md). The replicas that remembered newer counters were the absent ones. But a
server's data drives are other devices than its `directory`, and are usually not rolled back with it.

## Options

| Value on the drives | Assessment |
| --- | --- |
| The counter that each replica advances every second | An idle cluster would write to every drive each second, and a rollback that lost nothing would stop the group. |
| The term and index of the last committed and durable entry | Chosen. A log that ends before it has lost a committed entry, so there is no false alarm, and an idle group writes nothing. |
| The same, synced before each acknowledgement | It would leave no window, but puts a write to a busy data drive into every metadata change. Not built. |

The marks are keyed by replica id and outlive their replicas, because a rollback can bring back a deleted one. Keyed by group, they would block a new `dcfs init` on used drives.

Replicas start before the drives are opened, and replaying a full drive takes long. So the marks are read with the drive's identity, and until then a restarted
replica follows leaders and rejects candidates, but grants no vote. Answering "still starting" instead would have made every cold election wait for one slow drive.

## Cost

At most one more superblock update per drive and second while metadata changes. A drive that takes writes already makes up to five.
