# A long libdcfs append blocks other clients (open)

**Found by:** the tester of the client fixes (a model).

**Symptom:** Another client's `stat` waited 58 s for one append of 512 MiB on drives of 3 MiB/s.

**Cause:** An append is one request so that it stays contiguous, and a recall stores all buffered data.

**Fix:** None yet. Cutting the append interleaves it with others, which is worse. Answering the recall with the buffered
size needs a change of the lease protocol, and would report a size that a crash takes back.

**Test:** `tests/cluster/test_known_issues_library.py`:
`test_a_long_append_delays_another_client_by_at_most_20_seconds`, an expected failure.
