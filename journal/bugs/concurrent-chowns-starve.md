# Concurrent chowns of a mapped file starve a caller (E142, open)

- **Found by** the tester of the core fixes (a model), in a history check.
- **Symptom.** Two mounts chown a file that three mounts have in a writable mapping, and single calls take up to 9 s. With three callers that never pause, one call lasted for the whole run of 6 s, three times in three.
- **Cause**, from reading. A mount's change carries the ownership that permitted it, also for root, and is repeated if another `chown` has come first. Each attempt recalls all mapped pages, which takes about 0.28 s, so the same caller can keep losing.
- **Fix.** None was built. A caller with all capabilities in the initial user namespace needs no such precondition, as in libdcfs. But the mount must then tell that namespace from others, whose capabilities depend on the file's owners.
- **Test.** `test_concurrent_chowns_of_a_mapped_file_take_at_most_5_seconds`, an expected failure.
