# ls -l waits for the commits of files that are being written (open)

- **Found by** a fault tester (a model).
- **Symptom.** `ls -l` of 128 files that another mount was writing to drives of 2 MiB/s took 18 s.
- **Cause.** Each `stat` has the writer commit, which takes one stripe's latency, and `ls` issues them in turn.
- **Fix.** None was built. A commit that is requested ahead of its `stat` misses the writes in between. An answer with the buffered size would show a size that a crash takes back.
- **Test.** `test_a_listing_of_files_that_are_being_written_takes_at_most_5_seconds`, an expected failure.
