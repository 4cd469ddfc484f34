# The unlink of a killed process deleted a file that was synced later

- **Found by** the tester of the core fixes (a model). The tester of histories (a model) found it with a mount whose calls were relayed.
- **Symptom.** An `unlink` waited at the shard for the lease of a paused client. The caller's mount was cut off, and the caller or the mount was killed. Another mount then wrote and synced the file, and the `unlink` deleted it up to 3 s afterwards.
- **Cause.** The leader logged a request on the strength of an old message, unless a withdrawal or a closed connection reached it.
- **Fix.** A request carries the time until which it counts as fresh: 25 ms and two round trips after it was sent. Later, the leader asks the client through a recall whether the call still waits, while it keeps its claims, and logs the request only after a prompt answer. That also covers a request that the network has delayed. A relay now also passes a cancellation on. Locks are exempt: that of a dead client is revoked, and a waiter would lose its turn.
- **Cost.** One more round trip for a change that has waited. A client that stops meanwhile holds the claims until its deadline, at most 3 s. It also let [a lossy client delay readers](lossy-client-delays-readers.md). The 25 ms and two round trips remain, because no leader can know of a death sooner than a message arrives.
- **Tests.** `LateMutationTest`: `AChangeThatWaitsAtTheShardEndsWithAClientThatCrashesInAPartition`, `ARemovalThatWaitsAtTheShardEndsWithACallThatIsCancelledInAPartition` and `ARemovalThatArrivesLongAfterItsClientHasStoppedDoesNotTakeEffect`. They replace two expected failures with real mounts, which passed with the fix but depended on sleeps. The relay: `ManualSessionTest.ARelayCancelsTheCallOfAClientWhoseConnectionCloses`.
