# `copy_file_range` gave `EDQUOT` after it had overwritten its target

- **Found by** a tester (a model).
- **Symptom.** The call returned -1, although it had replaced 8 MiB.
- **Cause.** Only `kNoSpace` gave a short count.
- **Fix.** Any failed read and any refused write give one. An error that can report the loss of earlier parts is still returned.
- **Cost.** None.
- **Test.** `test_a_copy_that_meets_the_byte_limit_returns_its_count`.
