# The status was healthy after a restore although no file could be read

- **Found by** the recovery tester (a model).
- **Symptom.** The code changed after a backup, and the old groups retired. After a restore, `fsck` found every file unavailable, and the status said `healthy`.
- **Cause.** The manager counts stripes from the drives' reports, and a retired group has no drives. Backup pins avoid the case, unless they are released.
- **Fix.** After a recovery and again after its `fsck`, `EmptyGroupAuditor` has the shards count their stripes in retired groups. They are unavailable
  in the status until their files are deleted.
- **Cost.** Each new manager leader of a recovered cluster scans the stripe records once, and reports such stripes only after that scan.
- **Test.** `StatusCountsRestoredStripesInRetiredGroups`.
