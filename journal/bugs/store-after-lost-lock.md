# A process that has lost its lock stores to a page that another has loaded (L7, open)

- **Found by** a tester (a model).
- **Symptom.** The store overwrites the data of the lock's next holder, and `msync` succeeds.
- **Cause.** Only the thread of a page read is checked. A cached page is mapped without a request, and a write-back names no process.
- **Tried** in 29d14e69, b4f6d595 and d7024227, and reverted. While a lock was lost, each read of writable pages searched `/proc` for holders that could map the file. If one had any page fault afterwards, the write-back of those pages failed.
  That made the holder's store an error, but it discarded the stores of other processes too. SQLite never syncs its WAL index, so the index went back to an earlier header without an error, and a tester (a model) lost 5 of 12 committed rows beside an idle holder.
  The search also missed children of untraced processes, and added 0.1 to 0.2 s to the first fault after each open.
- **Untried.** Failing the other process's read instead discards nothing, but raises `SIGBUS` in programs that only load, for as long as an idle holder lives.
- **Tests.** `test_a_process_that_has_lost_a_lock_changes_no_page_that_another_process_has_loaded` and `test_a_mapping_whose_stores_were_lost_gets_no_page_that_a_new_mapping_has_loaded` are expected failures. `test_sqlite_keeps_its_commits_beside_the_idle_holder_of_a_lost_lock` guards against the reverted fix.
- **Narrowed in release 0.6.0** by [the untried option](../release-order.md#the-holder-of-a-lost-lock-l7-narrowed), which also replaced these tests.
