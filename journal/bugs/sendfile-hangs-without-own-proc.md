# `sendfile` hung on a mount with the `/proc` of another PID namespace (E164)

- **Found by** a tester (a model).
- **Symptom.** On such an unprivileged mount, `sendfile` of bytes that had just been written never returned.
- **Cause.** The read of a page waited for a notification that raises the size, and that for the page. The mount ends this cycle when it sees its thread wait, but inspected no thread at all in a foreign `/proc`.
- **Fix.** It finds its own threads in `/proc/self/task`, by the last id of `NSpid`.
- **Remains.** From reading: a mount without any `/proc` that shows it.
- **Test.** `test_sendfile_of_new_bytes_returns_on_a_mount_with_the_proc_of_another_namespace`.
