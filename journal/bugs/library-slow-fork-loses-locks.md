# A slow `fork` loses the parent's locks (open)

**Found by:** the tester of client leads (a model).

**Symptom:** From about 70 GiB of mapped pages, `fork` took over 3 s on a busy machine. Another client then got the parent's
`flock`, and the parent's descriptor gave `EIO`.

**Cause:** No lease is renewed during a `fork`, so the shard treats the client like a paused one.

**Tried:** Leaving the event loops running cannot help, because glibc holds the locks of `malloc` throughout. In a C program with
25 GiB mapped, a thread that only allocated stalled for all of the fork's 0.65 s.

**Remaining option:** The client could ask its shards for a longer term before each `fork`. A client that died in the `fork`
would then delay others by that term instead of 3 s.

**Test:** `tests/cluster/test_known_issues_library.py`: `test_a_slow_fork_keeps_the_locks_of_the_parent`, expected to fail.
