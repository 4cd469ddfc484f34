# A forked child kept its parent's sockets

**Found by:** a review of the dependencies (by a model).

**Symptom:** By reading: each child held a copy of every connection, so the servers did not see the parent close one,
and the child started with that many descriptors fewer.

**Cause:** `SOCK_CLOEXEC` acts only at `exec`.

**Fix:** The handler that runs in the child closes the descriptors of the paused event loops.

**Cost:** One `close` for each connection at each `fork`.

**Test:** `tests/cluster/test_python_files.py`: `test_a_forked_child_has_none_of_the_sockets_of_its_parent`.
