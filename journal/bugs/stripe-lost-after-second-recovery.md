# A superseded shard deleted pieces of recovered files

- **Found by** the space fixer (a model), in seed 9 of `RandomRecoveryTest.NoFileIsLostWithDrainsPartitionsWrongClocksAndLostStores`.
- **Symptom.** After the second recovery and the return of all servers, one stripe stayed unavailable.
- **Wrong guesses.** That it took two recoveries, a stripe that was written after one, or ae6ce50, which only changed the timing.
- **Cause.** The lost replicas returned behind a partition and rewrote stripes that had no spare piece there. The servers on that side knew of no recovery, and deleted the sources.
- **Fix.** A quorum that every recovery fences confirms each deletion: [deletion-witnesses.md](../deletion-witnesses.md).
- **Tests.** `DeletionFenceTest`. Seed 9 runs all of its checks, and its sequence is `FilesFromBetweenTwoRecoveriesSurviveTheGenerationsOfTheFirst`.
