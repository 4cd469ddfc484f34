# On arm64 the mount did not recognize `rename`

- **Found by** a tester (a model), by reading.
- **Cause.** The test for `SYS_renameat` was under `#ifdef SYS_rename`. arm64 has only the former, which glibc's `rename` calls there.
- **Fix.** It has its own condition. The other two conditional lists contain only calls that arm64 lacks.
- **Test.** `RecognizesAMoveByRenameatAndRenameat2`. It has not run on arm64, and passes on x86-64 without the fix.
