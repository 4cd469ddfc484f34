# Killing a process lost stores to a mapping, and kept its `flock` for good

- **Found by** the client tester (a model).
- **Symptom.** With slow drives or a pause of 2.2 s, the exit of a killed process lost 42 of 96 MiB that another process had stored, whose `close` succeeded.
  The `flock` of a killed writer was never released, nor the space of its deleted file.
- **Cause.** The mount cancels the slow requests of a killed thread. On Linux 7.3 a write-back and a RELEASE carry the id of the thread that happened to start
  them, and the kernel repeats neither.
- **Fix.** Those two are never cancelled. A cancelled read of pages is repeated by whoever else needs them.
- **Cost.** A killed process with dirty pages exits only after their write-back, which waits for memory in an outage.
- **Tests.** `test_a_killed_process_keeps_its_stores_to_a_mapping`, `test_a_killed_writer_releases_its_flock`.
