# Leads that nobody has followed

They come from the testers and developers (models) of releases 0.5.0 to 0.5.2. None has been shown on real processes unless it says so. The bugs that have are [known issues](../docs/known-issues.md).
[open-mount-limits.md](open-mount-limits.md) and [open-client-limits.md](open-client-limits.md) have the reasons for several open bugs, and [checks-of-0.5.2.md](checks-of-0.5.2.md) says which fixes no tester has tried.

## Proposed fixes of open bugs

| Id | Cause, from reading | Proposal |
| --- | --- | --- |
| L121 | A lock outlasts the lost stores to its file | [Three options](bugs/lock-outlasts-lost-stores.md), none attempted |
| L121, L4, L7, L25, L62, E76 | Writable shared mappings are the default | Apply 2d40ae78 again, once [cached reads](cached-reads.md#what-remains) have passed a tester. [Its tests and docs](read-only-mappings.md#why-it-is-not-the-default) are not adapted. |
| E122 | The end of a mapping sends no request that could wait for its read-ahead | Fail the waiting READs of a closed handle that block a notification |
| O2 | Nothing stores a reservation | A new record and command, which need a feature level |

## Recoveries

- A backup by the `dcfs` of 0.5.0 leaves older positions in the restore marks, and a server of 0.5.0 erases them and the suspect extents.
- A rehearsal on the cluster's own drives shares its marks, so its revocations apply to a later real restore.
- After a restore and `fsck`, `remove` of a lost server was refused nine times, because it "may have pieces".
- A new replica that was still replaying its log was removed after 10 s, once. Reading found no cause.
- Seen five times: after a restore whose backup lists four servers that are gone, the cluster is `degraded` or `critical`, and `remove --force` is refused. That probably ends with the 10 minutes of grace of a mass failure.
- A second `recover-quorum` on the superseded side excludes the fenced witnesses, so that side may delete again (L47, L80).
- A revocation that a superseded manager confirms is only a suspension afterwards (U5).
- `recover-quorum` advises repeating revocations in a cluster that has had no backup and no credential.

## Mounts and clients

- Seen once each, on releases 0.5.1 and 0.5.2: cached reads on a mount that may not trace returned old bytes for 30 ms after a completed overwrite. Seen once beside pauses of a mount: a wrong mapped byte. Both may be L63 or L71.
- An `mmap` or a close that races with the inspection of a load can let about 16 MiB be stored without credit or quota.
- An upgrade forgets that a descriptor has shown `RWF_APPEND` (L52), and takes each inherited handle for one that may have a writable mapping (E76).
- An upgrade beside a copy and mapped readers on two mounts takes 4 to 8 s, and timed out once. So did three in nearly full clusters.
- `fallocate(FALLOC_FL_KEEP_SIZE)` by an unprivileged user kept set-id bits that another mount had just set.
- A libdcfs call that needs more than its reserve of memory waits without a limit while another thread of the application runs.
- A starved thread in `fallocate` holds its `LeasePin` without a timeout, which should block other mounts.
- While `mmap` waits in the kernel, each inspection of that process waits too. That may explain reads of 34 s on full clusters.
- A `sendfile` whose source is truncated, or is on a paused foreign file system, meets the completion of split blocks.
- On a mount that may not trace, a thread that has read once and then stays in state D counts as a running read for 20 s.
- The Python `File` detects a fork by its process id, which a PID namespace can repeat.
- `UpdateVolume` has no request id. A delayed one undid nothing in the simulator.

## Space and rebuilds

- 17 MB remained 45 s after everything was deleted, once, after three outages. It is probably O1.
- Seen twice: after a rack's loss at 88 to 97% full, a few groups stayed above the rack limit for over 75 s. The replaced drives were probably on probation.
- Seen once: `available_bytes` fell from 147 to 120 MiB after a rack's loss.
- On sparse drives, `df` rises while servers are paused (343 to 411 MiB with two of nine), so writes can take the reserve.
- Beside a cut between two racks, new replicas of the metadata went to servers across the cut, and took 25 to 45 s. The status once said `unavailable` for 2 s without a cause.
- Four background scans take all prefetch workers of a server, so on a slow disk client calls would wait for them.
