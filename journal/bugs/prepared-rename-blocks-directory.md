# A prepared rename blocked its whole directory

- **Found by** the metadata tester (a model).
- **Symptom.** With a rename into the root in flight, the loss of another shard's quorum made every path fail. One failover during 256 renames blocked their target directory for up to 45 s.
- **Cause.** A prepared step claimed its directory exclusively. The requests of a deposed coordinator queued for that claim, and each held it for 500 ms before it asked whether its transaction still ran.
- **Fix.** A step that changes an entry or checks a parent claims only that, so such steps run concurrently. The directory's attributes are answered, without a lease, once the coordinator is silent. A request that has waited 500 ms for its claims asks the coordinator before it prepares.
- **Cost.** A rename across shards returns only once the target's shard has applied it, which takes one more commit. Otherwise those attributes could be older than a rename that has returned.
- **Test.** `PreparedTransactionTest`.
- **Abandoned queries**, a lead of the history tester (a model). A lookup of a name in doubt, or a listing, kept its handler and its admission after its cancellation, for as long as the
  coordinator had no quorum. In a simulation each further one cost the leader more time. The expected stall of the connection did not appear with 18,000 of them. The leader now ends such a
  query with `kUnavailable` after 10 s, and the client repeats it. The cost is up to 100 ms once the coordinator answers. Test: `TheLeaderEndsALookupOfThatNameAndAListing`.
