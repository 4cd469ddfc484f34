# An interrupted adoption of placement racks could not be resumed (E131)

- **Found by** a tester (a model).
- **Symptom.** `upgrade run --all` was interrupted after it had restarted a rack with `placement_rack`. Each later run waited for its timeout, because another failure domain was in maintenance.
- **Cause.** The rack had entered maintenance as one domain, and was now several.
- **Fix.** A run first ends such a maintenance on the servers that are up, and restarts the others together.
- **Test.** `test_a_run_resumes_after_a_restart_has_split_the_domain_in_maintenance`.
