# Purges of a lost shard's files blocked its recovery

- **Found by** a tester (a model), on real processes.
- **Symptom.** With 100 such entries, `recover-quorum` failed eight times in `RestartTrashRetention`. The fix that stops purges had caused this, and no release had it.
- **Cause.** Each purge held its entry's lock through a prepare that the unrepaired shard refuses for 15 s. The repair needs those locks, one at a time.
- **Fix.** While a recovery is unchecked, a purge first asks the file's shard whether it awaits its repair. Those that had already begun end within one timeout.
- **Tests.** `test_purges_of_a_lost_shards_files_do_not_block_its_recovery`.
