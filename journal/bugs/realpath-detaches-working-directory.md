# `realpath` of a moved directory makes `getcwd` fail for good (open)

- **Found by** the tester of the late fixes (a model). 0.2.0 has it too.
- **Symptom.** After another mount's move, `realpath`, `chmod` or `utimes` of the new name, and one more use of it by that thread, `getcwd` inside gives `ENOENT`.
- **Cause.** Only a GETATTR tells `DirectoryNodes` that the kernel has moved the entry. Without one, the thread's next lookup counts as the repetition of a failed
  move and gets an alias, so the kernel invalidates the good entry.
- **No fix was tried**, for lack of time. Counting every request for the node would cover `chmod`, but `readlink` sends none. Comparing the system calls of the two
  lookups would cover that, except when the same call is made twice.
- **Test.** `test_getcwd_follows_a_move_whose_first_lookup_was_in_readlink`, an expected failure.
