# A blank machine of a rehearsal joined the real cluster (L60)

- **Found by** a tester (a model).
- **Symptom.** It had the id and the address of an absent server. The rehearsal's other machines followed it.
- **Cause.** The manager calls absent servers, and one without a lineage believed any caller whose map had its id at its address.
- **Fix.** It also requires that each of its own `servers` is in that map, or has a map. A rehearsal's machines list each other, so they fail that.
- **Cost.** A real server with an empty `directory` whose `servers` are all silent, and include an address that the cluster never had, waits until one of them answers.
- **Test.** `test_blank_machines_ignore_a_cluster_with_an_absent_server_at_their_address`.
- **Second fix.** A machine that listed only itself passed that check, because it had no address to fail it. It now believes a caller only if its drives have served that cluster, and otherwise logs what to add.
  The fence mark on its drives could not show that: the manager admits a blank machine at a witness's address, which then stores one.
  A blank replacement therefore needs another address in `servers`. Test: `test_a_blank_machine_that_lists_only_itself_ignores_the_cluster_of_an_absent_server`.
- **What remains.** If every machine of a rehearsal has the address of an absent real server, they have the same inputs as replacements of those servers, which must join. They are such replacements for every client, too.
