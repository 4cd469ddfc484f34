# The last failures in 20,000 seeds

## Problem

[The third sweep](overload-simulation.md) left 26 failing seeds in 18,542, and did not draw the overload of the servers' links. New seeds on
`080f66a` failed at the same rate: 25 of 18,648. A change of timing reshuffles all seeds, so each was replayed on its own binary, with added logging.

## Sweeps

They ran on other machines, and some were stopped before their slowest seeds had ended. The fixes were measured in these groups, not singly.

| Code | Faults | Seeds that ended | Failed |
| --- | --- | --- | --- |
| `080f66a` | All but "server link overload" | 18,648 from 300,001 | 25 |
| As `43ba339` | With "full cluster", on 5 and 6 servers | 1,151 | 3 |
| As `43ba339` | With "overload" | 400 | 0 |
| `2542690` | All but "server link overload" | 9,726 from 500,001 | 4 |
| As `4d61f3d` | With "server link overload" | 360 from 600,001 | 5 |
| As `4d61f3d` | All | 8,991 from 610,001 | 6 |
| `4abe504` | All | 12,000 from 700,001 | 7 |

**The goal of 20,000 seeds without a failure was missed.** Three of the last seven have a fix, and four are [open](#open).

## Causes

Unless noted, the test was seen to fail without the fixes. Tests without a suite are in `CombinedFaultTest`.

| Seeds | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 515112 | **A torn read** | After 25 s, a cut read kept the snapshot of its expired hold | It always reads again | `DelayedCallTest` |
| 205303 and others | `fsync` failed in a full cluster | [Below](#full-clusters) | | `SpaceTest` |
| 203813, 205916, 207087 | Syncs of 6 to 7 s | A drive that was slow for 0.5 s was taken for a token bucket, and paced for 45 s of backlog, at down to a tenth of its rate | A cap needs 12 transfers between its stalls | `IoScheduler` |
| 206946, 208218, 303925 | No leader for 6 to 13 s | A replacement voted beside its predecessor in one rack, so two racks had three of six voters | The predecessor goes first | `VoterDomainTest` |
| 210838 | No leader for 8 s after a power cut | Only a replica with 38% loss had the newest entry | Candidates copy it. Over 4 s: 88 of 300 seeds before, none after. | `SlowGroupTest` |
| 300021 | A sync of 9 s | The rebalancer moved the only group that avoided a slow rack, as fast as it was replaced | Such groups stay | `RebalancingLeaves…` |
| 302534 | No writes with two servers down | A flapping drive stayed unformatted in a healthy cluster of five | Probation lapses there | `AFlappingDrive…` |
| 304935, 400150 | Stripes never freed; a cluster filled by garbage | A rebuild restored deleted 1+2 stripes from a returning server | It asks the shard if a reconciled member lacks a piece | `GarbageThatARebuild…` |
| 306067, 503159, 610326, 611345 | Waits of up to 25 s after a partition | Only the server's side had backed off. The caller was silent for under 3 s, sent only a fragment, or had no credit. | Any bytes after 0.5 s reset it, and a caller without credit sends some | Three on `…Backoff…` |
| 401287 | An append was fenced | It waited for space while it held a lease | A short write after 10 s | `SpaceCreditTest`, for the deadline only |
| 610582 | `ESTALE` on an open file | It was opened from the cache and unlinked between two renewals | A recall causes a renewal | `AFileThatWasUnlinked…` |
| 703135, 704896 | A write never returned in a full cluster | Each block that small overwrites freed extended its wait for compaction | 26 s in all | `SpaceTest` |
| 614596 | `EIO` on saturated links | Live servers were marked down, and reads gave them 1 s | No timeout | `ReadsWaitForServers…` |

The first guess for the syncs of 6 s was the rewrite policy, because stripes alternated between two drives. One of the two had no fault any more.
The overloads of over 400 s (211068, 306663, 313529, 317459) were all on slow drives, and did not recur after that fix. They were not traced to it.

For the garbage, checking short stripes after every rebuild (`43ba339`) fixed the leak but not the copying, and was replaced.
The first fix of the torn read made a read in a queue of over 5 s repeat forever. A hold now times out only if something waits for it.

## Full clusters

With two of five servers down, the others are 93% full by design, so any error in the accounting is fatal. Logging each drive's fill showed four.

| Error | Size |
| --- | --- |
| Abandoned stripes were deleted with the commit of their rewrite, which needed their space | 1,500 stripes in one second. In the test, 110 MiB for 8 MiB of data, now 6. |
| Credit assumed the widest stripe, or the configured one while no group was writable | 2+2 was stored as 1+2 |
| A new leader took unreported drives to be average | It saw 78 MiB free, where none was placeable |
| The loss of a full drive lowered the mean | Credit for the space that its rebuild needed |

Not built: counting credit three times over, which would limit the write buffers of small, fast clusters; and stopping rebuilds at 95%, which trades durability for it.

## Saturated links

A full queue of 128 KiB at 300 KiB/s makes a round trip longer than a vote's lifetime. Every leader found itself slow and handed over, and then nobody could be elected.

| Option | Verdict |
| --- | --- |
| Longer votes | Not built: the recovery delay after each restart would grow with them. |
| The new pacer alone | 2 of 24 seeds failed before it, 1 of 72 with it. Client reads are not paced, and still fill the queue. |
| The leader stays until a successor has shown that a quorum answers it promptly | Chosen |

That left 5 of 360, and then seeds 134 and 704860. Heartbeats were missing for up to 38 s, live servers went `out`, and swaps made stripes
unavailable. In seed 134 the link model was at fault: eight packets of 16 KiB filled the queue, each flow took its own slot again, and
control connections sent nothing for 14 s. A packet is now at most one flow's share. **This changed the model after a failure**, and
someone other than its author reviewed it. Four such seeds then passed, but with other timing, so
that proves little. Heartbeats and leader searches still time out after 1 s, and unpaced reads can still fill a real queue.

## Mistakes in the simulation

Someone other than their author reviewed these three.

| Seeds | Mistake | Correction |
| --- | --- | --- |
| 309938, 317003 | A handshake waited out a backoff that the TCP transport's keepalives detect | It times out likewise |
| 311079, 610577 | A server counted as recovered before the manager could know of its fault, and once a third domain was wiped | The status must show its address and a later heartbeat |
| 516255 | A server with no readable drive moved, and was rightly refused as a duplicate | Such a server does not move |

Two tests named the replica that had to win, and a stale one can now copy its log. `VoteFromAnOldDiskLosesNoCommittedWrite` checks the
committed commands instead, and `LostGroupTest` keeps its two survivors apart.

## The two eased tests

The starved process runs one turn of the production event loop per interval, as it first did. That turn now lasts up to 100 µs, or 400 resumptions.

The five-server hour ran in its original form (two drives of 1.5 GiB, seed 302) on `cff17c3`, on an idle machine of 6 cores. It **passed**:
3.08 million calls, 626 faults, no violation and a clean `fsck`. The longest call took 7.8 s, which the limits allow only beside a client fault or an outage.

## Open

| Seeds | Code | Failure | What is known |
| --- | --- | --- | --- |
| 703473, 707442, 711856 | `4abe504` | Operations of 5.8 to 6.1 s | A server needs 3.5 to 5 ms per message. Its shard leader stayed for seconds. [That cause is fixed](bugs/slow-processor-keeps-leading.md); these seeds were not replayed. |
| 703386 | `4abe504` | A write of 6.0 s, with two servers cut off soon after a full cluster was emptied | Not diagnosed |
| 156; 1024 with 6 servers and "full cluster" | `5ef3ecf`; `58705bd` | `ENOSPC` after a full cluster was emptied | Seed 1024: [a crashed client and a failover](bugs/failover-keeps-deleted-files.md). Seed 156 passes since the fix for [late heartbeats](bugs/enospc-on-late-heartbeats.md), which also changed its timing. |
| 169, in CI | `f4ae3b6` | A read of 15 s; on `5ef3ecf` also a rename with `EIO` | [The `EIO` is fixed, and the delay stays](bugs/election-wait-ends-in-eio.md) |
| 315961 | `080f66a` | A read of 6.2 s | Its stripe was deleted after it had read one piece, and the other holders were down, so it did not fetch the extents again |
| 401489 | As `43ba339`, 6 servers, "full cluster" | `EIO` after a power cut | Drives of 132 KiB/s took over 10 s to open |
| 1030307, 1019247 | `4c5bbe1` | A read of 3.4 s; a write of 6.4 s | Not diagnosed |
| 1012917 | `4c5bbe1` | Two creates got `EIO` after 1.6 s, when their shard had not answered for 12.5 s | Not diagnosed |
| 1045353 | `4c5bbe1` | `fsck` found one corrupt piece in a healthy cluster | Not diagnosed. That commit was squashed, so the seed cannot be replayed. A scrub that [missed pieces across restarts](bugs/scrub-misses-pieces-across-restarts.md) would fit, but nothing shows it. |
| 81, in CI; 4000060, 4000081, 4000178, 4000199 | `66db480` | Operations of 5.8 to 8.3 s, and one of 25.9 s behind a writer without drives | [A failover restarted the wait for a faulty client](bugs/failovers-restart-lease-wait.md), which is fixed. For 4000081 and 4000199 that is inferred from the faults alone. |
| 6000029, 6000505 | `0bfca80` | Operations of up to 10.2 s after a power cut | [The election waited](bugs/election-wait-ends-in-eio.md) for a voter with a very slow processor, or with stores that need 4.4 s for each request |
| 61 | Before `0bfca80` | A rename of 6.1 s | It waited 3 s for a crashed client. A drain then moved the leadership 0.6 s after another had crashed, too soon for the leader to have logged that. |
| 4000094 | `66db480` | Operations of 12.9 s after a power cut | They ended with the fault of a very slow processor, as [the election's wait](bugs/election-wait-ends-in-eio.md) would |
| 4000097 | `66db480` | A lookup of 29 s behind a writer without drives | Its lease was revoked 25 s after the call began. Not diagnosed further. |

The sweep of `0bfca80` had 513 seeds from 6,000,001, and 382 from 7,000,001 with frequent client pauses and isolations, crashes, leader stalls and partial partitions.
Only the two above failed. Just before that fix, 2 of 121 seeds from 5,000,001 had, both with a faulty client beside faults of servers.

The sweep of `66db480` had 230 seeds from 4,000,001, on a shared machine, and those six failures. P3's bound counts only once in it, which the earlier sweeps did not require near outages.

The sweep of `4c5bbe1` was stopped after 19,869 of 20,064 seeds, and had only those four failures.

A sweep for the corrupt piece of seed 1045353 ran on `0eee89d`, with `--faults "corrupt blocks"`. Of 577 seeds from 8,000,001, 575 passed, and none
failed its final check of the pieces. That does not explain the seed, and cannot exclude a cause as rare as the original 1 in 19,869. Two failed on latency, and were not traced:

| Seed | Failure | Faults at that time |
| --- | --- | --- |
| 8000073 | Three calls of 5.7 to 5.9 s | Two clients crashed 2.1 s apart, and a server then entered maintenance. The limit now [allows that](bugs/second-client-crash-extends-wait.md). |
| 8000315 | 15 violations. The three that were printed are calls that ended 11.3 to 11.4 s after a power cut | A server had a very slow processor, as in seed 6000029 |

## Sweeps after release 0.3.0

They ran at the lowest priority on a busy machine, and were stopped far short of the goal of 2,000 seeds each.

| Code | Simulation | Seeds that ended | Failed |
| --- | --- | --- | --- |
| `ad045de` | Faults | 144, from 300,001 and 300,101 | 300156 |
| `ad045de` | Faults, with `--fault-seconds 20 --faults "power loss,limited processor"` | 60 from 310,001 | 310015 and 310059, on latency. The first was traced to [a slow voter](starved-voter.md). |
| `ad045de` | The two of `RandomRecoveryTest` | 37 and 30, drawn from 300,001 to 301,000 | None |
| With that fix | Faults | 55 from 320,001 | None |

In seed 300156, one of six servers was lost for good, clients filled the cluster, and two more servers were impaired. Only one of the three remaining drives accepted
writes, so unsynced writes were lost and `fsync` failed. [Writes now outlast that state](bugs/unwritable-cluster-fences-writer.md). The seed itself was not replayed.

## A straggler after the client's own outage

In seed 96 an append waited 5.58 s for another client's commit. That client had been cut off from the drives, so most pieces of its stripe took 6.3 s, and the one on a slow drive
would have been late only after 25 s. Now a later stripe that is at least as large and completes promptly resets that latency.

## Sweeps of release 0.4.0

All ran on `0af063c`. No run reported a loss of synced data or wrong data, but only the first three failures of a seed are printed.

| Simulation | Seeds | Failed |
| --- | --- | --- |
| The two of `RandomRecoveryTest` | 2,000 each, from 900,001 | None |
| Faults | 2,000 from 910,001 | 910162, 910439, 911071, 911130 |
| Faults, with `--servers 6 --faults "full cluster"` | 1 to 100 | 72 |

None of these is fixed or has a test of its own. The first two seeds below are from an earlier sweep of the same code.

| Seed | Failure | What is known |
| --- | --- | --- |
| 500058 | A lookup of 6.65 s, against 6.5 s | A writer crashed, and its shard's leader 0.49 s later. A second writer of the file crashed 0.05 s before the first one's lease was revoked, and the next leader stopped 0.61 s after that. A leader logs a late session only after 0.75 s, so each new leader waited a whole term. |
| 500368 | A read of 4.24 s, against 2.5 s | After a power cut, its shard had no leader for 10.7 s, while one server's disks needed 3.45 s for each request. That fits [the election's wait](starved-voter.md) for a voter that is starting. |
| 910439 | A write of 6.75 s, against 5.5 s | Three other clients were paused, one of them twice. Not traced. |
| 911071 | `fsync` gave `EIO`, because the shard had revoked the write leases | Not traced |
| 910162, 911130, 72 | `ENOSPC` outside the period in which the cluster is filled. In 911130 also a write of 11.4 s. | In 910162 and 72, a client crashed while the cluster was being filled, so deleted files may have been kept for it. Not traced. |

Seed 15 with six servers and "full cluster" exceeded a latency limit on `131d630`. It passes on `0af063c`, which proves no fix, because the timing differs.

## Seed 152 before release 0.5.0

At commit fea3bb7d, seed 152 of the default run failed with one violation. Client 2 was isolated from 1007.8 to 1034.8, and the shard rightly revoked its write lease at 1011.8.
It noticed the loss at 1034.8, and its first `fsync` of that file reported it at 1041.0. [The checker was wrong](bugs/checker-refuses-earlier-loss.md).

## Release 0.5.0

750 new seeds ran on db046438: 300 from 2000000, and 150 each from 2010000 with `--relays`, from 2020000 with `--rack-faults`, and from 2030000 with `--volumes --teams`.
Only 2030075 failed, because [data that was stored again had no credit](bugs/stored-again-without-credit.md).

`dcfs bench faults --restart-mounts --servers 6 --drives 1` ran for 8 minutes on 9a11b6ff, with 370,609 calls, 7 killed mounts and no violation.

## Release 0.5.2

1,244 new seeds from 9000000 ran on c26ef1de, and three exceeded a latency limit. None lost data or gave a wrong answer. The causes are from their logs, and were not confirmed.

| Seed | Failure | What is known |
| --- | --- | --- |
| 9000697 | A lookup of 6.24 s, against 5.5 s | A writer crashed. Its shard's leader changed 2.6 s later and again 1.4 s after that, and the lease was revoked 1.6 s after the second election (E136). |
| 9000797 | Lookups of 5.61 s | Two clients crashed. One server changed its address at that moment, and another 3.4 s later (probably E136). |
| 9000730 | Calls of over 6 s | A power cut, with one server absent and one with a delay of 207 ms. The calls ended when the absent one returned, which fits E11. |

On earlier commits of this release, 2 of 450 seeds gave E59. The four recovery simulations passed 200 new seeds each, from 700000.

## Before release 0.6.0

These ran on development branches of clones, so their seeds can give other runs on later code.

| Seed | Failure | What is known |
| --- | --- | --- |
| 620004, with `--clones` | A call of 26.8 s, against 25.5 s | [A failover at the end of a recall](clones.md#fault-seeds) (E204) |
| 770087, with `--fault-seconds 60 --faults "isolation from the drives" isolation "leader stall"` and no clones | An `unlink` got `EIO` after 1.6 s, when its shard had not answered for 12.5 s | Not diagnosed (E205). Seed 1012917 had the same symptom. |
| 820029, with `--clones --finalize-upgrade` | A clone failed after 10 s, under overload and an isolation | Its check of the feature level gave the manager only 10 s. It now waits until `io_timeout`, like other calls. The seed was not replayed. |
| 5010, with `--clones`, in `RandomFaults.KeepEveryPromiseWithClones` | 22 violations. The three that were printed are writes with `ENOSPC`, 7 s after the fill had ended. | Not diagnosed (E207). Three clients crashed during the fill, and two servers had corrupt Raft stores, which would fit E59. |
