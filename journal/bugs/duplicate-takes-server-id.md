# A duplicate took over a server's id

- **Found by** a fault tester (a model).
- **Symptom.** A second process with a live server's id logged nothing, and got the id when the real server restarted.
- **Cause.** The manager refused a new address only while the registered process was up.
- **Fix.** A server at a new address needs one of its registered drives, and a refused one logs the cause
  ([local-faults.md](../local-faults.md#duplicate-server-ids)).
- **Cost.** Moving an id to new hardware needs a drain first.
- **Tests.** `test_a_refused_server_logs_the_cause_and_never_gets_the_id`,
  `MembershipTest.AProcessWithOtherDrivesNeverTakesOverAnIdFromAnotherAddress`.
