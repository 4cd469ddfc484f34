# `access` and `chdir` answered squashed root as root (O25, partly open)

- **Found by** a tester (a model).
- **Symptom.** `access` reported a private file as readable, and `chdir` entered a private directory. For 50 ms, root could also follow a directory that its owner had moved into a private one.
- **Cause.** The kernel checks those calls itself, with root's capabilities. It also keeps the timeout of an entry that it moves.
- **Fix.** Each such check starts with a `GETATTR`. The mount reads the thread's call, and fails that request with `EACCES` if user 65534 lacks the permission and the call's path leads to that inode. A squashed mount grants no timeouts, which replaces two special cases.
- **Cost.** Each step of a path walk on a squashed mount sends two requests, and most of root's `GETATTR` requests read `/proc`.
- **Tests.** `test_access_and_chdir_give_squashed_root_the_answers_of_nobody`, `test_root_cannot_follow_a_directory_into_a_private_one`.
- **Open.** The mount reads no call of an untraced program, or of a 32-bit one for ARM ([i386](32-bit-calls-are-misread.md)). `GETATTR` is the same for `stat` and `access`, so refusing it would break `ls -l`. A client of release 0.4 keeps the set-id bits of a file that squashed root writes: a commit has no field that clears them, and an attribute change would recall the lease of that commit. No fix was built.
