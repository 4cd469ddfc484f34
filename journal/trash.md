# Trash

A wrong `rm -rf` was final, and a client had to stay for the whole deletion.

| Where entries are | Outcome |
| --- | --- |
| `/VOLUME/.trash/USER/` | `find`, `rsync` and `rm -rf` would enter it, and a purge of `/.trash` could delete a directory that an older cluster's users had created. |
| A table of records beside a directory | A record would need its own step in the transaction of the rename. |
| **One directory without a name, whose entries store the record** | Chosen. `Rename` already moves an entry atomically across shards, and backups include it. |

| Who deletes | Outcome |
| --- | --- |
| A client inside a server | One log entry and several leases for each file. |
| **Each directory's shard, 32 files per entry** | Chosen. Each entry also checks the directory's ancestors, because a process with a working directory in the trash can move a subtree out during the purge. |

The purge pauses for twice the duration of each page. One run with 100,000 empty files and 12 servers, on a machine that other work overloaded:

| | Result |
| --- | --- |
| `dcfs trash add` | 48 ms |
| Purge | About 1,900 files a second |
| p99 of 64 KiB direct reads, without a purge | 6.6, 5.5 and 4.7 ms |
| The same during the purge | 4.1, 4.8 and 4.6 ms |

The other load dominates those latencies. Neither an idle machine nor files with data were measured.
