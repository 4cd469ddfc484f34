# A moved directory can be locked twice on one mount (open)

- **Found by** the tester of the late fixes (a model). 0.2.0 has it too.
- **Symptom.** After another mount has moved a locked directory, and this mount has first met the new name in a rename, a second exclusive `flock` succeeds.
- **Cause.** The directory gets an alias, which is a second inode for the kernel. The kernel keeps the locks of a directory itself, for each inode.
- **Why it stays open.** No request tells the mount of such a lock, and without the alias that rename gives `ESTALE`. No fix was tried.
- **Test.** `test_the_lock_of_a_moved_directory_excludes_others_on_its_mount`, an expected failure.
