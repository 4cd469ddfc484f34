# A recursive copy with maxdepth wrote a file as its target directory

- **Found by** the tester of the client fixes (a model).
- **Symptom.** With fsspec 2026.9, `put(directory, target, recursive=True, maxdepth=1)` wrote the only file at that depth as `target`. fsspec 2022.11 ignored the depth.
- **Cause.** A single directory was left to fsspec, which derives the targets from the common prefix of the files.
- **Fix.** With `maxdepth`, `put`, `get` and `copy` pair the paths themselves. The tester of the client fixes (a model) found that a source which ends in `..` then
  went to the parent of the target, as one in a list always had. Its contents now go into the target, as with `cp`.
- **Cost.** None.
- **Test.** `test_maxdepth_changes_no_target`, `test_a_source_that_ends_in_two_dots_stays_inside_its_target`.
