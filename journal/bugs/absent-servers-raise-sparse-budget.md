# Writes to sparse drives took the reserve while servers were absent (E165)

- **Found by** a tester of release 0.5.2 (a model), as a lead.
- **Symptom.** With two of seven servers down or out, `df` rose from 157 to 220 MiB. What was written then left no space to rebuild two losses after their return.
- **Cause.** The bound that the file system below the drives sets reserved space only for the losses that remained to be tolerated.
- **Fix.** New stripes also leave the reserve that they need once the absent domains have returned.
- **Cost.** None on allocated drives.
- **Regression.** A tester (a model) found that a new leader of the manager, which has no report of the absent drives, took their file systems for full, and refused writes. Such a leader now applies only the earlier bound.
- **Open.** So after a failover the writes can still take the reserve. The drives' file systems and usage would have to be stored (`AFailoverBesideAbsentServersKeepsTheAvailableSpace` has that expected failure).
- **Test.** `test_writes_to_sparse_drives_leave_the_reserve_while_servers_are_absent`.
