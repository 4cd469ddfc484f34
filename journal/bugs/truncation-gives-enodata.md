# A truncation gave `ENODATA`

- **Found by** a tester (a model), on real processes.
- **Symptom.** `ftruncate` failed while another client's write removed the file's `security.capability`.
- **Cause.** The kernel reads that attribute before such a change, removes it if it exists, and passes on the error of the removal.
- **Fix.** The removal of the missing attribute succeeds if its thread is in another call than `removexattr`.
- **Remains.** A mount that may not trace the caller cannot tell the two apart, and keeps the error.
- **Cost.** One inspection for each such failure.
- **Test.** `test_a_truncation_succeeds_while_another_mount_removes_the_capabilities`.
