# A rollback skipped the server on which the new release had failed

- **Found by** a tester (a model).
- **Symptom.** `upgrade run --target-version` said that the server "needs no restart", and waited for it until its timeout.
- **Cause.** The server's recorded version is that of its last heartbeat, which was the old one.
- **Fix.** A server of the run that is not up is restarted, whatever its recorded version.
- **Cost.** None.
- **Test.** `test_a_rollback_restarts_a_server_on_which_the_new_release_has_not_started`.
