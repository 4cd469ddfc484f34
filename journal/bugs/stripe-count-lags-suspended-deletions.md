# The count of stripes lagged while deletions were suspended

- **Found by** a reader of the changed tests (a model).
- **Symptom.** After three servers were lost, a healthy cluster showed 3,003 stripes instead of 2,999, for 2.5 s.
- **Cause.** The count came from the drives, which keep replaced stripes while deletions are suspended, and report only later that they are released.
- **Fix.** In that state the count comes from the shards.
- **Test.** `ExcessLossTest.CountsLostStripesRebuildsTheOthersAndIsHealthyOnceTheyAreDeleted`, which has the assertion of release 0.4.1 again.
