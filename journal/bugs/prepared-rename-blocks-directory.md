# A prepared rename blocked its whole directory

- **Found by** the metadata tester (a model).
- **Symptom.** With a rename into the root in flight, the loss of another shard's quorum made every path fail. One failover during 256 renames blocked their target directory for up to 45 s.
- **Cause.** A prepared step claimed its directory exclusively. The requests of a deposed coordinator queued for that claim, and each held it for 500 ms before it asked whether its transaction still ran.
- **Fix.** A step that changes an entry or checks a parent claims only that, so such steps run concurrently. The directory's attributes are answered, without a lease, once the coordinator is silent. A request that has waited 500 ms for its claims asks the coordinator before it prepares.
- **Cost.** A rename across shards returns only once the target's shard has applied it, which takes one more commit. Otherwise those attributes could be older than a rename that has returned.
- **Test.** `PreparedTransactionTest`.
