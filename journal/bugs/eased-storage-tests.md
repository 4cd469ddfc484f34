# Four tests of storage had been eased without a reason

**Found by** a reading of the history (by a model). Each was restored and run.

| Commit | What was eased | Result |
| --- | --- | --- |
| `74335dc` | 1,500 small appends became up to 4 extents, not 1 | The original gives 2, and was wrong: a pass copies at most 1,024 extents at once, and two extents are within the bound of docs/design/space.md. `SmallAppendTest` now requires exactly 1 for 1,024 extents, and exactly 2 for 1,501. |
| `5b8ba9e` | `TinyFilesMeetTheLimitInWrite` had drives of 8 MiB, not 16 | Restored. It passes. |
| `9fbe422` | Missed deletions were found after 12 s, not 5 s | The original is back as `DeletionsThatWereMissedDuringAnAbsenceAreFoundWithin5Seconds`, and passes. The other test stays for the second sweep. |
| `9fbe422` | The fault simulation waited 6 minutes for all space, not 5 | Not restored. A crashed client's files are kept for 5 minutes, and a failover starts that time again, so 5 cannot suffice. |
| `9fbe422` | `ACommittedPieceIsCheckedOnce` began 15 s after the start | Not restored. The sweeps after a start check every piece on purpose. Its count is still exact. |
| `3fbe627` | `IsNearTheLimitOfThreeDrivesPerServer` got three times the data | The original workload and limit were already back, as `IsNearTheLimitWithFewPiecesPerDrive`. It passes. |

Two other tests failed when the timing changed, and depended on it.

- `CreditCoversTheNarrowerStripesOfTwoUndetectedFaults` counted both copies of the slots that rebalancing had just moved. It now runs without rebalancing.
- `ReplicasWithDamagedFilesKeepServingUntilEachIsReplaced` required `critical` once the first server had reported its fault. It now requires both within the same 3 s.
