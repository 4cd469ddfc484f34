# A server that was lost in maintenance made `maintenance leave` return early

- **Found by** the operations tester (a model).
- **Symptom.** `leave` exited 0 on a degraded cluster, and the next `enter` was refused. Two alerts stayed silent as well.
- **Cause.** `leave` and the alert rules took any server with that mode for a reason not to wait, even one that was `out` or in another rack.
- **Fix.** `leave` shares `is_in_maintenance` with the manager, and looks only at its own failure domain. The rules ignore servers that are `out`.
- **Cost.** None.
- **Tests.** `LeaveWaitsForHealthAlthoughAServerWasLostInMaintenance`, and a case in `monitoring/alerts_test.yml`.
