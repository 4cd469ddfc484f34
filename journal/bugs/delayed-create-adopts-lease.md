# A delayed create adopted an outdated lease

**Found by** the core tester (a model).

**Symptom.** Two threads opened one new file. The response to the creation was delayed while the other thread extended and closed the
file. The first thread's append then landed at offset 0, or its commit was refused for lack of a lease.

**Cause.** The client adopted the creation's write lease, with size 0, unless another session had recalled it. It ignored its own
changes and releases.

**Fix.** The lease is not adopted if this client has seen a later version of the inode, or has acquired another write lease on it.

**Cost.** None.

**Test.** `ADelayedCreationDoesNotAdoptAnOutdatedLease`.
