# Why several bugs of clients are open

[Known issues](../docs/user/known-issues.md) describes them. U8 and E36 have files of their own: [fsync](bugs/fsync-ignores-other-clients.md) and [the heap](bugs/library-heap-exhaustion.md).
Nothing was built for those below. In most, the shard cannot tell a client that has failed from one that still has data, a lock or pages, and a shorter wait would risk those.

| Id | Why | Expected failure |
| --- | --- | --- |
| E8 | The tests that commit 33673fa3 gave up all pass again, unchanged. What remains is I/O on other descriptors of the file. A holder can use any descriptor, also an inherited one, and its cached reads send no request that could name it. So sparing other descriptors would let it read after the next holder's write. The threads of a libdcfs client are one process, which fails as a whole on a mount too. | `test_a_lost_lock_fails_no_read_of_a_process_that_never_held_it` |
| E51 | No thread runs during a `fork`, so the process looks dead. Others would wait for a process that dies in one for as long as it may pause, and their calls fail after 25 s. A shard that it cannot reach learns of no pause. | `AnnouncedPauseTest.ItKeepsItsLocksFor22Seconds` |
| E33 | The writer has the only copy of acknowledged writes. Fencing it after 3 s would lose them in each short outage of the data ports, and in an overload. | `test_a_writer_without_drives_delays_others_like_one_that_is_cut_off` |
| E34 | `fsync` needs the time that the drives take for the buffered bytes. `stat` could take the size from the writer without a commit, but that needs a new kind of answer to a recall, and then shows sizes and times that a crash undoes. | `test_a_listing_of_files_that_are_being_written_takes_at_most_5_seconds` |
| E39 | The kernel of a mount that is cut off serves its pages until it has dropped them. | `KernelCacheTest.ACutOffMountWithManyPagesDelaysAWriteByAtMost5Seconds` |
| E65 | The restores are client reads too, and a server sends those at once, so they share the queue of its link. Pacing them would change the latency of every read. | `OverloadTest.ManyRestoresDelayAnotherReadByAtMost2Seconds` |
| O1 | A paused client may return and read its unlinked files. A closed connection does not prove its end, and a mount keeps its session across a restart. | `test_the_space_of_a_killed_writers_file_returns_when_it_is_deleted` |
| U13 | A storage server checks only the token of a range of stripe ids, and knows no volume's usage. | `CredentialTest.AModifiedClientStoresNoMoreThanTheLimitOfItsVolume` |
| O15 | Each access to the mapped index takes its page from another mount. | `test_three_mounts_commit_25_transactions_a_second_in_wal_mode` |
| E23, E44 | They are projections, which need thousands of clients. | None |
