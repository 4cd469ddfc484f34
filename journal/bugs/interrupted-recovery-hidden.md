# An interrupted recovery looked complete

- **Found by** the recovery tester (a model).
- **Symptom.** After Ctrl-C during the repair, the dry run found nothing to do, `fsck` was clean and `status` healthy, while a
  shard gave `EIO` for good.
- **Cause.** Only sessions and the audit read `awaits_repair`.
- **Fix.** The shard's statistics report it. `status` is `unavailable` and names the next step, `fsck` fails and keeps garbage
  collection off, a backup is refused, and the dry run lists the repair. The manager is now activated last, so that its map never
  lists replicas that do not exist.
- **Cost.** None.
- **Tests.** `InterruptedRestoreTest.EveryCommandReportsItUntilARerunEndsIt`.
