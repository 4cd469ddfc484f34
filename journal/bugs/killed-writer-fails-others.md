# A writer that was killed inside a block failed other descriptors, or left a false size

- **Found by** the client tester and the history tester (models).
- **Symptom.** After a kill in a large unaligned write, other processes got `EIO` on that file, other appenders even on a healthy cluster. After one in an append, `fstat` gave a size that later
  shrank by up to 4 KiB, and `SEEK_END` kept the larger one.
- **Cause.** A thread whose request is cancelled has not exited yet, so the dropped bytes of its cut block counted as a loss. An append had already
  announced those bytes in its size. The stale `SEEK_END` is [a bug of its own](seek-end-keeps-old-size.md).
- **Fix.** A pending fatal signal counts like an exit. An aborted append keeps its last bytes, which replace nothing.
- **Tests.** `test_a_writer_that_is_killed_while_it_waits_fails_no_other_descriptor`, `TheAppendOfAKilledThreadKeepsTheSizeThatItHasReached`.
