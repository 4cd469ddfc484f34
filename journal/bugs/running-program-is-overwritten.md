# Another client could overwrite a running program

- **Symptom.** `cp` over an executable succeeded on another mount. Mappings are coherent, so the running process got the new code and crashed. Its own mount gave `ETXTBSY`.
- **Cause.** `deny_write_access` counts writers in one kernel.
- **Fix.** The mount marks the handle that `execve` opens. The shard learns of it with the size watch, asks the marked mounts before a change, and refuses it if one still runs the file.
- **Rejected.** A replicated lock for each running file costs a commit in each `execve`. It would also end with the asynchronous `RELEASE`, so a `cp` just after the process's exit would fail.
  The mount's answer instead waits for the requests that the kernel has queued.
- **Cost.** An open for writing of an existing file with an execute bit takes one call, which recalls the file's read leases. An `execve` takes one more only if the mount has no read lease.
- **Variant.** A write lease for reading pages skipped the check, so after an `mmap` or `sendfile` an earlier writer could change the file. Such a lease is now requested with the check first.
  If that fails, the client takes it without, and repeats the check before each write and write-back until it succeeds. Failing the read of pages instead would have lost no stores, but killed mere readers with `SIGBUS`.
- **Remains.** An `execve` succeeds while another client has the file open for writing, whose next write then fails. Refusing it would need the shard to know idle writers.
  Clients of 0.2.2 are refused only truncations, with `EIO`.
- **Tests.** `tests/cluster/test_running_programs.py`, `AnExecutedFileCannotBeChangedBeforeOrAfterAFailover`.
