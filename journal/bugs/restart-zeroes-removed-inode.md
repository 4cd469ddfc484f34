# A removed inode lost its attributes in a restart

- **Found by** a tester (a model), on real processes.
- **Symptom.** `fstat` of an `O_PATH` descriptor showed the size 0 and the time 0.
- **Cause.** The node's record had only the mode and the owners, and was written before they were updated.
- **Fix.** It has all attributes, and is written after each change.
- **Tests.** `test_a_removed_inode_keeps_its_attributes`.
