# Two failure domains were in maintenance

- **Found by** the operator testers (models).
- **Symptom.** A repeated `maintenance enter` was refused for each of two servers because of the other.
- **Cause.** A server that is `out` lets another domain enter, but kept its mode when it returned.
- **Fix.** It returns in service if another domain is in maintenance. Ending the mode when it goes `out` would make `enter` fail for such a server, and so stop a rolling restart.
- **Cost.** None.
- **Test.** `AServerThatReturnsAfterItsMaintenanceGracePeriodYieldsToAnotherDomain`.
