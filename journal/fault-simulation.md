# Fault simulation

## Problem

Every component had passed its own tests, and the system rode through a server loss. Nothing had combined faults across
components, or judged what clients saw meanwhile. [testing.md](../docs/design/testing.md#fault-simulation) describes the
result.

## Decisions

- **The cluster's own status limits the faults.** A fixed pause between faults would be simpler, but would never test
  whether "healthy" is true. This found the worst bug below (6).
- **Contents are checked as registers with unique values**, by comparing intervals, which needs no search. Only the
  namespace needs a search for a linearization. Cells of 16 bytes allow unaligned writes and appends.
- **Each seed enables a random subset of the faults**, so that some runs repeat one type many times.
- **Space must return to exactly 0 bytes.** A tolerance would have hidden bugs 2, 9 and 15, each a few pieces.

A seed took 2.9 CPU seconds (12 seeds, load average 22 on 32 cores), against a goal of 1 to 2. The profile is flat: the
allocator has about 20%, and no other function over 4%.

## Bugs found

The first 12 seeds passed. Of the first 200, 34 failed.

| | Promise | Symptom | Cause | Fix |
| --- | --- | --- | --- | --- |
| 1 | P4 | Degraded forever | With five domains, a lost Raft replica can return only to its own server, which was refused as a second member | Remove the lost member first |
| 2 | Space | Pieces never freed | `DeleteStripes` was sent once, and a returning server looked for garbage before the shards knew it was back | Retry, and delay the sweep |
| 3 | P3 | Healthy clients fenced | A leader with a quorum was cut off from them | Another replica relays |
| 4 | P3 | No leader for 25 s, 130 terms | After a power cut, two candidates that could not reach each other ended each other's wait for vetoes | Voters reject pre-votes during that wait |
| 5 | P3 | `fsync` took up to 17 s | Every writable group had the slow drive | Shorter stripes between the bad members |
| 6 | P1 | **A shard lost its quorum for good** | A new manager reported healthy for 2 s while two wiped servers had no replicas, and a third was wiped | Redundancy needs evidence |
| 7 | P2 | Torn blocks, split appends | The hold on a cut block ended during the flush of an `O_SYNC` write, and local reads saw the flushed half | Keep the hold, and wait for it |
| 8 | P3 | `EIO` after a power cut | The first server to answer had an old disk, so the stripe looked deleted | Retry for 10 s while it is referenced |
| 9 | Space | One piece never freed | Probably a slot that returned to a drive which still had old pieces of it | Check every new member's slot |
| 10 | P2 | Torn block | A truncation or `fsync` ended another thread's hold | End only the caller's |
| 11 | P4 | Degraded forever | A damaged drive was kept until its slots were rebuilt, and was their only possible destination | Reformat it if the groups can spare it |
| 12 | P2 | Torn read | The session expired during the first request of a cut read | Repeat that request |
| 13 | P2 | Torn read | The file ended in the cut block, and grew before the second request | Hold the end of the file |
| 14 | P3 | Writes waited 10 s | A stripe that had no better group never gave up on a silent server | Give up once it is late |
| 15 | Status | Deleted stripes counted forever | A heartbeat that a partition had held replaced newer slot reports | Number the heartbeats |

Reading the fix for 1 showed one more: a voter that was replaced from its own rack and then returned could leave two
replicas in one rack. The end of each run now checks the failure domains.

**Unexplained.** One run left two pieces on one drive after everything was deleted, with the fixes for 2 and 9 in place.
Other changes then altered what its seed does. The scrub would free such pieces.

**A limit that remains.** Each request of a cut `O_SYNC` write must be durable, because it may be the last. A client that
fails between two of them leaves a part of a block. The checker excuses exactly that case.

**Mistakes in the test itself.** It waited 5 minutes for space, which is exactly how long the open files of a crashed
client are kept; it now waits 6. Starting a server with a slow disk delayed the other scheduled faults.

## Planted bugs

Each was enabled alone. A seed is the first that failed, on the code of that day; the random runs stopped after at most 30
seeds, and an empty cell means that they did not catch it in those or were not run.

| Planted bug | Random seed | Named test |
| --- | --- | --- |
| A sealed group accepts writes | | `GroupTaskTest.EveryStripeThatCanCommitReachesTheDestination` |
| A piece is acknowledged before its sync | | `PowerLoss.AcknowledgedOperationsSurviveAndOthersAreAtomic` |
| The journal record precedes the data | | The same |
| No checksum verification on reads | 3: corrupt bytes | |
| A client serves its cache after lease expiry | 2: stale size | |
| The client's lease outlasts the shard's by 0.8 s | | `ClientSessionTest.FencingFailsTheHandlesThatWereOpenAndNoLaterOne` |
| Lost writes do not fail their handles | | The same |
| A mutation does not wait for read leases | 6: stale size | |
| A new leader does not wait for old leases | | `MetadataLeaseTest.AfterAFailoverReadsProceedAndMutationsWaitForOldLeases` |
| A write lease is released without a flush | 1: stale size | |
| No hold on a cut block | | `ClientCoherenceTest.ContendedUnalignedCallsAreFreshAndBlockAtomic` |
| A replica votes from an old disk | | `RaftScenario.VoteFromAnOldDiskLosesNoCommittedWrite` |
| A follower acknowledges before its sync | | `RaftScenario.SlowDisksDelayNeitherReadsNorHeartbeats` |
| Reads do not confirm leadership | | `RaftScenario.PausedLeaderIsReplacedAndServesNoStaleRead` |
| No deduplication of retries | 5: namespace not linearizable | |
| A commit from a closed range | | `ClientSessionTest.StripesWhoseIdRangeWasClosedAreRewritten` |
| An undecided stripe counts as garbage | | `MetadataLeaseTest.AStripeIsNeverBothCommittedAndDeclaredGarbage` |
| An open, unlinked file is purged | 1: failed operation | |
| No cycle check when a move commits | | `MetadataTransactionTest.OfTwoMovesThatWouldCloseACycleExactlyOneSucceeds` |
| Compaction ignores overwrites | | `CompactionRaceTest.AnOverwriteDuringTheCopyWinsAndTheRestCommits` |
| A swap ignores restarted and lost drives | | `RebuildPlannerTest.ReplacesALostDestination` |
| A cancellation keeps the group version | | `RebuildPlannerTest.SecondLossKeepsTheFirstDestinationUnderANewVersion` |
| A restarted drive is not reconciled | | `StorageSystemTest.AnOldDiskRegainsItsPiecesAndLosesItsGarbage` |

Serving after lease expiry first needed 29 seeds, because every worker of a client that is cut off soon blocks on a call.
A worker that only polls a cached file brought that to 2.

The whole-cluster scenarios in `ordering_rule_test.cpp` did not catch the planted seal, swap and cancellation bugs; the
component tests did. The likely reason is that each rule has a second defence, such as the group version behind the seal.

## Seeds run

About 1,400 runs, some of the same seeds, were made on successive versions
while the bugs above were fixed. With all of the fixes, 45 ran and
none failed; the machine's load average was above 150. The last bugs appeared in about one seed of 50, so that is too few
to show that none remain.

## Review of three changed checks

By a reader who made none of the changes, from the commits; nothing was rerun.

**The exemption for `O_SYNC` is weaker, and weaker than P2.** P2 lets a failed client lose unsynced writes, but not tear a
block. The checker was right, and now excuses a limit of the product. It applies only to a write that is synchronous, cut
and failed, and only in the check for torn blocks. It is wider than "exactly that case": it excuses every block of that
write instead of the cut one, and any failure instead of one between the two requests. `docs/design/client.md` states the limit.

**The wait of 6 minutes for space is weaker by a minute, and the old one was wrong.** A crashed client's session closes more
than 5 minutes after its expiry, and the purge follows, so a correct system could fail. The result must still be exactly 0
bytes, 0 stripes and one inode. Neither wait checks that other garbage goes within seconds.

**The two `GarbageTest` cases are as strict in their results; one is weaker in time.** `ACommittedPieceIsCheckedOnce` now
commits after the sweep that follows a start, and still demands one check per piece in 5 minutes.
`DeletionsThatWereMissedAreFoundAfterARestartOrAnAbsence` allows 12 s instead of 5, because the sweep is now delayed by 6 s on
purpose. It is stricter in another way: the stripe becomes garbage 4 s after the return, so the immediate sweep of bug 2
would fail it.
