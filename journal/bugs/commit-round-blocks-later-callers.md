# A query that waited for a crashed writer postponed later queries (E60)

**Found by:** a tester (a model).

**Symptom:** In seed 500058 of the fault simulation a lookup took 6.65 s, because two writers of its file crashed 3 s apart.

**Cause:** `wait_for_buffered_writes` held its mutex while it waited for the first writer. So the next query asked the second writer only 3 s later, after that had crashed too.

**Fix:** A caller releases the mutex 0.5 s after its own start.

**Cost:** While a writer is silent, the queries of its file no longer share their rounds, so each can cost the other writers a commit.

**Tests:** `ConsecutiveWriterCrashTest` (4.8 s before).
