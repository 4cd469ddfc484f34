# Stripes without a spare or a destination waited for the grace period

**Found by** the tester of the core's leads (a model).

**Symptom.** After twelve servers had become ten, two more losses left every stripe without a spare for 70 s, with no rebuild.

**Cause.** The groups were ten wide, so their slots had no destination, and restriping began only once the servers were `out`.

**Fix.** The shards rewrite the stripes of such groups at once, as urgent traffic. Narrowing all stripes whenever the cluster
shrinks was rejected, because each outage of one server in twelve would rewrite all data twice.

**Cost.** If the servers return, the narrower stripes are rewritten again.

**Test.** `StripesWithoutASpareOrADestinationGetNoGracePeriod` and `StripesWithASpareWaitForADestinationThatIsOnlyDown`.

**A failed first version** did not pace the copies. A full cluster of small drives then failed to recover in one seed of
`ShrunkenClusterTest`, probably because the drives filled before the sources were deleted.
