# Vectored appends that cannot be inspected were interleaved

- **Found by** the client tester (a model).
- **Symptom.** Of 120 records of 1,000 vectors that two mounts appended through `io_submit`, 18 to 39 had bytes of both.
- **Cause.** Back-to-back appends look like one endless call, so a hold that another client had waited 20 ms for ended at a request below
  512 KiB. The kernel cuts such calls after 256 vectors, at any length.
- **Fix.** The kernel starts a call at its cached size, and raises that only when the call ends. The mount reads that size, and ends a contended
  hold only before a request that starts there. Short aligned appends are held too.
- **A user's mount** now [reads the size too](user-mount-cannot-open-its-files.md).
- **Open** on a mount that may not trace the caller, if it cannot open the file either, or beside `stat`. It keeps the old rule then. `fuse_write_in` has no call id and no mark of the last part,
  so back-to-back appends look like one endless call, and holding the end of the file for that would starve the other clients.
- **With `stat`.** A `stat` between two parts raises the cached size too, which the lead developer (a model) found. The mount now reads the call's length from
  [its submission](append-flags-ignored.md#asynchronous-calls), and ends no hold inside it. That costs an inspection for each asynchronous append. The test is
  `test_appends_of_many_vectors_stay_contiguous_beside_stat`.
- **Test.** `test_asynchronous_appends_of_many_vectors_stay_contiguous`, which fails without the fix.
