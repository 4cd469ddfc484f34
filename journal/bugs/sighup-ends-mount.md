# `SIGHUP` ended a mount silently

- **Found by** a fault tester (a model).
- **Symptom.** The mount ended without a line in any log.
- **Cause.** It took `SIGHUP` as a request to stop, and a background mount kept no log.
- **Fix.** A mount ignores `SIGHUP`, and logs why it ends. An abort leaves a backtrace.
- **Still open.** Whether this was [the mount that ended by itself](../fault-hours.md#a-mount-that-ended-by-itself) is unknown.
- **Tests.** `test_a_mount_survives_sighup_and_logs_why_it_ends`, `test_an_abort_leaves_a_backtrace`.
