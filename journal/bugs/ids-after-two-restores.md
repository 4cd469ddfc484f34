# Two restores of one backup can reuse ids if the clock is wrong (open)

- **Found by** a review of the journal (by a model).
- **Symptom.** A backup that is dated in the future is restored twice, each time after the loss of every store. A shard without pieces
  then hands out the first restore's inode and stripe ids again, which a mount that stayed may still use.
- **Cause.** With no store and no piece left, only the backup's age separates the two id floors.
- **Attempts.** A random offset makes a collision rare, not impossible, and breaks the order of ids. Refusing a backup from the future
  blocks a restore when it is most needed, and misses a clock that steps back. A proof needs the floor on the drives.
- **Test.** `test_two_restores_of_a_backup_from_the_future_reuse_no_id`, an expected failure.
