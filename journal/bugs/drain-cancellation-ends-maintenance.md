# `drain --cancel` ended a maintenance (O36)

- **Found by** a tester (a model).
- **Symptom.** It exited 0 for a server in maintenance, and returned it to service. A server that was stopped for that maintenance would then be rebuilt.
- **Cause.** Both commands send the same request, and only `maintenance leave` checked the present mode.
- **Fix.** The cancellation refuses a server in maintenance.
- **Test.** `test_cancelling_a_drain_ends_no_maintenance`.
