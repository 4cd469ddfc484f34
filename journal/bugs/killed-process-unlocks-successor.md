# The late unlock of a killed process released the lock of its successor

**Found by** the client tester (a model).

**Symptom.** A process was killed with unsynced writes. Its successor took an `fcntl` lock on the file, and another mount then got the same lock.

**Cause.** The mount answers the `FLUSH` of a killed process early, and unlocks after the commit. The kernel had given the owner id to the successor.

**Fix.** From the start of a `FLUSH` until its unlock, lock requests of that owner wait.

**Cost.** They wait for that commit, as they would on another mount.

**Test.** `test_the_late_unlock_of_a_killed_process_spares_its_successor`.
