# A removed drive hid its failed successor

- **Found by** the operator tester (a model).
- **Symptom.** After `remove --drive`, a replacement that held other data was in neither the status nor the metrics.
- **Cause.** The status has one entry for each index, and the removed drive's record took it from the heartbeat's report.
- **Fix.** A failed report replaces the entry if it shows another device: by its format id, its name, or its contents. That also updates
  the text for a predecessor that has failed and was not removed.
- **Limit.** A missing device under the removed drive's own name is that drive, pulled as the manual says, and is not a fault.
- **Test.** `StatusShowsAnUnusableSuccessorOfARemovedDriveButNotThatDrive`.
