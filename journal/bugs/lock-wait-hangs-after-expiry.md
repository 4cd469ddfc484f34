# A wait for a lock hung after a short expiry of its credential

- **Found by** a tester (a model).
- **Symptom.** `flock` returned only after 5 minutes, if the credential was extended within about 3 s of its expiry.
- **Cause.** The client gave up its session, but could not close it. The shard kept that silent session, and answered its requests with `kUnavailable`.
- **Fix.** The client closes it once the credential works, after a new session has listed the open files. Ending the call earlier would not tell whether the request can still take effect.
- **Cost.** None.
- **Test.** `test_a_wait_for_a_lock_ends_after_a_short_expiry`.
