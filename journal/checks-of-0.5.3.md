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

No history lost synced data or had wrong bytes. Three fixes lost or duplicated data, and were reverted: [L111](bugs/survivor-refers-to-freed-copy.md), [E162](bugs/truncation-fails-after-short-write.md) and [L144](bugs/worker-flush-of-own-buffer.md).
The regressions that stay are E150, E151 and O38, and the changes of Python that the changelog lists. Their old bugs were worse.

These tests were never seen to fail without their fix: those of L136, L137, E135, E156, the warning about unapplied entries, the corrections of L60, U10 and E165, `LostPinnedStripeTest` and `LostStoreTest`. For most, a tester's script showed the bug.
No test has a real file system without hole punching (E135), or a delayed request on a real link (L145).

## Existing tests that changed

A tester who had not written them read the changes of each group of fixes. Those not listed are as strict or stricter, and three weakened assertions were restored.

| Change | Verdict |
| --- | --- |
| Tests of restores on blank drives run `credential extend shared-client` | The new, documented step. One now repeats its first `usage` for up to 60 s. |
| The former expected failure of O6 waits 60 s for `healthy`, not 20 s | The same assertion |
