# Two losses in Python workers since 1eb8c84

- **Found by** a tester of the fixes (a model), on real processes.
- **A signal in `close`.** `_SyncingWriter.flush` was bytecode, so a handler could raise before the buffer was written, and the raw file was still closed.
  A script that aims at that window lost 16 and 20 of 150 files, and none before that commit.
- **A late destructor.** Both `flush` methods used names that the exiting interpreter had cleared. What a destructor wrote in a spawned worker was then lost, with exit code 0,
  also without an explicit `flush`.
- **Fix.** Both methods are native. Binding the names beforehand would have left the first loss.
- **Tests.** `test_a_pending_signal_at_close_loses_no_buffer_of_a_worker` and `test_a_destructor_can_write_after_a_spawned_worker_has_cleared_its_modules`.
