# A blank machine of a rehearsal joined the real cluster (L60)

- **Found by** a tester (a model).
- **Symptom.** It had the id and the address of an absent server. The rehearsal's other machines followed it.
- **Cause.** The manager calls absent servers, and one without a lineage believed any caller whose map had its id at its address.
- **Fix.** It also requires that each of its own `servers` is in that map, or has a map. A rehearsal's machines list each other, so they fail that.
- **Cost.** A real server with an empty `directory` whose `servers` are all silent, and include an address that the cluster never had, waits until one of them answers.
- **Test.** `test_blank_machines_ignore_a_cluster_with_an_absent_server_at_their_address`.
- **Open.** A machine that lists only addresses of the real cluster has the same inputs as a replaced server, and joins.
