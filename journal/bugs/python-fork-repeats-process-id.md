# The Python package missed a fork whose child had its ancestor's process id (E160)

- **Found by** a tester (a model), from reading.
- **Symptom.** Process 1 of a container forked into a new PID namespace. An inherited read-only file then raised `ChildProcessError`. A write in the ancestor's fsspec transaction succeeded, although nothing would commit it.
- **Cause.** `File` and the transactions compared only process ids.
- **Fix.** They also compare a count of forks (`python/process_key.h`).
- **Tests.** `test_a_forked_child_with_the_process_id_of_its_ancestor_reopens_a_file` and `test_a_forked_child_with_the_process_id_of_its_ancestor_cannot_write_in_its_transaction`.
