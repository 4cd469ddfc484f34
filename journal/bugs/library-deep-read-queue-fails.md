# A full read queue failed on a healthy cluster

**Found by:** the library tester (a model).

**Symptom:** Of 65,536 reads of 4 KiB, over 90% ended with `EIO`. Once timeouts counted only the time without
progress, they succeeded, but took 75 s and 1.6 GB on a loaded machine, against 7 s with the fix.

**Cause:** All started at once, so their timeouts included the wait for each other.

**Fix:** A queue runs 256 reads or 128 MiB at a time, in order of submission.

**Cost:** More than 256 concurrent reads need several queues.

**Test:** `tests/cluster/test_library_resources.py`: `test_a_queue_of_the_maximum_depth_completes_every_read`.
