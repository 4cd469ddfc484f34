# Measuring the trash's retention

A purge deletes the only names of its files, so neither a wrong clock nor a rolled-back record may start one.

| What measures the retention | Outcome |
| --- | --- |
| The wall clocks of a majority | One time server sets them all, and a restore brings back old deletion times. |
| The elapsed time in each entry | Its updates grow with the number of entries. |
| **One logged counter, which leaders advance by their monotonic clocks** | Chosen. A new leader continues from the logged value, so every fault only delays the counter. |

The leader of the root's shard logs the counter every minute, or a hundred times for the shortest retention, and adds its value to each new entry. Both need feature level 5. Below it, the counter is only in memory.
The wall clock must agree too, because a time daemon can speed up the monotonic clock while it slews.

A recovery cannot tell which trees of the trash were in use, because any of their directories may be rolled back. So `RestartTrashRetention` restarts all entries, before the first shard's repair ends. Until then
a recovered shard prepares no step of a purge, and afterwards each step sees that its entry is no longer `purging`.

Expiry also waits for `fsck`, because the retention itself may be rolled back. An explicit purge does not: `fsck` may require the deletion of an unavailable file that is in the trash.
