# A long libdcfs append blocked other clients

**Found by:** the tester of the client fixes (a model).

**Symptom:** Another client's `stat` waited 58 s for one append of 512 MiB on drives of 3 MiB/s.

**Cause:** An append is one request so that it stays contiguous, and a request to commit stores all buffered data.

**Fix:** The append reserves its space and holds the end of the file once, but enters the pipeline in parts of 16 MiB, at the pace
of the drives, like a mount's. A call that is cancelled inserts the rest at once.

**Cost:** Other clients can see a part of such an append. Their own appends still wait for all of it.

**Tests:** `WholeAppendTest`. It replaces an expected failure with real processes, which passed with the fix but took 41 s and measured time.
