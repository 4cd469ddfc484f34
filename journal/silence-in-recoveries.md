# A recovery infers nothing from silence (L80, L47, U10, L111)

## Problem

Three rules of release 0.5.3 took a silent server for a destroyed one, so that the runbook needed no further command. A simulation showed a loss for each.
[Earlier proofs](partitioned-servers.md) called them unavoidable, but had assumed the runbook's promises. This changes the promises.

| Id | The inference | Now | Cost for the operator |
| --- | --- | --- | --- |
| L80, fixed | At a tie, a refused connection showed that the other half was stopped. Halves that ran in turn both recovered. | The half without the lowest id always needs `--force`. | That flag |
| L47, second recovery fixed | A recovery dropped the silent witnesses. So a second one, on the superseded side, dropped the fenced servers and deleted their pieces. | Only `remove --force` drops a witness, or a forced recovery of the manager. The command says that deletions stay suspended. | `remove --force`, once the servers are `out`, which can take 10 minutes. Until then no space is freed, no drain ends and no backup is replaced. |
| U10, narrowed | Drives without the marks of a revocation showed that there was none. | `revoke`, `extend` and `evict` succeed only once a quorum of witnesses has the marks. A recovery of the manager that does not meet every quorum suspends `client.pem`. | `credential extend shared-client`. Mounts with that key fail until then. |

## Options

- Suspending `client.pem` in every forced recovery was built first. It also stopped all mounts at a tie, where the half meets every quorum, and it missed a rehearsal on a minority of the drives. The rule now tests the quorum, not the flag.
- An evicted client cannot be suspended, because its id is unknown. The command says so, and U10 keeps that case.
- Marks from an earlier release may be on fewer servers than a quorum. The servers copy the credentials from the map, but not the evictions.

## L111 stays open

No record tells a freed copy from an overwritten one, and [the automatic fallback](bugs/survivor-refers-to-freed-copy.md) returned old bytes. So the default still gives `EIO` for such a file.
`restore --prefer-backup SHARD` replaces deleting the replicas by hand. It supersedes all of the shard's replicas as `--trust-backup` does, and so never combines two sources.
It refuses a shard that has a quorum and was not recovered since the backup. Garbage collection is no guard, because the `fsck` that names the file can turn it on.
