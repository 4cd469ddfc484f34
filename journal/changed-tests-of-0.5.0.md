# Existing tests that release 0.5.0 changed

Each was read by a tester (a model) who had not written the change.

| Test | Change | Verdict |
| --- | --- | --- |
| `UrgentRebuildTest.StartsOnceOneOfThreeLostServersReturns`, both `DeferredStripeTest` cases | Count the stripes that files refer to | As strict for those. They no longer checked the status's count, which the fix of L47 had made wrong. The [fix of E71](bugs/suspended-deletions-count-as-at-risk.md) has restored the originals. |
| `test_stripes_without_a_spare_are_rebuilt_at_once_while_three_servers_are_down` | The same | The original was right, and is part of the test again. The first replacement trusted the map and could overrun its 20 s. At the reader's advice it now asserts the time, kills a fourth server and reads the files. |
| `DeletionsContinueAfterNineConsecutiveLosses…` | The backup follows `fsck` | Slightly weaker, as the new rule for backups intends |
| `TheStatusShowsASuspensionUntil…` | Removes nine servers instead of one | Weaker on resumption, by the fix of L47. Stricter about the suspension. |
| `RandomRecoveryTest`, `placement_rack_test.cpp`, `LockAttributionTest`, the role table | Moved or adapted | As strict |
| `SpaceLedgerTest.NoWriteWaits…` | Had asserted the bug | Stricter. It no longer checks that a write waits for reclaimable space. |
| `SessionClosureTest` | Has its original step again, with 48 clients | Stricter than both earlier versions |
| The history checker | [Allows one report of an earlier loss](bugs/checker-refuses-earlier-loss.md) | Slightly weaker, and acceptable. It does not check that writes were really lost. |
| `--rack-faults`, which is new | A second affected rack permits `ENOSPC` | It also suspends the latency bound for 2 minutes, reads included, which is looser than the promise for a rack and a server. |
| The cluster tests' harness | Uses `--sparse-drives` | No assertion changed, but only `test_drive_files.py` covers the default. |
| `test_page_cache.py`, `test_a_running_mount_keeps_its_pages…` | Expect cached reads only with `readonly_mmap` | Weaker on default mounts, whose `read` no longer uses the page cache |
| `test_full_cluster_stores.py` | Replaces an expected failure | Stricter. It no longer maps the file after the cluster has filled. |
| `TrashRandomRecoveryTest::start_purge`, which is new | Calls as the administrator | The same assertion, but no ordinary client purges without a manager. |
