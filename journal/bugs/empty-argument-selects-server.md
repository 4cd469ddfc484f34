# An empty argument selected server 0 (E156)

- **Found by** a tester (a model).
- **Symptom.** With an unset shell variable, `maintenance enter --server ""` and `drain --server ""` acted on server 0, and `--drive ""` on the whole server. `metadata backup ""` aborted.
- **Cause.** CLI11 converts an empty value to the default of its type, and `std::filesystem::absolute` throws for an empty path.
- **Fix.** Every integer option refuses an empty value, and so does the backup's path.
- **Test.** `test_an_empty_argument_is_refused`.
