# How release 0.5.2 was checked

All testers and developers were models. The machine had 32 cores, Linux 7.3, and a load average of 50 to 180.

## Testers

| Part | Code | Finds | Regressions among them |
| --- | --- | --- | --- |
| The core, with nine histories of 2.4 million calls | 0.5.1 | 5 | Not compared |
| Clients and connectors | 0.5.1 | 8 | 4, of 0.5.1 |
| The operator's tools | 0.5.1 | 2 | Not compared |
| The fixes of copies, renames and 32-bit calls | The fixes | 3 | 3 |
| The fixes of mappings | The fixes | 7 | 5 |
| The fixes of recoveries | The fixes | 4 | 4 |
| The fixes of servers and libdcfs, with eight histories of 1.8 million calls | The fixes | 3 | 1 |
| The corrections of the mount's fixes, with four histories of 1.2 million calls | Up to f3c42de6 | 5 | 2 |

Each regression of a fix was corrected, or the fix reverted, except U7's `ESTALE`, which was narrowed. The fixes of [L7](bugs/store-after-lost-lock.md) and [L62](bugs/punch-discards-store.md) were reverted.
No history lost synced data or had wrong bytes.

No tester has tried 1a4a4c8e or the revert. 2cf3f4b3 and a930f3e9 ran only under the scripts of their finds. 208c90f6, f30c46d0, f45c2616, 14637700 and the rename race of 9a1d315e had no targeted test.

## Existing tests and checks that changed

A tester who had not written them read all changes up to 06d8f0a1, and a developer who had not written it read f3c42de6. Those not listed are as strict or stricter.

| Change | Verdict |
| --- | --- |
| ea5f3ea3 and f3c42de6: the history checker accepts one `EIO` from the first `fsync` after a loss that nobody has seen | Looser, but only as far as the promise, which requires that report. A close may no longer be that report, which is stricter. |
| 49765cdc: `dcfs bench faults --restart-mounts` does not wait for a killed mount's exit | As strict for data, errors and latency. Nothing checks that the process exits, and the outages are [no longer prolonged](bugs/fault-benchmark-takes-killed-mount-for-paused.md). |
| `RestoreMarksTest.TheLargestFitIntoASuperblock…` trims the history, as the servers do | The same limit, but it no longer shows that a merge alone fits |
| `ExcessLossTest.CountsLostStripes…` | The text of 0.4.1 is back, and passes |

## Other runs

- The tests of `scripts/test-upgrade` passed on 98815228 with each of 0.2.2, 0.3.0, 0.4.0, 0.4.1, 0.5.0 and 0.5.1.
- [rare-seeds.md](rare-seeds.md#release-052) has the new seeds, and [fault-hours.md](fault-hours.md#five-servers-on-051-and-052) the hours of faults.
- Not run: the reproducers of the earlier releases' bugs, `scripts/demo`, ARM, the PyTorch examples, and kernels before 7.3.
