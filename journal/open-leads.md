# Leads that nobody has followed

They come from the testers (models) of release 0.5.0. None has been shown on real processes unless it says so. The bugs that have are [known issues](../docs/known-issues.md).

## Proposed fixes of open bugs

| Id | Cause, from reading | Proposal |
| --- | --- | --- |
| E71 | `WitnessPoller::is_confirmed` counts `EMPTY` witnesses as lost, and admitting them needs that same quorum. One dead server and two new directories suffice. | Count one whose data drives have no fence as present. Drop a `down` witness once its urgent rebuild has ended. Omit pieces that await deletion from the counts. |
| E72 | Writes hold the inode's lock, and each makes its own attempt | Fail at once after the previous write of that inode has timed out |
| E80 | The 2 s timeout of a raise lets it overtake the thread that lowers the size | Answer a fault of that page with the bytes below the zeroing offset |
| E81 | `PaddedPages::wait_for_readers` waits for processor time of a thread that has long left its call | Forget such threads, and do not record page faults |
| E82 | `is_probation_enforced` and `is_maintenance_enforced` count servers. Racks of 5, 2 and 1 with P = N = 2 show it. | Let both lapse if the other racks cannot hold P + 1 pieces |
| E83 | Nothing rewrites misplaced stripes that are no wider than N times the racks. Racks of 5, 5, 5, 5 and 2, half full, show it. | Rewrite them, or check the limit against the stored widths |
| E85 | `is_creation_refused` lacks `kPermissionDenied`, which is not logged, so a delayed copy could still succeed | Log the refusal first |
| L61 | Nothing records a backup's positions | Add them to `RecordBackup` |
| O25 | `NamespaceOperations::rename` does not wait for the entry's timeout | Wait, as `chmod` does |

## Untried

- A starved thread in `fallocate` holds its `LeasePin` without a timeout, which should block other mounts.
- While `mmap` waits in the kernel, each inspection of that process waits too. That may explain reads of 34 s on full clusters.
- A new replica that was still replaying its log was removed after 10 s, once. With a long log, a replacement might never finish.
- A paused relay might deliver an administrator's `UpdateVolume` late, because it has no request id.
- A `trash purge` that is repeated after a failover might report that its own entry is gone.
- After a crash that loses stores, the first two `fsync` calls of a new descriptor fail, not one (30 of 30 runs).
- A squashed mount may lose stores under a lease that was first granted for reading, when root changes the mode.
- libdcfs takes the descriptors 0 to 2 if they are closed, and `File` detects a fork by its process id, which a PID namespace can repeat.
- A server with new hardware at a new address that misses a restore is probably refused, so its pieces are never surveyed.
- If the manager takes back a shard that was absent in a repair, nothing links its inodes into `lost+found`.
- `upgrade run --all` exits with 0 if its command restarts nothing (seen once), and two concurrent runs might restart two domains.
- `confirm-addresses` ignores a duplicate that is still starting, or is of another release.
- Not run on the fixes: recoveries behind a partition or with placement racks, `--trust-backup`, cuts between racks, relays that drop large packets, 2,000 new seeds of each simulation, and the hour of faults.
