# Why some bugs of a mount stay open

These are arguments from reading, by a developer (a model). No fix of these was built. [kernel-limits.md](kernel-limits.md) has the proofs for L6, L13, L23, O8 and E29.

| Id | Why no request gives the right answer | The alternative, and why it is worse |
| --- | --- | --- |
| L16 | The parts of an asynchronous write succeed or fail independently, and the kernel turns a short count into `EIO`. | Without `FUSE_ASYNC_DIO`, a tester measured 2,800 instead of 25,000 small reads a second. Truncating afterwards can delete another client's append. |
| L50 | A write with `RWF_NOAPPEND` at the cached size sends the same request as an append, and an untraced thread shows no flags. | `EIO` for each contended append on such a mount, which is the common case. |
| L52, E37 | A reused entry of io_uring shows no flags either. | `EIO` for each ambiguous write into a hole fails programs that write disjoint ranges of a new file. Hiding an extension from readers until the watchers' write calls have ended would fix L52. It needs a change of the shard's leader, and is untried. |
| L48 | No process is left to fail a write-back. | A third process with a dirty page of a hidden file is untried. It is killed with the others in a cgroup, and its exit waits for a write-back. |
| L11 | `FIONREAD` sends no request. | None. |
| E68 | overlayfs keeps the entry of the first name, and `ovl_revalidate_real` (6.12) gives `ESTALE` if its lookup fails. That lookup equals one by an application. | Answering it with the inode would show a removed name. |
| E43 | An untraced `write` that has returned looks like a `splice` between two parts. | Releasing the block when another writer arrives would tear the blocks of a copy. |
