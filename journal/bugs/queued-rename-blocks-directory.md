# A failed rename of a directory blocked every path through it

- **Found by** the tester of the core fixes (a model). The variants were that tester's leads, or found by the developer of the client fixes (a model).
- **Symptom.** A rename into a directory stayed prepared, because the source's shard had lost its quorum. After one failed `rename` or `rmdir` of that directory, every path through it gave `EIO`, although its shard was healthy. A failed `chmod` blocked all renames into it from other shards. A failed creation of the prepared name stopped all purges of the shard. A rename of a file whose inode was on an unreachable third shard blocked the attributes of its target directory for 15 s.
- **Cause.** A change waited in the queue of claims behind the one in doubt, for any time. It held back later claims, kept its own on other inodes and shards, and kept its request pending, and so its session's orphan mark.
- **Fix.** No change waits for a claim that is in doubt: it gives up all of its claims, and the client repeats it. A coordinator with several participants first checks that the later ones answer.
- **Cost.** One more read for a rename that spans three shards. After a failover of a coordinator, a change may wait for its next repetition.
- **Tests.** `DirectoryInDoubtTest`, `ARenameOfAFileOnAnUnreachableShardDoesNotBlockItsTargetDirectory`. They replace an expected failure with real servers, which passed with the fix but had to hit the prepared state by chance.
