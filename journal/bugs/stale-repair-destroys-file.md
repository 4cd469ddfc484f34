# A delayed repair lowered a correct link count (L110)

- **Found by** a tester (a model), from reading the code.
- **Symptom.** `fsck` found a link count of 2 with one name, and was delayed. A second `fsck` corrected it, and a user added a link. The first then set the count to 1, and the unlink of either name destroyed the file.
- **Cause.** A repair checked only the value that it replaced. The recovery lock would not have helped: `fsck` takes none, and a request can outlast it.
- **Fix.** The root's shard coordinates every repair. Its leader gives each audit an id before the snapshot, and accepts each repair once, and only for the latest id. The id is in its memory, so no command changes. `EndNamespaceRepair` names the generation that was audited.
- **Cost.** A repair on another shard is a two-phase commit. An `fsck` that finds something to repair reads the names once more.
- **Test.** `StaleRepairTest`.
