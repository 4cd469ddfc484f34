# A reader through the page cache delayed asynchronous appends on its mount by 2 s each (E90)

- **Found by** a developer (a model), in a test of cached reads. Release 0.5.0 has it too.
- **Cause.** An uninspected append keeps its range locked until its call has evidently ended. A READ of the last page waited for that lock, and the thread's next write for the lock of that page. Its sleep counted as a page fault inside the first call.
- **Fix.** A thread whose stack shows an invalidation of pages is between two calls.
- **Remains.** A mount without `CAP_SYS_ADMIN` cannot read the stack.
- **Test.** `test_asynchronous_appends_do_not_wait_for_a_timeout_beside_cached_reads`.
