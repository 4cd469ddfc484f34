# The first asynchronous append to an empty file was interleaved

- **Found by** repeated runs of the cluster tests under load. `test_asynchronous_appends_of_many_vectors_stay_contiguous` failed in 6 of 40.
- **Symptom.** Another mount's append landed between two parts of the first record.
- **Cause.** The mount reads the kernel's cached size to tell where a call starts. It took a size of 0 for one that it could not read, and fell back on a guess.
- **Fix.** The result mask of `statx` tells whether the size was read. The same test then passed 40 of 40 runs under the same load.
- **Test.** `test_a_stalled_asynchronous_append_to_an_empty_file_stays_contiguous`, which fails without the fix.
