# A restored shard changed before its repair

- **Found by** the recovery tester (a model).
- **Symptom.** A blocked `rm` of a new hard link completed on the restored shard, took the backup's link count to 0, and so
  deleted a file that had another name.
- **Cause.** `awaits_repair` refused only sessions. Other shards' transactions, purges and compaction need none.
- **Fix.** `Leadership::propose` refuses everything but the repair's own changes and the end of transactions that were already
  prepared. The state machine is unchanged.
- **Cost.** A call that involves such a shard waits for the repair.
- **Tests.** `InterruptedRestoreTest.AnotherShardRemovesNoLinkBeforeTheRepair`.
