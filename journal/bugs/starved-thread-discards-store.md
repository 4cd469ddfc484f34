# A reply that was applied after 20 s discarded a store

- **Found by** a tester (a model).
- **Symptom.** A thread in `utime` got no processor for over 20 s. Another mount extended the file, and a store to the new page was lost although `msync` succeeded.
- **Cause.** The raise of the size stopped waiting for that thread at a timeout. Its reply then lowered the size, and the kernel dropped the dirty page. The waits for a reader of a padded page (3 s) and for the request of a truncation gave up in the same way.
- **Fix.** None of the three has a timeout while the thread is runnable, unless the kernel reports no processor times.
- **Cost.** Until the thread runs, the mount keeps the old size, and other clients' extensions of that file wait or fail.
- **Test.** `StarvedThreadTest`.
