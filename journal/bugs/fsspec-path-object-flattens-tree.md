# A recursive copy flattened a `Path`, and misread the root's URL

- **Found by** the client tester (a model).
- **Symptom.** With fsspec 2023 or later, `put(Path("checkpoint"), ...)` wrote `rank0/model.pt` and `rank1/model.pt` to one file. A copy to `dcfs:///` created `/dcfs:`.
- **Cause.** A single directory is left to fsspec's base class, which takes any source but a `str` for a list, and strips the slashes of a target's protocol.
- **Fix.** Both paths become plain strings first.
- **Test.** `test_fsspec_gets_the_paths_of_a_directory_as_strings`, because Debian's fsspec does not flatten, and `test_the_url_of_the_root_is_a_target`. The tester's script passes with fsspec 2026.
