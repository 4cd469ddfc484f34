# Kernel timeouts for directories

## Problem

A path walk sent GETATTR and LOOKUP for each name. A warm `stat` at depth 8 now sends 2 requests.
In five interleaved batches on 32 cores with a load average of 70, it took 267 µs (202 to 527) before, and 40 µs (24 to 53) with this change alone. [mount.md](../docs/design/mount.md#directories) has the rules.

## Options

| How an outdated entry ends | Verdict |
| --- | --- |
| The recall waits for its expiry | Each create in the directory would wait too. Not built. |
| `FUSE_NOTIFY_INVAL_ENTRY` | It needs the directory's lock, and unmounts what is below the entry. Not built. |
| **The next GETATTR of the parent waits for its expiry** | Chosen. Only walks just after the change wait, so the timeout is short. |

Files keep a timeout of 0, because their LOOKUP protects an `open` from a purge, and their GETATTR keeps the cached size and pages coherent.

## Inferences that needed each GETATTR

- `DirectoryNodes` infers the outcome of a move from the order of requests. So a move suspends all timeouts for 1 s.
- `RenameDetector` took two lookups without a GETATTR for a rename. Now they can belong to two calls, and a rename sends no lookup for a cached source.
  The number of the system call is not enough: after `stat("x/job")` and another client's move, the source of `rename("y/job", "z/job")` looks like a target.
  So an ambiguous lookup suspends the timeouts and gives `ESTALE`, on which the kernel repeats the call with all its requests.
- The first version did that in any rename, and two existing tests failed. A rename between two links of a file left an open descriptor's name `(deleted)`, and a rename through a moved directory returned `ESTALE`,
  probably because the kernel repeats a call only once. Both last names in the call's arguments must now match, and two links are checked at the shard first.

Tests: `tests/cluster/mount/test_directory_timeouts.py`.
