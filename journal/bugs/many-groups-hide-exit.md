# A long list of groups hid a caller's exit

- **Found by** a tester (a model).
- **Symptom.** After a process in 200 groups had exited with lost writes, the next `fsync` succeeded. `SIGKILL` did not end its calls in an outage.
- **Cause.** The mount read 2,048 bytes of `/proc/TID/status`. `Groups:` precedes the fields for the exit and the signals. `uid_map` and `fdinfo` had the same limit.
- **Fix.** `CallerInspector` reads each file to its end. No other reader of `/proc` has a fixed buffer.
- **Test.** `test_the_next_fsync_reports_the_lost_writes_of_a_process_that_has_exited` with 2,000 groups fails without the fix.
