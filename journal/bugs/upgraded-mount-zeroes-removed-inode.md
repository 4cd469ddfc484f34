# A mount that was upgraded from 0.4 lost the attributes of removed inodes in a crash

- **Found by** a tester (a model), on real processes.
- **Symptom.** `fstat` of an `O_PATH` descriptor gave the size 0 and the time 1970.
- **Cause.** The restart log outlasts an upgrade, and 0.4 logged neither those attributes nor the handles that were opened after a lost lock. A record was rewritten only when it changed.
- **Fix.** Each upgrade writes both kinds of record from the tables that it has received.
- **Cost.** One more record in memory for each cached inode of an upgrade. Not timed.
- **Test.** `test_a_removed_inode_keeps_its_attributes_after_an_upgrade_and_a_crash_of_its_mount`, in `scripts/test-upgrade`. The handles have no test.
