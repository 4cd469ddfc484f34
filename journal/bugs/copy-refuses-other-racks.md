# A restored copy refused its machines if their `rack` differed (E155)

- **Found by** a tester (a model).
- **Symptom.** `restore --move` or `--rehearsal` succeeded. Then no server was up, writes gave `EIO`, and `fsck` called every file unavailable.
- **Cause.** The recovered manager kept the backup's failure domains, and refuses the heartbeat of a server that claims another.
- **Fix.** A copy takes the `rack` of each machine that answers. The members of each group are then chosen within the new failure domains, and a rebuild collects the other pieces.
- **Limit.** A machine that misses the restore keeps the backup's rack.
- **Test.** `MovedRackTest`.
