# Existing tests that the fixes of lost data in release 0.6.0 changed

Their author (a model) wrote this list, so that somebody else can check each row. The reasons are in [release-order.md](release-order.md) and [silence-in-recoveries.md](silence-in-recoveries.md).

## Tests that expected the old behaviour

| Test | Cases | Change | Reason |
| --- | --- | --- | --- |
| `test_a_new_connection_on_the_same_mount_has_all_commits` | 4 | The first new connection may be refused. The log must then name the old one, that one must fail, and the next must have all commits. If it is not refused, the old one may no longer fail. | L7 |
| `test_the_index_does_not_outlast_the_lost_writes_of_a_partial_checkpoint` | 1 of 2 | On the paused mount, a new connection may be refused beside the old ones. It adds checks on the other mount while they are open, and on the same mount afterwards. | L7 |
| `test_sqlite_keeps_its_commits_beside_the_idle_holder_of_a_lost_lock`, now `test_sqlite_commits_only_once_the_idle_holder_of_a_lost_lock_has_ended` | 1 | Writers must be refused beside the holder, and leave no row. The three commits follow its end. | L7 |
| `SupersededHalfTest`, `AWitnessWhoseDirectoryIsRolledBackKeepsItsFence`, `SupersededMajorityTest` without `--force`, `TheNextRunLiftsTheFenceOfARecoveryThatWasKilled` | 5 | The lost half excludes server 0, so the recovery stays unforced. The assertions are unchanged. | L80 |
| `SupersededMajorityTest` with `--force`, `SupersededSettingTest`, `PartitionKnownIssueTest` (L47, U5) | 5 | They extend `shared-client` after the forced recovery. | U10 |
| `LostWitnessTest` | 2 | The recovery and the status must name the suspension. Deletions must continue after `remove --force`. | L47 |
| `RandomRecoveryTest`, the refusal in `recover_with_wrong_clock` | | It is also accepted at a tie, if the message says so. | L80 |
| `AMissingRouteDoesNotShowThatAServerIsStopped` | 1 | Deleted with the function that it tested. `OnlyOneOfTwoHalvesThatRunInTurnRecoversWithoutForce` covers refused connections. | L80 |
| `TheManagerDoesNotPublishTheMembersOfASupersededShard` | 1 | The restore is forced, because half of the servers are lost. | L80 |
| `ServersWithoutTheirStoreOfGenerationsDeleteNothingForASupersededManager` | 1 | The recovery is forced, which drops the same witnesses as an unforced one did. Its drains need deletions. | L47 |

## A test that was wrong

| Test | Change | Reason |
| --- | --- | --- |
| `read_index_during_pause` in `test_lost_stores.py` | It waits until the mount has stopped. | The reader could open the file before the pause. |

`connect` in that file also waits for the exit of a process that has failed, and `WideGroupSurveyTest` calls the fixture's `extend_shared_client`.

## Expected failures that became tests

| Id | Test | Other changes |
| --- | --- | --- |
| L121 | `test_a_synced_commit_outlasts_the_loss_of_an_unsynced_one_on_another_mount` | None |
| L153 | `test_a_store_outlasts_an_outage_of_the_shard_of_another_locked_file` | The `close` must give `EIO`, and both files must have their bytes. |
| L7 | `test_a_process_that_has_lost_a_lock_changes_no_page_that_another_process_has_loaded` | The other process may fail. |
| L7 | `test_a_mapping_whose_stores_were_lost_gets_no_page_through_another_process` | Renamed. The other process must get `SIGBUS`, and succeed after the holder's `close`. |
| E150 | `test_a_dead_mount_with_locked_mappings_delays_reads_once` | None |
| L144 | `test_flush_commits_the_own_buffer_of_a_worker_that_is_terminated` | The worker sleeps after the signal, and must end by it. |
| L150 | `test_a_worker_reports_its_buffered_write_to_an_inherited_file` | It expects `ValueError` instead of the path in the output. |
| L80 | `OnlyOneOfTwoHalvesThatRunInTurnRecoversWithoutForce` | Renamed. It checks the message. |
| L47 | `ASupersededMajorityDeletesNoPieceAfterItsOwnRecovery` | None |
| U10 | `ARestoreOnDrivesThatMissedTheRevocationDoesNotReviveTheSharedClient` | None |

L111's expected failure has only moved to the fixture `LaggingSurvivorTest`.

After a review, the test of a partial checkpoint accepts a refusal only if the mount's log names a lost lock, and `test_a_synced_commit_outlasts_an_unsynced_one_on_the_same_mount` checks each committed row.
