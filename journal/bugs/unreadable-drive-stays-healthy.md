# A drive that could write but not read its pieces stayed healthy

**Found by** the operator tester (a model). Five runs of `fsck` found the same corrupt pieces, the status was `healthy`, and two more losses made 5 of 12 files unreadable.

**Cause.** A repair cleared the damage when its write committed. Only a failed write, sync or superblock check counted against a drive.

**Fix.** The replacement of a corrupt piece is read back, and stays damaged if that fails. The drive then reads back every write, and the manager puts it on
probation, which moves its slots. Failing the drive was rejected: one `fsck` could take down three drives whose other pieces are needed.
In the first version the probation of the emptied drive expired, and it got slots again, as the tester of the storage fixes (a model) found. It now lasts while the last read-back has failed.
A restart ended it too, and the refilled drive was `healthy`. A used drive that is opened empty therefore reads back its first write.

**Cost.** One read for each repair of a corrupt piece. One optional field in the heartbeat. Where probation has no effect, the cluster stays `degraded` and repeats the repairs.

**Limits.** A client's write is acknowledged even if its read-back fails, and is then a damaged piece. A small bad range that is not remapped passes unnoticed, because the repair is written elsewhere.
The next piece in that range is corrupt until a reader or the scrub finds it.

**Open**, found by the tester of the last fixes (a model). If the server restarts while the drive still has pieces, or returns after the grace period, no write is read back.
The drive is refilled, and two losses made 4 and 6 of 20 files give `EIO`. Reading back the first write of every used drive should fix that; it was not tried, for lack of time.

**Test.** `LatentDamageTest.ADriveThatCannotReadBackItsRepairsIsEmptiedBeforeTheClusterIsHealthy`.
