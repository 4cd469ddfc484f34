# `O_DIRECT` from `fcntl` did not bypass the cache

- **Found by** the client-leads tester (a model).
- **Symptom.** After `F_SETFL`, repeated reads of 32 MiB took 0.02 s from drives that need 1 s.
- **Cause.** The client used the flags of the open.
- **Fix.** Each read request sets or clears the flag of its handle.
- **Test.** `test_o_direct_from_fcntl_bypasses_the_cache`.
