# Writers got `ENOSPC` with a third of the cluster free

- **Found by** a fault tester, and by the library tester with 74 short-lived clients on an empty cluster (both models).
- **Symptom.** Rounds of 16 mounts wrote at full speed and unmounted. The third round failed while `df` showed 66% used.
- **Cause.** Each departed client kept up to 1/64 of the cluster reserved for 30 s, and a client turned any 4 s without credit into
  `ENOSPC`.
- **Fix.** An unmount returns its credit, spare credit lapses in 3 s, and only the manager ends a wait
  ([space-credit.md](../space-credit.md)).
- **Cost.** `ENOSPC` can take up to 26 s while space may still be freed.
- **Test.** `DepartedClientsTest.TheirCreditDoesNotMakeTheClusterFull`.
