# Existing tests that release 0.5.1 changed

A developer (a model) who had not written the change read each, except the last two rows. Expected failures that became tests with the same fault and assertion are omitted.

| Test | Change | Verdict |
| --- | --- | --- |
| `UrgentRebuildTest`, `DeferredStripeTest`, `test_stripes_without_a_spare_are_rebuilt_at_once_while_three_servers_are_down` | The assertions of 0.4.1 are back | Restored |
| `ExcessLossTest.CountsLostStripes…` | Also checks the count of stripes, within 5 s | Stricter than in 0.5.0. It checks the count at once again [since 0.5.2](bugs/stripe-count-lags-suspended-deletions.md). |
| `LaggingMemberTest` | Covers the manager too, and then restores | Stricter |
| `test_a_drive_file_that_is_truncated_during_writes_returns` | Writes until the drive is back, on five servers instead of six | Stricter about the reformat and the size. The change had dropped the limit of 15 s, which the reader restored. |
| `test_a_process_with_its_own_descriptor_of_a_file_with_a_lost_lock…` | Had asserted E8. Three tests replace it. | Right, and they still require that each holder fails |
| `test_directory_timeouts.py` | Runs with and without `cache_directories` | The old count of requests holds only with the option |
| `ReleaseResponderTest` | Covers directories too | Stricter |
| `test_cached_reads_return_whole_records_while_two_mounts_append_and_shrink`, which is new | Failed and short reads are an expected failure (E42) | Its author's account: zeros and record lengths are still checked |
| `previous_release.py` | Omits the checks of a refusal if the previous release has the same feature level | Not read by anybody else. It is unchanged for the earlier releases. |

## Fixes with weaker evidence

- Their tests were not seen to fail: O31, E81, `RequestGateTest`, and the later fixes of cached reads.
- Only a tester's script or a stress run shows them: the wait of a write for the cached reads that it would overtake, a backward `sendfile` within one file, a short pause with 45,000 open files, a paused detached mount, a slow thread's read, and a refused `write_file` on servers of 0.5.0.
- No tester has tried the corrections that followed the testers' finds: 2d7dbc14, c5f7eeb5, bc9bcb33, a8fe5190, deacc2f6, d3d5de1b, 848271cc, 11e6c6f7, eff09f29 and 79726c6b. Nor aedb9b6b and 8df3aa37.
  The first versions of those fixes had at least 17 regressions, several of which lost data.
