# One fsspec `mv` replaced its own source through an earlier rename (L92)

- **Found by** a tester (a model), on real processes.
- **Symptom.** With `link -> directory`, `mv(["/link", "/a", "/directory/c"], ["/moved", "/moved/c", "/z"])` replaced `/directory/c` without an error. A renamed directory had the same effect.
- **Cause.** All targets were resolved before the first rename, when `/moved` did not exist.
- **Fix.** Each target is checked again just before its rename, by the inode of its parent and its name. The first check stays, so that the usual mistake renames nothing.
- **Cost.** Two more `stat` calls for each source. Not timed.
- **Test.** `test_mv_replaces_no_source_through_an_earlier_rename`.
