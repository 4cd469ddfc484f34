# Which unlinked files a new leader keeps for a silent client

## Problem

Seed 156 of the fault simulation gave `ENOSPC` in release 0.3.0. Its trace showed that seven of the eight files that filled the cluster were unlinked 0.7 to 0.8 s
before a power cut. A purge waits about a second for renewals. A client that had written none of them was paused 14 ms after power returned, and a new
leader [keeps every older file for such a session](bugs/failover-keeps-deleted-files.md). A scripted test with that order of events reproduced the retention.

## Options

| Option | Verdict |
| --- | --- |
| Purge those files when the cluster is full | Not built: it destroys synced data that a paused client has open. |
| Log every first lookup of a file by a session | Not built: an `open` would cost a commit. |
| The same for large files only, with a bounded list of sessions | Not built: opens of dataset shards would still wait for commits, and for a stalled log. |
| Log each session's open files in the background | Not built: a file that was opened in the last moment would be purged. |
| Put the holders into the unlink's own entry | Not built: unlinks, renames and the two phases of a transaction would each need it. |
| **Log the holders in an entry right after the unlink** | Chosen. Files under 1 MiB get none, so deleting a tree of small files adds no entry. |

A response that gives the file to a session outside the list first erases the list. Without that rule,
`ALargeFileThatIsOpenedAfterItsUnlinkOutlastsAPauseAtAPowerCut` fails. Adding the session instead would create an incomplete list if the first proposal had failed.

## What remains

A file that is unlinked only after the change of leader, or within one commit before it, is kept for 5 minutes. An `open` that leaves no durable trace
cannot be told from no `open` after a power cut, so only the second and third option could shorten that. Likewise, a shard cannot tell a killed holder of a file from a paused one.
