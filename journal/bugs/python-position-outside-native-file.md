# Threads and signals repeated or overwrote writes in Python

**Found by:** the library tester (a model).

**Symptom:** Threads that shared a raw file overwrote each other's records. Ctrl-C during a flush appended the same
records twice.

**Cause:** `File` kept its position in Python and advanced it after the native call. Another thread, or a signal
handler's exception, came in between, and `BufferedWriter` repeats a write that raises.

**Fix:** `read`, `readall`, `readinto`, `write`, `seek` and `tell` are native methods on the position of libdcfs. No
bytecode runs in them.

**Cost:** None.

**Tried:** At first `closed` stayed a Python property. `BufferedWriter` takes an exception from it for True, so the signal test
failed now and then with "flush of closed file". It is native too, like `close`.

**Test:** `tests/cluster/test_python_files.py`: `test_threads_share_the_position_of_a_raw_file`,
`test_an_exception_from_a_signal_handler_repeats_no_write`,
`test_transfers_run_no_bytecode_in_which_a_signal_handler_could_raise`.
