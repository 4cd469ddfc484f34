# A lock on a mapped file outlasts no lost write (L121, L153, L130, L7, E150)

## Problem

SQLite and LMDB keep an index of their commits in a mapped file, and trust it while another process has a lock on it. They rely on a fact of a local file system: if an unsynced write is lost, all locks are gone too.
Release 0.5.3 [ended the locks after lost stores](bugs/lock-outlasts-lost-stores.md), but not after a lost write to SQLite's log, on which it has no lock. A later synced commit then followed a gap in the log, and vanished (L121).
That needed no second connection on another mount: a pause and a reader of the log sufficed. The wait in the write-back path, which ordered two locked files, lost stores in an outage (L153).

## Decision

Order the release, not the write-back. The shard already ends all locks when a client dies with a lock and a mapping lease, so the mount keeps both until its earlier writes are committed. [The rules](../docs/design/mount.md#pages) change no message.
They replace the wait and its deadline, `list_files_with_common_owner`, and the separate rule for lost stores.

| Option | Result, on the prototype |
| --- | --- |
| One mount for each writable mapping | Not built. The loss on one mount remains, and it needs a feature level. |
| Write-through | With `-o sync` as a proxy, a transaction of 4 MB took 13.5 to 22.2 s instead of 1.4 to 1.9 s. |
| Commit all files at a `close` too | Beside a stream, opening, committing and closing took 2.2 s instead of 0.36 s. |
| **Commit all files at a recall or an unlock, and the process's files at a `close`** | Chosen. Random faults lost synced commits in 0 of 16 rounds, and in 5 of 16 with release 0.5.3. |

The final code also lost none in 16 rounds, with 173 synced commits. The kernel names no lock owner for a write-back or a `copy_file_range`, so those files count for every process.

## Cost

SQLite in WAL mode with `synchronous=NORMAL`, on 12 local servers whose drives have 4 MiB/s. Three alternating runs of 3 s for each figure, on three cores of an overloaded machine. The stream is another process that writes to the first mount.

| | 0.5.3 | With this change |
| --- | --- | --- |
| One mount, commits/s | 94, 72, 137 | 46, 133, 141 |
| One mount, open, commit and close, ms | 145, 176, 130 | 281, 104, 114 |
| Two mounts in turn, commits/s | 19, 19, 22 | 15, 25, 26 |
| Beside a stream: one mount, commits/s | 34, 106, 102 | 30, 96, 95 |
| Beside a stream: open, commit and close, ms | 373, 183, 183 | 568, 203, 170 |
| Beside a stream: two mounts in turn, commits/s | 6.6, 11.9, 11.3 | **1.5, 1.3, 1.1** |

Only the last row exceeds the noise: each recall of the index waits for the stream's buffered writes. SQLite does not support that use.

A lost write to an unrelated file now ends a database's locks on all mounts, with an error. So does a write that cannot be committed at a recall: in L153's outage the stores are kept, and the `close` gives `EIO`.

## Upgrades and restarts

`is_mapped` is in the restart log and in version 3 of the upgrade state, so a mount cannot go back to release 0.5.3 in place.
That release does not know whether a file without cached pages is mapped. After an upgrade from it, each file with an `O_RDWR` handle counts as mapped until it is closed, which can only end too many locks.
The prototype took the cached writable pages instead, and so missed an index that another mount had recalled. `has_write_backs` needs no field, because an upgrade commits all writes.

## Files that were never mapped (E172, open)

A tester (a model) found that a lost write also ends the lock on an `O_RDWR` file that `sendfile` has read, and each such lock after an upgrade from release 0.5.3. That release kept them all. `flock(1)` and `O_WRONLY` locks are kept.
`sendfile` loads a page under the write lease, and a mapping can then use that page without a request. Counting only page faults would miss such an index, and reopen L121. So no fix was built.

## A page that is loaded during a punch (part of L130)

A punch pins a lease of the whole file, and a page fault cannot get another grant meanwhile. That lease now has a mapping order if a handle can dirty pages.
It has none at a volume's byte limit, or if the first such handle is opened during the punch; the next lock request then drops the page.
The rest of L130 stays: a dead client's lease looks the same with and without stores, so a mount without a lock ends none.

## The holder of a lost lock (L7, narrowed)

A cached page is mapped without a request. So a page read now also checks the locks of each process that has opened the file with `O_RDWR`, and a new lock on a mapped file fails while a lost one is open.
Unlike [the reverted fix](bugs/store-after-lost-lock.md), it discards nothing and reads nothing from `/proc`. It costs availability: an idle holder blocks its database on that mount until it closes, and the log names it.
An LMDB writer that waits for the write mutex during the crash or pause hangs, as in release 0.5.3, and now blocks new writers until it is killed (2 of 2 directed cases, 1 of 13 random rounds).
It compares the opener's process id with the lock's, so it misses a process that has inherited either descriptor. That stays as L7.

## One revocation for all files (E150)

The shard revokes the locks on all locked mappings of a silent session together, so the other holders expire once. If that session only paused with clean pages, the locks on its other files end without need.

With that change, `test_an_idle_connection_on_another_mount_gets_no_old_index[pause-sqlite]` failed in 2 of 13 runs and in 1 of 24, with `EIO` for the reader, and in 0 of 22 without it.

- **Wrong guess:** the reader's `open` overtakes the renewal that brings the revocation. In 48 timed runs, the one failing `open` took 2 ms, and the others over 5 s. So it preceded the revocation, and its descriptor failed with the locks of its mount, as documented.
- **Cause:** `SIGSTOP` takes effect only once a thread runs, and the paused mount still answered the lookup's recall. On release 0.5.3, a mount answered a recall after `kill` in 5 of 449 attempts, and in 0 of 447 after waiting for the stop. An `open` before the pause gives the same `EIO` there.
- **Fix:** the test waits for the stop, and then passed 24 of 24 runs. One of the two first failures has no recorded error, so it is not shown to be the same.

## Not in the fault simulation

`fault_simulation` has no kernel cache, and so no mapping. `ReleaseOrderTest` and `LostStoreTest` simulate these rules with a model of the page cache.
