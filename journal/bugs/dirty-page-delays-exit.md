# A killed process with a dirty page exited only after the outage (E73)

- **Found by** a tester (a model).
- **Symptom.** With all servers paused, a killed process that had stored to a mapping did not exit until `io_timeout`.
- **Cause.** An exit waits for the write-back, and that waited for space credit. Its deadline applied only once the manager had answered.
- **Fix.** A write-back [waits at most 1.5 s for credit](full-cluster-loses-stores.md), and the next ones do not ask for 1 s.
- **Cost.** An outage can leave stores buffered without credit.
- **Test.** `test_a_killed_process_with_a_dirty_page_exits_in_an_outage`.
