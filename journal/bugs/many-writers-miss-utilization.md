# Hundreds of writers of one file use less than 85% of slow drives

- **Found by** `HundredsOfWritersOfOneFileKeepSlowDrivesBusy`, which failed after unrelated changes.
- **Symptom.** The test's utilization moved between 0.82 and 0.86 from commit to commit, against a bound of 0.85.
- **Cause.** The bound is the median of what the system achieves, so any change of the random stream decides the result. Seeds 1 to 12 gave 0.831 to 0.862
  (mean 0.848) before the fixes of sessions and leases, and 0.816 to 0.865 (mean 0.846) with them. So those fixes did not cause it. Where the rest of the
  bandwidth goes was not measured.
- **Rejected.** Another seed, which would only hide the miss. A mean over seeds, which fails too.
- **Open.** The test keeps its workload, seed and other assertions. It fails below 0.8, and reports an expected failure up to 0.85.
