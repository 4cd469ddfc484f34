# A rename from outside the PID namespace succeeded on two mounts (U7, partly open)

- **Found by** a developer (a model), by reading.
- **Symptom.** Three unprivileged mounts raced to rename each of 100 names, while another process called `stat` on each mount. Two calls succeeded within the first ten names.
- **Cause.** If both lookups of a rename give one node, the kernel returns 0 without a request. The mount pairs them by thread, but all those callers have the id 0.
- **Fix.** The mount counts their lookups of each inode, less the `GETATTR` requests that follow the lookups of other calls. If one is unmatched and its name is gone, a lookup of another name gets an alias.
  The first use of that alias shows that no rename is in progress, because the kernel has locked the directory to create it. A directory or a special file gets one `ESTALE` instead, on which the kernel repeats the call.
- **Rejected.** Probing the directory's lock with a notification. A lookup in the same directory holds that lock itself.
  Without the count, each first lookup of a renamed inode would take the kernel's only repetition.
- **Cost.** A path with two such names gives `ESTALE` once.
- **Test.** `test_exactly_one_caller_outside_the_pid_namespace_moves_each_name`.
- **Open.** A `GETATTR` without a lookup, as from a process inside the directory, cancels the count. An upgrade or a restart loses it.
