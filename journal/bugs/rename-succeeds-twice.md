# Two clients both succeeded in one rename

- **Found by** the history tester (a model), as namespace histories that were not linearizable.
- **Symptom.** With no fault, 16 to 26% of 1,000 jobs that three mounts claimed by `rename` were claimed twice, and half through libdcfs. An
  exchange could return 0 without an effect.
- **Cause.** The kernel, and libdcfs, look up the source and then the target. Another client's rename between the two makes both name one
  inode, for which both returned 0 without asking the shard.
- **Fix.** libdcfs sends the rename, on the precondition that both names still refer to that inode. It needs no permission then, as on
  Linux. Any error that it derives from the two lookups stands only if the source is unchanged. The mount recognizes a rename's second lookup,
  and answers it with a private alias node, or with `ENOENT` if the source is gone. The kernel then sends the rename. The second answer is
  needed for `RENAME_NOREPLACE`, which otherwise gave `EEXIST` for `ENOENT`.
- **Rejected.** Answering the lookup with `ESTALE`. The design tester (a model) measured that it passes the first script and leaves the
  bug with cached targets, hard links and exchanges: the kernel swallows that error in a revalidation, and repeats a call only once.
- **Review.** The client-fixes tester (a model) found that the alias gave wrong paths in `/proc` after a rename between two real links. The mount now
  has the shard confirm those first, which costs that rename one log entry.
- **Limit.** Callers outside the mount's PID namespace all have thread id 0, so their lookups cannot be told apart.
- **Tests.** `tests/cluster/test_concurrent_renames.py`. Its four racing cases fail without the fix.
