# Leads that nobody has followed

They come from the testers and developers (models) of releases 0.5.0 and 0.5.1. None has been shown on real processes unless it says so. The bugs that have are [known issues](../docs/known-issues.md).
[open-mount-limits.md](open-mount-limits.md) has the reasons for several open bugs of a mount, and [changed-tests-of-0.5.1.md](changed-tests-of-0.5.1.md) the fixes that no tester has tried.

## Proposed fixes of open bugs

| Id | Cause, from reading | Proposal |
| --- | --- | --- |
| L4, L7, L25, L62, E76 | Writable shared mappings are the default | Apply 2d40ae78 again, once [cached reads](cached-reads.md#what-remains) have passed a tester. [Its tests and docs](read-only-mappings.md#why-it-is-not-the-default) are not adapted. |
| L7 | Only the thread of a page fault is checked for a lost lock | Check each process that has the file mapped |
| L25 | `StoreCredit::reserve_for_write_back` waits without a deadline while it has no credit. In one history, the shard fenced such a mount after 28 s. | Find how a writable page came to have no credit |
| L92 | `_rename_all` resolves all targets before the first rename | Resolve each through the earlier renames |
| E104 | The restore marks keep revocations in a Bloom filter | Suspend the keys that only the filter names |
| E72 | Writes hold the inode's lock, and each makes its own attempt | Fail at once after the previous write of that inode has timed out |
| E76 | Each page read needs credit while any descriptor has `O_RDWR` | Serve a read that is no page fault without credit, and drop its pages afterwards |
| E80 | The 2 s timeout of a raise lets it overtake the thread that lowers the size | Answer a fault of that page with the bytes below the zeroing offset |
| O2 | Nothing stores a reservation | A new record and command, which need a feature level |

## Recoveries

- `RepairNamespace` checks no recovery lock, so a paused `fsck` might later apply a stale link count or remove a valid name.
- `restore` prefers a survivor that is newer than the backup, although a later compaction may have freed its stripes.
- A superseded side that raises `layout.parity_pieces` tolerates more fenced domains (L47).
- `StoreFloors` succeeds on a server without a working drive, and counts as a durable fence and mark.
- `recover-quorum` never says that the drives have no restore marks. A backup by the `dcfs` of 0.5.0 leaves older positions in them, and a server of 0.5.0 erases them and the suspect extents.
- A rehearsal on the cluster's own drives shares its marks, so its revocations apply to a later real restore.
- `fsck` reads former members, but clients do not. It once reported nothing unavailable while 14 files gave `EIO`. The cause of that case is fixed.
- `CopyBudget::release_backup` also runs while deletions are suspended, when it frees nothing.
- After a restore and `fsck`, `remove` of a lost server was refused nine times, because it "may have pieces".
- A new replica that was still replaying its log was removed after 10 s, once. Reading found no cause.

## Mounts and clients

- A starved thread in `fallocate` holds its `LeasePin` without a timeout, which should block other mounts.
- While `mmap` waits in the kernel, each inspection of that process waits too. That may explain reads of 34 s on full clusters.
- A `sendfile` whose source is truncated, or is on a paused foreign file system, meets the completion of split blocks.
- On a mount that may not trace, a thread that has read once and then stays in state D counts as a running read for 20 s.
- `get_listed_inodes` ignores the range that stands for over 16,384 open inodes.
- `fallocate` asks the root's shard for the quota, so it may fail on a healthy shard. Seen once each: it filled a hole beyond a volume's limit, and `ZERO_RANGE` gave `EDQUOT`.
- Seen once: with root squash, nobody could run root's program of mode 0711.
- The Python `File` detects a fork by its process id, which a PID namespace can repeat.
- `UpdateVolume` has no request id. A delayed one undid nothing in the simulator.

## Space and rebuilds

- 17 MB remained 45 s after everything was deleted, once, after three outages. It is probably O1.
- A cut between two of four racks made a rebuild of 30 MiB take 17 to 33 s. Workers are chosen without regard to the cut.

## Not run on release 0.5.1

New seeds of the fault and recovery simulations, the hour of faults, upgrades from 0.2.2 to 0.4.0, recoveries with `--move` or placement racks, relays that drop large packets, packet delays on real processes, and real bad blocks.
