# A moved directory could be locked twice on one mount

- **Found by** the tester of the late fixes (a model). 0.2.0 and 0.2.1 have it.
- **Symptom.** After another mount had moved a locked directory, and this mount had first met the new name in a rename or in `realpath`, a second exclusive `flock` succeeded.
- **Cause.** The directory got an alias for all later lookups, which is a second inode for the kernel. The kernel keeps the locks of a directory itself, for each inode.
- **Fix.** The alias of a rename is private, so the next lookup moves the original node. A mount that may not trace the caller withdraws the alias when the rename
  succeeds. For `realpath`, see realpath-detaches-working-directory.md.
- **Cost.** The first lookup after such a rename is sent twice.
- **Test.** `test_the_lock_of_a_moved_directory_excludes_others_on_its_mount`, `test_getcwd_follows_a_move_whose_first_lookup_was_in_rename`.
- **Remainder.** The repetition of a call whose move has failed still gets a shared alias. `__d_unalias` (fs/dcache.c) only tries the rename mutex and the old parent's lock, and
  the kernel repeats the call once. No request tells the mount of a directory's lock (locks-that-the-kernel-answers.md). Two designs were rejected without being built.
  A private alias there would make every call fail once for as long as renames keep the mutex busy, and `inotify_add_watch` and `connect` do not repeat. Refusing `opendir` on
  the alias would fail plain listings.
- **Fix of the remainder.** A lock needs a handle, so it suffices that only one node of a directory has handles. `opendir` of another gives `ESTALE`, and makes the open node the shared one again. The objection above was
  wrong: the kernel repeats that `open`, whose lookup then moves the open node. The caller sees the error only if that move fails too, or if its path starts inside the other copy.
  Tests: `test_the_lock_of_a_moved_directory_survives_a_failed_rename_on_a_mount_that_cannot_trace`, `test_only_one_copy_of_a_moved_directory_can_be_open`.
