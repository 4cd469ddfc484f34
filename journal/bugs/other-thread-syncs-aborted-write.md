# Another thread's `fsync` confirmed bytes that an aborted write then dropped (partly open)

- **Found by** a reviewer of the known limits (a model), with the first test of [this open bug](write-from-short-mapped-file.md).
- **Symptom.** A write whose mapped source was truncated returned 1,044,480. `fsync` and `close` in another thread succeeded, and the file had 100 bytes less.
- **Cause.** The bytes of the cut block waited for the call's next part. Only a request of the writing thread, or the release of the handle, showed that none would come.
- **Fix.** `fuse_fsync` locks the inode exclusively, so no synchronous write is between its parts. Its request now ends the cuts of all threads that expect a part, which records the loss.
- **Rejected.** Storing the bytes then. The block is not held, so they could replace a later write.
- **Cost.** One search of the cuts for each `fsync`.
- **Open.** `close` and `syncfs` in another thread do not keep the inode locked, so the mount cannot tell an aborted call from a stalled one. A thread that has exited looks like
  one that was killed in its call, which has returned no count. No fix was tried for either. Inspecting the writing thread again is left to try.
- **Tests.** `test_the_fsync_of_another_thread_confirms_no_dropped_byte_of_a_short_count`, which fails without the fix, and `test_the_fsync_of_another_thread_aborts_no_stalled_write`.
