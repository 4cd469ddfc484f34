# Vectored appends that cannot be inspected were interleaved

- **Found by** the client tester (a model).
- **Symptom.** Of 120 records of 1,000 vectors that two mounts appended through `io_submit`, 18 to 39 had bytes of both.
- **Cause.** Back-to-back appends look like one endless call, so a hold that another client had waited 20 ms for ended at a request below
  512 KiB. The kernel cuts such calls after 256 vectors, at any length.
- **Fix.** The kernel starts a call at its cached size, and raises that only when the call ends. The mount reads that size, and ends a contended
  hold only before a request that starts there. Short aligned appends are held too.
- **Open.** A mount by another user than root cannot read the size, and keeps the old rule for the calls that it cannot inspect.
- **With `stat`.** A `stat` between two parts raises the cached size too, which the lead developer (a model) found. The mount now reads the call's length from
  [its submission](append-flags-ignored.md#asynchronous-calls), and ends no hold inside it. That costs an inspection for each asynchronous append. The test is
  `test_appends_of_many_vectors_stay_contiguous_beside_stat`.
- **Test.** `test_asynchronous_appends_of_many_vectors_stay_contiguous`, which fails without the fix.
