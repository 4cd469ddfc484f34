# `DataFrame.to_parquet(file)` wrote to the host's disk (L142)

- **Found by** a tester (a model).
- **Symptom.** The dcfs file stayed empty, and a local file of the same path was created or overwritten, without an error. Without such a local directory the call raised `FileNotFoundError`.
- **Cause.** pandas replaces each `io.BufferedWriter` whose `name` is a `str` or `bytes` by that path.
- **Fix.** The name of a write-only file is a path-like `UserString`.
- **Rejected.** Another class than `BufferedWriter`: it would miss the buffer that a program puts around `open_raw`.
- **Cost.** Functions that need a real `str`, such as `json.dumps`, raise `TypeError` for that name.
- **Test.** `test_the_name_of_a_buffered_writer_is_no_local_path`.
