# Suspended deletions counted as stripes at risk, and empty directories caused them (E71)

- **Found by** a tester (a model) who read the changed tests of release 0.5.0.
- **Symptom.** With three servers down, the status counted replaced stripes as lacking a spare. One dead server and two new directories suspended deletions for good.
- **Cause.** The counts come from the pieces on the drives. A witness with an empty store counted as silent, and admitting it needed the quorum that it was missing from.
- **Fix.** A server whose deletion is not confirmed reports those pieces as released, until they are deleted or a recovery is published. The manager omits them from the stripe counts, but not from the space. A rebuild in that state asks the shards about all stripes, so that it copies no released one. A witness takes its fence from its data drives, whose mark now also shows that they have served a witness. So that this weakens nothing, a recovery counts a server as fenced only once its drives have the fence.
- **Cost.** About 48 bytes of memory for each released piece, and one more call to each server in a recovery.
- **Test.** `test_stripes_without_a_spare_are_rebuilt_at_once_while_three_servers_are_down`, `UrgentRebuildTest` and `DeferredStripeTest` have their original assertions again. `ExcessLossTest` checks the count during the suspension again, but allows it 5 s: it took 2.5 s. `DeletionFenceTest` has three new cases.
- **Open.** More than P silent failure domains still suspend deletions. [That is what L47 needs](../partitioned-servers.md).
