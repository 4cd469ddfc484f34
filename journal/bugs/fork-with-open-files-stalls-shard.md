# A `fork` with 60,000 open files stalled other clients

**Found by:** a tester (a model).

**Symptom:** Another client's `mkdir` took 7 to 12 s.

**Cause:** The `fork` sent one commit for each file at once, to release its lease, and a shard serves requests in order.

**Fix:** A session has at most 512 commits in flight, which also covers `sync`. A `fork` releases 256 leases at a time, and stops after 0.5 s.

**Cost:** A `fork` keeps the leases that it could not release in 0.5 s, so another client that needs one of those files waits for its end. A client commits at most 512 files for each round trip to a shard.

**Tests:** `AnnouncedPauseTest.TheLeasesOfManyOpenFilesDelayNoOtherClient`.
