# The status and its page gave wrong advice in an incident

- **Found by** a fault tester (a model).
- **Symptom.** With three servers killed, the page showed only an RPC error for a lost quorum, promised a rebuild of unavailable stripes,
  and hid a dead server behind notices. The status suggested `recover-quorum` where a restart was enough.
- **Cause.** No code ranked the faults, or chose the next step from their combination.
- **Fix.** Both show one list of faults, outages first, each with its next step.
- **Test.** `test_the_page_and_the_status_name_the_servers_to_restart`.
