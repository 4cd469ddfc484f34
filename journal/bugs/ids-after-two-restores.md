# Two restores of one backup reused ids if the clock was wrong

- **Found by** a review of the journal (by a model).
- **Symptom.** A backup that is dated in the future is restored twice, each time after the loss of every store. A shard without pieces
  then hands out the first restore's inode and stripe ids again, which a mount that stayed may still use.
- **Cause.** With no store and no piece left, only the backup's age separates the two id floors.
- **Attempts.** A random offset makes a collision rare, not impossible, and breaks the order of ids. Refusing a backup from the future
  blocks a restore when it is most needed, and misses a clock that steps back.
- **Fix.** Before the repair, and so before any id is handed out, the command has every reachable drive store the highest first term and id floor.
  The next recovery starts above them.
- **Cost.** The 1,000 recoveries for which the ids last now count for the cluster, not for each shard.
- **Test.** `test_two_restores_of_a_backup_from_the_future_reuse_no_id`.
