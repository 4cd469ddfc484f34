# A forked worker's buffered write to an inherited file is dropped without a message (L150)

- **Found by** a tester (a model).
- **Symptom.** The write succeeds, and the worker returns with exit code 0. `flush` and `close` do raise `ChildProcessError`. A local file loses such a write too.
- **Cause.** The bytes stay in the `BufferedWriter`, beside those that the parent had at the fork and writes itself.
- **Rejected,** from reading. Reporting each inherited buffer that is not empty would report the parent's bytes. Emptying the buffers at the fork takes their locks, which another thread of the parent can have held.
- **Fix.** In a forked child, an inherited writable file is `closed`. Python's buffers check that before each write, and raise `ValueError`. They offer no way to name the cause.
- **Test.** `test_a_worker_reports_its_buffered_write_to_an_inherited_file`.
