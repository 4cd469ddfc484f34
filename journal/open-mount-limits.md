# Why some bugs of a mount stay open

These are arguments from reading, by developers (models), unless a row names a prototype. [kernel-limits.md](kernel-limits.md) has the proofs for L6, L13, L23, O8 and E29.

| Id | Why no request gives the right answer | The alternative, and why it is worse |
| --- | --- | --- |
| L16 | The parts of an asynchronous write succeed or fail independently, and the kernel turns a short count into `EIO`. | Without `FUSE_ASYNC_DIO`, a tester measured 2,800 instead of 25,000 small reads a second. Truncating afterwards can delete another client's append. |
| L50 | A write with `RWF_NOAPPEND` at the cached size sends the same request as an append, and an untraced thread shows no flags. | `EIO` for each contended append on such a mount, which is the common case. |
| L52, E37 | A reused entry of io_uring shows no flags either. | `EIO` for each ambiguous write into a hole fails programs that write disjoint ranges of a new file. It is [now the rule](bugs/ambiguous-append-fills-seen-hole.md) for a descriptor that has shown the flag. Hiding an extension from readers until the watchers' write calls have ended is untried: those calls need the lease of the extending client, whose own readers the shard does not see. |
| L48 | No process is left to fail a write-back. | A prototype had a third process with a dirty page. All three `syncfs` calls then failed, although it was killed too. But after one write-back only one failed, and its mapping made `umount` give `EBUSY`. So each write would wait for that process. An unanswered write-back might serve before Linux 6.16, but blocks `sync` on later kernels, the only ones at hand. |
| L43 | No request shows a mount point. `FUSE_NOTIFY_DELETE` reports one only after it has unmounted it. | A node that `FUSE_NOTIFY_PRUNE` leaves could count as one, but so would each working directory, whose old name would then give `EINTR`. [Two other fixes](bugs/rename-unmounts-hidden-file-system.md) were measured. |
| L107 | `sendfile` reads again after a short part, and `copy_file_range` cuts its length before its first request. Local file systems have both races. | The second read of a `sendfile` looks like that of its next call, for which an old block would be stale. |
| U16 | A paused process answers no `SYNCFS`, and a systemd service ends all its processes with the main one. | None was tried. |
| U21 | The request that the crashed process has sent may have been executed, and its outcome ends with the next request of its session. | Logging each name of a stream would take its memory twice. [A digest](bugs/restart-loses-directory-positions.md) serves an unchanged directory. |
| O3 | `seekdir` needs each name that a stream has returned. | [Dropping them](bugs/listings-exceed-memory-limit.md) skips or repeats entries. |
| L11 | `FIONREAD` sends no request. | None. |
| E68 | overlayfs keeps the entry of the first name, and `ovl_revalidate_real` (6.12) gives `ESTALE` if its lookup fails. That lookup equals one by an application. | Answering it with the inode would show a removed name. |
| E43 | An untraced `write` that has returned looks like a `splice` between two parts. | Releasing the block when another writer arrives would tear the blocks of a copy. |
| L9 | The kernel holds back a file's write-backs until the truncation has its reply, and the truncation can wait for a client that waits for one of them. | Waiting ends with the revocation of the lease, which loses the stores. |
| L71, E91 | The kernel has one size and one last page for a running read and for all other callers, so one side must wait or see the other's version. | Without the snapshot, the read itself is wrong (L63). Writers that wait for it can deadlock with it. |
| O28 | A store sends no request, and the read of a hole does not tell it from a load. | Counting each such page charges loads. Writing the pages back every second is untried: it stores a busy page 30 times as often. |
| E9 | Only a descriptor of the file can write its pages back and keep them, and any new one breaks the lease. | Dropping the pages needs no descriptor, but loses pinned ones (L4). |

## Experiments on Linux 7.3

A developer (a model) ran these with a minimal FUSE server and with local file systems.

| Id | Attempt | Result |
| --- | --- | --- |
| L43, E41, E7 | Answer the lookup of a moved directory's old name with `ESTALE`, so that the kernel keeps the entry and repeats the call. Every moved directory could then count as a mount point without an error. | It fails. The kernel treats `ESTALE` like `ENOENT`: it asks once more, and the second such reply unmounts the nested file system. Only errors that reach the caller, such as `EIO` and `EINTR`, keep it. |
| O8 | Reply to `F_GETLK` with the process id -1. | The caller gets 0. |
| E10 | Run the race of `link` with a rename over its source on local file systems, for 3 s. | `ENOENT` in 105 of 161,309 calls on tmpfs, and 205 of 87,797 on ext4. Linux links only the inode that it has looked up, and `FUSE_LINK` has no name of the source. |
| U14 | Trace `cp -a` of coreutils 9.1 to ramfs, which has no access control lists either. | The same copy with mode 0640. After the refused `fsetxattr` it calls `fchmod` with that mode, so a mount could only set another mode than the requested one, or confirm a list that it does not enforce. |

L51 and L76 got no new attempt. Each reply that avoids L51 [raises `SIGBUS`](padded-pages.md#what-the-mount-cannot-prevent), and the kernel has [one size](bugs/paused-mount-gives-huge-size.md) for `statx` and for the end of a read.
