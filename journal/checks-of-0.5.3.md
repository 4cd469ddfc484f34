# How release 0.5.3 was checked

All testers and developers were models. The machine had 32 cores, Linux 7.3, and a load average of 50 to 240.

## Testers

| Part | Code | Finds | Regressions among them |
| --- | --- | --- | --- |
| The core, with 12 histories of 1.8 million calls and 395 faults | 0.5.2 | 3 | |
| Clients and connectors | 0.5.2 | 10 | |
| The operator's tools | 0.5.2 | 5 | |
| The fixes of the mount and of Python | The fixes | 9 | 7 |
| The fixes of recoveries | The fixes | 6 | 5 |
| The fixes of servers, quotas and the status | The fixes | 4 | 4 |
| The fix of L121 | The fix | 8 | 4 |
| Its last corrections, and three other late fixes | 09dcca9a | 4 | 4 |

No history lost synced data or had wrong bytes. Three fixes lost or duplicated data, and were reverted: [L111](bugs/survivor-refers-to-freed-copy.md), [E162](bugs/truncation-fails-after-short-write.md) and [L144](bugs/worker-flush-of-own-buffer.md).
The regressions that stay are L153, E150, E151 and O38, and the changes of Python that the changelog lists. Their old bugs were worse. No tester has tried the last two corrections of L121.

These tests were never seen to fail without their fix: those of L136, L137, E135, E156, the warning about unapplied entries, the corrections of L60, U10 and E165, `LostPinnedStripeTest` and `LostStoreTest`. For most, a tester's script showed the bug.
No test has a real file system without hole punching (E135), or a delayed request on a real link (L145).

## Existing tests that changed

A tester who had not written them read the changes of each group of fixes. Those not listed are as strict or stricter, and three weakened assertions were restored.

| Change | Verdict |
| --- | --- |
| Tests of restores on blank drives run `credential extend shared-client` | The new, documented step. One now repeats its first `usage` for up to 60 s. |
| The former expected failure of O6 waits 60 s for `healthy`, not 20 s | The same assertion |
| `test_lost_stores.py` accepted the right rows in place of an error | Needed only after a crash or an abort. The other cases require the error again. |

## Histories after the fixes

Four ran on 3d17eb52, which lacks only those two corrections, at load averages above 100. They had 454,000 calls and 120 faults, and lost no synced data.

| Seed | Reports beyond the known issues |
| --- | --- |
| 104 | None |
| 100 | 82 stale or torn reads, all from one `pread` that an outage of 35 s ended with a short count. The checker took that for the end of the file; without it they vanish. `dcfs locate` once lacked a placement group. 91 MB were in use a minute after all deletions, probably O1. |
| 101 | 19 calls exceeded their bound. Those examined were renames, by up to 1 s. |
| 107 | 21 calls in an outage exceeded their bound; those examined failed after 39 s. `status` and `locate` each got no answer once, while two servers dropped large packets. |

The delays were not repeated on an idle machine.

## Reproducers of the bugs of release 0.4.1

All 301 scripts ran twice on the loaded machine. The first run began on 0.5.2, and ended with the first fixes. The second began on 3d17eb52, and ended with the last ones.

| Run | Right | Showed a bug | Failed in its set-up, which proves nothing |
| --- | --- | --- | --- |
| First | 273 | 20 | 8 |
| Second | 270 | 20 | 11 |

- **Open bugs, in both runs:** L4, L6, L7, L10, L13, L16, L18, L48, L50, L52, E7, E29, E33, E68, E76, O8, O15 and O28. The second also showed L51.
- **In the first run only, probably from load:** a write of 2.6 s against a bound of 2 s beside a partitioned relay, and a script that opened only 2,000 of its 12,000 sessions.
- **In the second only, and unexplained:** with round trips of 1 s, at a load average of 130, two relayed clients were fenced, and lost locks and unsynced writes with `EIO`. The script passed in the first run, and twice afterwards.
- **Set-up, in both runs:** three scripts need `--sparse-drives`, and four need programs that the machine lacks. The other five failed in one run and were right in the other.

The tests of `scripts/test-upgrade` passed on 3d17eb52 with 0.4.1 and 0.5.2. Not run on this release: the other upgrades, new seeds, an hour of faults, ARM, and kernels before 7.3.
