# `upgrade run --all` did not notice a missing restart or a second run (E101)

- **Found by** a tester (a model).
- **Symptom.** It exited with 0 although its command had restarted nothing. Two runs shared one maintenance, so the slower could stop a server while the faster stopped the next.
- **Cause.** It compared only versions, and a run takes over the maintenance of an interrupted one.
- **Fix.** It compares each server's incarnation before and after. It holds the recovery lock of five servers, which earlier releases have too.
- **Cost.** A run within 3 s of the last one waits. A recovery needs the run to be stopped. A manager of release 0.5.0 or earlier reports no incarnation.
- **Test.** `test_a_run_fails_if_its_command_restarts_nothing` and `test_a_second_run_restarts_nothing`.
