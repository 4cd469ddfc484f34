# A rename from outside the PID namespace succeeded on two mounts (U7, partly open)

- **Found by** a developer (a model), by reading.
- **Symptom.** Three unprivileged mounts raced to rename each of 100 names, while another process called `stat` on each mount. Two calls succeeded within the first ten names.
- **Cause.** If both lookups of a rename give one node, the kernel returns 0 without a request. The mount pairs them by thread, but all those callers have the id 0.
- **Fix.** The mount counts their lookups of each inode, less the `GETATTR` requests that follow the lookups of other calls. If one is unmatched and its name is gone, a lookup of another name gets an alias.
  The first use of that alias shows that no rename is in progress, because the kernel has locked the directory to create it. A directory or a special file gets one `ESTALE` instead, on which the kernel repeats the call.
- **Rejected.** Probing the directory's lock with a notification. A lookup in the same directory holds that lock itself.
  Without the count, each first lookup of a renamed inode would take the kernel's only repetition.
- **Regression**, found by the tester of the fix (a model). An unmatched lookup never expired, so long afterwards `mkdir` gave `ESTALE`, and a bind mount kept an alias that cannot be opened.
  It now expires once the mount has run for 0.75 s: `test_a_caller_outside_the_pid_namespace_can_use_a_name_from_an_earlier_rename`.
- **Cost.** Within that time those errors remain, and a path with two such names gives `ESTALE` once.
- **Test.** `test_exactly_one_caller_outside_the_pid_namespace_moves_each_name`.
- **Open.** A `GETATTR` without a lookup, as from a process inside the directory, cancels the count. An upgrade or a restart loses it, and a thread can be starved for longer.
