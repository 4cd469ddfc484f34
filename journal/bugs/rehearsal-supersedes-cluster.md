# A rehearsed restore superseded the real cluster

- **Found by** the recovery fixer (a model), by reading, and then reproduced.
- **Symptom.** A backup was restored on six other machines. Their manager called the backup's other two servers, and the real cluster retired all its replicas.
- **Cause.** Every restore was a later generation of the backup's lineage, with the backup's addresses.
- **Fix.** A restore in which no server of the backup takes part founds a copy. It has a lineage of its own, and no address of the absent servers.
  Servers ignore the generations and the manager addresses of another lineage, which covers a rehearsal whose `servers` name real ones.
  The copy's lineage is a hash of the original's, so that a rerun or a second restore finds the same one, and late drives are still accepted.
  A real recovery is refused if two processes answer with one server id.
- **Options.** A flag for rehearsals would leave the default unsafe. Drives alone cannot decide, because a rehearsal may use copies of them.
- **Cost.** If a real restore runs on blank servers only, old servers that return with a quorum stay a separate cluster until they reach one of their `servers`.
- **Limit.** If real servers answer during the command while their manager has no quorum, and no id is taken twice, the other machines count as replacements.
  The command sees exactly what it sees in a real restore after the five seeds were replaced, so only a flag could tell them apart.
- **The second fix.** The hash gave a move and a rehearsal of one backup the same lineage. A copy now takes an option and gets a random one: [explicit-recovery.md](../explicit-recovery.md).
- **Tests.** `test_a_rehearsed_restore_does_not_supersede_the_real_cluster`, `GenerationTest.ACopyAcceptsTheServersAndDrivesOfItsOriginal`.
