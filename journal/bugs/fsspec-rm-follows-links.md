# fsspec's `rm` deleted through symbolic links

**Found by:** the library tester (a model).

**Symptom:** `rm("/runs/old/**", recursive=True)` deleted a dataset that `/runs/old/data` linked to.

**Cause:** `ls(detail=True)` gave a link the type of its target, so `walk`, `find` and `glob` entered it.

**Fix:** Entries are described by `lstat`, as in `LocalFileSystem`. `info` of a path still follows a link.

**Cost:** A wildcard no longer matches through a link, and a recursive copy no longer includes a linked directory's
contents.

**Test:** `tests/cluster/test_fsspec_paths.py`: `test_rm_does_not_follow_links`,
`test_queries_agree_with_the_local_file_system`.
