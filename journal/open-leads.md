# Leads that nobody has followed

They come from the testers and developers (models) of releases 0.5.0 to 0.5.3. None has been shown on real processes unless it says so. The bugs that have are [known issues](../docs/user/known-issues.md).
[open-mount-limits.md](open-mount-limits.md) and [open-client-limits.md](open-client-limits.md) have the reasons for several open bugs, and [checks-of-0.5.3.md](checks-of-0.5.3.md) says which fixes no tester has tried.

## Proposed fixes of open bugs

| Id | Cause, from reading | Proposal |
| --- | --- | --- |
| L121, L4, L7, L25, L62, E76 | Writable shared mappings are the default | Apply 2d40ae78 again, once [cached reads](cached-reads.md#what-remains) have passed a tester. [Its tests and docs](read-only-mappings.md#why-it-is-not-the-default) are not adapted. |
| O2 | Nothing stores a reservation | A new record and command, which need a feature level |

## Recoveries

- A backup by the `dcfs` of 0.5.0 leaves older positions in the restore marks, and a server of 0.5.0 erases them and the suspect extents.
- A rehearsal on the cluster's own drives shares its marks, so its revocations apply to a later real restore.
- After a restore and `fsck`, `remove` of a lost server was refused nine times, because it "may have pieces".
- A new replica that was still replaying its log was removed after 10 s, once. Reading found no cause.
- A revocation that a superseded manager confirms is only a suspension afterwards (U5).
- `recover-quorum` advises repeating revocations in a cluster that has had no backup and no credential.
- `CopyBudget::run_copy` may release the backup for a purpose from before its wait for space. A backup was released once, 2.2 s after its servers had returned.
- After a restore, the status gives the age of the backup before the restored one.
- L18 has [two sources of evidence](undetectable-rollbacks.md) that are not built. The probe for overlays might also detect a backup through NFS (U5).
- The fences of several recoveries merge, which may require `--force` needlessly.
- `drain --cancel --server` exits 0 while a drive of that server keeps draining. A `drain --drive` in a cluster over its budget was accepted, and had not ended after 150 s.

## Mounts and clients

- Seen once each, on releases 0.5.1 and 0.5.2: cached reads on a mount that may not trace returned old bytes for 30 ms after a completed overwrite. Seen once beside pauses of a mount: a wrong mapped byte. Both may be L63 or L71.
- An `mmap` or a close that races with the inspection of a load can let about 16 MiB be stored without credit or quota.
- An upgrade takes each inherited handle for one that may have a writable mapping (E76).
- An upgrade beside a copy and mapped readers on two mounts takes 4 to 8 s, and timed out once. So did three in nearly full clusters.
- A libdcfs call that needs more than its reserve of memory waits without a limit while another thread of the application runs.
- A starved thread in `fallocate` holds its `LeasePin` without a timeout, which should block other mounts.
- A large `pwrite` from a locked file's own mapping stalled for 2 to 5 s in 8 of about 1,000 rounds with the fix of L121, and in none on 0.5.2, on an overloaded machine. A rerun had no stall.
- While `mmap` waits in the kernel, each inspection of that process waits too. That may explain reads of 34 s on full clusters.
- A `sendfile` whose source is truncated, or is on a paused foreign file system, meets the completion of split blocks.
- On a mount that may not trace, a thread that has read once and then stays in state D counts as a running read for 20 s.
- `drain` and `release-backup` have no check for duplicates, so a delayed request may undo a later command.
- `fallocate` compares its holes with the last known usage of a silent shard. A purge does not check modes and owners again when it commits.
- In an outage, `dcfs_write_file` seems to add two timeouts. It took 68 s once.
- fsspec: a recursive `copy` skips a file whose target is a dangling link, and `mv` of a link onto its target destroys the file, probably like the local file system. `ls` gives `EINVAL` if a link is replaced meanwhile, and `blockcache::dcfs://` raises `AttributeError`.
- Seen once each on an overloaded machine: `EBUSY` from `umount` after a crash in an outage, and a second `EINTR` in `test_a_mount_in_a_namespace_without_a_process_follows_a_rename` (probably E41).
- At load averages above 100, histories had renames and copies of 6 to 11 s. A paused mount of 0.5.1 had calls of 36 s in an outage of 35 s, and of 8.8 s (probably E33).
- [Seen once](checks-of-0.5.3.md#reproducers-of-the-bugs-of-release-041) on an overloaded machine: relayed clients with round trips of 1 s replaced their relays until they were fenced.
- `dcfs locate` once failed with "the map lacks placement group" beside restarts.
- inotify can miss events during the 0.75 s of U7.

## Space and rebuilds

- 17 MB remained 45 s after everything was deleted, once, after three outages. It is probably O1.
- Seen twice: after a rack's loss at 88 to 97% full, a few groups stayed above the rack limit for over 75 s. The replaced drives were probably on probation.
- Seen once: `available_bytes` fell from 147 to 120 MiB after a rack's loss.
- Pinned stripes that are readable but wider than the cluster seem to keep the health at `degraded` or `critical`.
- Seen twice each: unreferenced stripes stayed for 50 s instead of 25 s, and writes took 11 s during a drain and a rolling restart of a nearly full cluster.
- [Unexplained in the time breakdown](time-breakdown.md#all-runs): a checkpoint of 35 times its limit on 5,760 slow drives, and a run that counted only half of the lost bytes.
- Beside a cut between two racks, new replicas of the metadata went to servers across the cut, and took 25 to 45 s. The status once said `unavailable` for 2 s without a cause.
- Four background scans take all prefetch workers of a server, so on a slow disk client calls would wait for them.
