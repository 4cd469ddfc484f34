# Servers did not find a manager that had left their seeds

- **Found by** the operations tester and the recovery tester (models).
- **Symptom.** Once the manager's replicas had moved off the five seeds, a full restart never came back. A manager that was recovered
  on other servers was not found either.
- **Cause.** Without a map, a server asked only its seeds. `ReplicaDirectory` had since made any live seed enough, but not none.
- **Fix.** Each server stores the addresses of the manager's replicas and of 8 peers. The manager's leader contacts servers that are not
  up, which covers a seed with an empty `directory`. A recovery tells every server where the new replicas are.
- **Cost.** One synced write on each server when the manager's membership changes.
- **Tests.** `GenerationTest.ARestartWithoutAnySeedFindsTheManager`, `TheManagerFindsASeedThatHasLostItsDirectory` and
  `AManagerThatIsRestoredWithoutAnySeedIsFound`.
