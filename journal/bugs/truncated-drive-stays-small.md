# A truncated drive file was formatted at its new size

**Found by** long fault runs, which a model made. The drive came back with the capacity of the truncated file, for good.

**Cause.** Only an empty file was extended to `drive_size`.

**Fix.** A format first extends any shorter file. That was already in place, but no test covered the whole path.

**Test.** `test_a_truncated_drive_file_returns_at_its_configured_size`.
