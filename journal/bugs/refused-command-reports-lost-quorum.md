# A refused command advised a metadata recovery

**Found by:** a tester (a model).

**Symptom:** `dcfs events` with a team credential said that the manager had probably lost its quorum.

**Cause:** `explain_manager_failure` explained every error as an outage.

**Fix:** It returns an error unchanged unless `is_transient_error` holds, or a server runs another release.

**Cost:** None.

**Tests:** `test_a_refused_command_reports_no_outage`.
