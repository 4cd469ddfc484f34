# A transfer in fsspec overwrote a file through `..` or a link (L64)

- **Found by** a tester (a model), on real processes.
- **Symptom.** `copy("/file", "/new/../file")` emptied the file, and so did `get` and `put` through a mount. Two targets that were links to one file got the second source's contents, without an error.
  `put("data/run/..", "/target/output", recursive=True)` wrote into `/target`.
- **Cause.** The checks looked up a target before its directories were created, so a path through a missing directory or a dangling link matched nothing. Only `copy` followed links, and only `copy` checked a single directory.
  fsspec appends the last name of a source to its target, even `..`.
- **Fix.** All three methods resolve each path as `os.path.realpath` does, and then identify the file by its inode. A transaction replaces links, so its `put` still compares entries. A single file is compared after its directories exist.
- **A regression** that the tester of this fix found: a tree with `latest -> step` could not refresh an earlier copy of itself. Two sources that are one file may now have one target.
- **Cost.** One `lstat` for each target of `get` and `put`, one for each component of each directory, and a second listing of a single directory. Not timed.
- **Tests.** `test_two_targets_that_lead_to_one_file_are_refused`, `test_a_path_through_a_missing_directory_is_not_copied_onto_itself`, `test_a_directory_with_two_dots_in_its_path_stays_inside_its_target`.
