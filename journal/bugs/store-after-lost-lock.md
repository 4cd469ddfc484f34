# A process that had lost its lock stored to a page that another had loaded (L7)

- **Found by** a tester (a model).
- **Symptom.** The store overwrote the data of the lock's next holder, and `msync` succeeded.
- **Cause.** Only the thread of a page read was checked. A cached page is mapped without a request, and a write-back names no process.
- **Fix.** While the mount has a lost lock, a read of writable pages also looks for holders that have an `O_RDWR` descriptor or mapping of the file (`LostLockStores`). If there is one, the write-back of those pages
  fails, unless its count of page faults shows that it cannot have touched them. The pages are dropped after 1 s, and before a close of the locked file returns. An upgrade waits for that.
- **Then** a tester (a model) found three gaps. A child that was forked between the listing and the count was missed, so the processes are now listed again after it.
  A process that closed the locked file during its inspection was taken for a holder, so an incomplete probe of a running process is now repeated.
  An upgrade from 0.5.1 kept the pages that were already loaded, so a new program that inherits a lost lock drops the writable pages. Only the tester's script has checked the latter.
- **Rejected.** Failing the other process's read would raise `SIGBUS` in programs that only load, for as long as an idle holder lives.
- **Cost.** Beside a holder that has page faults, up to 1 s of other processes' stores to that file are discarded too, with `EIO`. Mappings on that mount can show the holder's stores until then.
  While any lock is lost, the first page read after each open or close of a file with an `O_RDWR` descriptor lists the descriptors of all processes. On a busy host that took about 0.1 s.
- **Remains.** A holder that gets a descriptor of the file through a socket after that listing is not noticed, nor one whose main thread has exited, both from reading.
  Nor is a child whose descriptors the mount may not read: counting each such opener as a holder discarded the stores of other processes. `test_an_untraced_child_with_a_lost_lock_changes_no_loaded_page` is an expected failure.
- **Tests.** `test_a_process_that_has_lost_a_lock_changes_no_page_that_another_process_has_loaded`, `test_a_child_that_has_inherited_a_lost_lock_and_a_mapping_changes_no_loaded_page`,
  `test_stores_survive_beside_an_idle_holder_of_a_lost_lock_and_after_its_close`, `test_stores_survive_beside_a_process_that_polls_a_lost_lock`.
