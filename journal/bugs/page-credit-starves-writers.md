# The credit for loaded pages starved other writers

- **Found by** a tester (a model), on real processes. The fix of L25 in 0.5.0 caused it.
- **Symptom.** One process mapped a file that was open with `O_RDWR`, and only loaded from it. Another mount's writes gave `EIO` after 26 s, in a cluster that was 60% empty.
- **Cause.** A mount gives up the [credit for its pages](full-cluster-loses-stores.md) when the manager allows it almost no spare credit. The manager computed that without the caller's own credit,
  so the holder of all free space never learned that anybody lacked some.
- **Fix.** For 3 s after a write has waited 0.5 s for reserved space, the manager allows no spare credit to a client that has reserved more than its share. That needs no new field, so mounts of 0.5.0 react too.
  A mount in that state also drops its pages before each further 4 MiB, because a fast reader would take its credit again before the timer could return it.
- **Then** the tester of that fix still starved a write with under 20 MiB available, because the mount's small requests took back whatever it released. Such a client now gets only what exceeds the need
  of the oldest blocked write. Writes of 4 MiB took at most 3.4 s there, instead of failing or waiting for over 70 s.
- **Cost.** Meanwhile such a reader loads its pages again, and such a writer asks the manager for each write. Not timed.
- **Tests.** `test_the_credit_for_loaded_pages_blocks_no_other_writer`, `SpaceLedgerTest.AHolderOfAllCreditCannotTakeBackWhatABlockedWriteNeeds`.
