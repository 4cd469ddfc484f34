# `fsck --json` named another file

- **Found by** the tester of assumptions (a model).
- **Symptom.** Bytes of a path that were not UTF-8 became U+FFFD, so deleting the named file removed an intact one.
- **Cause.** The JSON library replaces such bytes.
- **Fix.** `path` has them as lone surrogates, as in PEP 383, and `path_hex` has the exact bytes.
- **Cost.** A parser that refuses lone surrogates fails on such a report.
- **Tests.** `test_json_names_a_path_that_is_not_utf8_exactly`.
