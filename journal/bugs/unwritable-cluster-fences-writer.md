# A reader fenced a writer that waited for space

**Found by** the fault simulation (seed 300156 on `ad045de`): three of six servers of a full cluster were impaired, and accepted writes were lost.

**Cause.** The ledger reserves space for two losses, so after a third no group may be writable. The client keeps such writes and retries.
But another client's `stat` recalls them, and the shard revoked a lease after 20 s without progress, although no client could have progressed.

| Option | Verdict |
| --- | --- |
| Reserve space for three losses | Not built: it costs capacity, and moves the same loss to the fourth. |
| The holder reports its wait for space as progress | Not built: a client that is cut off from a healthy cluster could then block a file forever, and older clients would stay exposed. |
| **The shard does not count time in which its map has no writable group** | In use. It sets the renewal flag that makes waiting calls time out, so they get `EIO` within 30 s. No message changed. |

**What stays.** A client that cannot reach any writable group of the map is cut off, and is fenced like any such client, because the others are promised progress.
That includes a map that is outdated because the manager has lost its quorum while the shard has not. A process that exits loses what it could not store, and `close` reports it.

**Cost.** During the outage, a file with waiting writes cannot be read or truncated by other clients.

**Test.** `UnwritableClusterTest`, which lost the buffered writes before.
