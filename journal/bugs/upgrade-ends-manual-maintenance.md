# `dcfs upgrade run` ended an operator's maintenance

- **Symptom.** It restarted a server on which somebody was working, and returned it to service.
- **Cause.** It could not tell that maintenance from one of its own interrupted runs.
- **Fix.** From feature level 4 on, the manager records a maintenance that no rolling restart requested. `upgrade run` then stops, and names the command that ends it.
- **Unchanged.** `dcfs cluster restart` still ends any maintenance of its local cluster.
- **Test.** `test_an_upgrade_does_not_end_the_maintenance_that_an_operator_began`.
