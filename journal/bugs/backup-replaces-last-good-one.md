# The hourly backup replaced the last good one after a mistaken recovery

- **Found by** a tester (a model), by reading.
- **Symptom.** A backup ran while a recovery was unchecked, or on a superseded quorum. It replaced the only record of the missing files.
- **Cause.** It checked only that no shard awaited its repair.
- **Fix.** While garbage collection is off, or the witnesses do not confirm the generation, a backup replaces no file and releases no pins. A refusal alone would leave new files without a backup for as long as `fsck` fails, so it writes `FILE.unchecked`, and exits with an error.
- **Cost.** The timer's unit fails until then. A backup waits for one poll of the witnesses.
- **Test.** `UncheckedBackupTest`.
