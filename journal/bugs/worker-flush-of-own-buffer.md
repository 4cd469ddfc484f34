# In a worker, `flush()` of a program's own buffer committed nothing (L144)

- **Found by** a tester (a model).
- **Symptom.** A pool's worker flushed 100 records through `io.BufferedWriter(client.open_raw(...))`. None survived the pool's `SIGTERM`.
- **Cause.** `BufferedWriter.flush` only calls the raw file's `write`.
- **Reverted.** The raw file committed each write of a `memoryview` without an object, which such a buffer passes. A tester (a model) found that a commit that fails in an outage then makes the buffer write its bytes twice.
  And `torch.save` passes such views too, so it took 14.3 s instead of 1.4 s on an unbuffered file.
- **Fix.** If a worker's `SIGTERM` has its default action, a native thread commits and then raises the signal again. That covers every wrapper, and costs nothing before the signal.
  The interrupted thread can hold any lock, so the worker runs on meanwhile, in an outage for up to `io_timeout`. `SIGKILL`, and a handler that calls `_exit`, still lose those bytes.
- **Regression**, found by a tester (a model). The disconnection failed the worker's calls with `ESHUTDOWN`. So 3 of 60 workers ran their `except OSError`, published a partial result and had the exit code 0. Now no dcfs call returns after the signal, and the same program ended by the signal in 60 of 60 runs.
  Taking the GIL for the commit was rejected, because a long call of an extension would then delay the termination without a bound.
- **Cost.** In an outage, `Pool.terminate()` took 31 s instead of 0.01 s.
- **Tests.** `test_a_terminated_worker_returns_from_no_call_and_does_not_exit_normally`, `test_flush_commits_the_own_buffer_of_a_worker_that_is_terminated` and `test_sigterm_keeps_its_effect_in_a_worker_that_has_written`.
