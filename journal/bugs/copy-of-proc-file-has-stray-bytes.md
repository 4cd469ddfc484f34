# A copy of a file in `/proc` ended with stray bytes (L109)

- **Found by** the tester of the connectors (a model). It was a regression of the fix of L75.
- **Symptom.** 17 of 631 copies of `/proc/stat` by `sendfile` had an extra line.
- **Cause.** The mount read the rest of the last block through the caller's descriptor. That generated the text again, and the caller's next read got the end of the longer version.
- **Fix.** For `sendfile`, the mount reads no source whose size ends before that offset. Nor does it read after a part that has not filled the kernel's pipe, whose result it discarded anyway.
- **Test.** `test_a_copy_of_a_file_in_proc_has_one_version`.
