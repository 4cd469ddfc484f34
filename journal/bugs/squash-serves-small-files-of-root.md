# Root squash served root's small files

- **Found by** a tester (a model).
- **Symptom.** A user with group 0 read a `root:root` file with mode 0640, just after another small file.
- **Cause.** A lookup or a listing included the only extent of a small file, and its token, after a check of only the directory.
- **Fix.** Each response is checked against its own attributes before it gets tokens. Reads of `user.` attributes check the mode too.
- **Cost.** None.
- **Test.** `test_group_0_cannot_read_a_small_file_of_root_after_another`.
