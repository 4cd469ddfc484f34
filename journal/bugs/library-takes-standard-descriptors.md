# libdcfs took the descriptors 0 to 2

- **Found by** a tester (a model), from reading. A real process confirmed it.
- **Symptom.** A daemon that closed its standard streams, connected, and then redirected them with `dup2` failed.
- **Cause.** The client's event loop got the lowest free descriptors, which `dup2` replaced. The commands also gave those numbers to their event loops, and wrote their output there.
- **Fix.** `dcfs_connect` and each command first occupy the closed ones with `O_PATH` descriptors, which refuse reads and writes as closed ones do.
- **Cost.** A program that expects its next `open` to return 0 must call it before `dcfs_connect`, as it always had to.
- **Test.** `test_a_daemon_can_redirect_its_closed_standard_streams_after_connecting`.
