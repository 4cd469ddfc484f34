# A failed rename of a directory blocks every path through it (open)

- **Found by** the tester of the core fixes (a model).
- **Symptom.** A rename into a directory stays prepared, because the source's shard has lost its quorum. After one failed `rename` or `rmdir` of that directory, every path through it gives `EIO` after 25 s, although its shard is healthy.
- **Cause** (from reading). The second transaction queues an exclusive claim behind the one that is in doubt (`claim_change`). A waiting claim holds back later ones, and nothing removes it when its coordinator gives up.
- **Fix.** None was tried. Such a claim could poll outside the queue, as `acquire_all_entries` does, and fail after `kPrepareTimeout`.
- **Test.** `test_a_failed_rmdir_behind_a_prepared_rename_blocks_no_other_name`, an expected failure.
