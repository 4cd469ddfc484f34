# `realpath` of a moved directory made `getcwd` fail for good

- **Found by** the tester of the late fixes (a model). 0.2.0 and 0.2.1 have it.
- **Symptom.** After another mount's move, `realpath`, `chmod` or `utimes` of the new name, and one more use of it by that thread, `getcwd` inside gave `ENOENT`.
- **Cause.** Only a GETATTR told `DirectoryNodes` that the kernel had moved the entry. Without one, the thread's next lookup counted as the repetition of a failed
  move and got an alias, so the kernel invalidated the good entry.
- **Fix.** A repetition must have the same name, system call and arguments. If it is still a later call, its lookup is a revalidation, and the kernel follows the alias
  with a second LOOKUP and no GETATTR between. A failed move leaves no entry to revalidate, so the mount then withdraws the alias, and the old node's entry is hashed again.
- **First attempt.** Any dropped alias confirmed the move. Concurrent revalidations of an older entry then confirmed moves that had failed, and 6 of 2,668 `mkdir` calls under
  constant exchanges gave `ESTALE`. Now only the thread's own move counts, if no other reply has used that name or node since: 0 of 9,540.
- **Cost.** In that case the entry is unhashed for one round trip to the mount, and mounts below it are detached, as they were before.
- **Tests.** `test_getcwd_follows_a_move_whose_first_lookup_was_in_readlink`. `test_getcwd_follows_moves_to_one_name_that_only_readlink_looks_up` guards against a regression.
