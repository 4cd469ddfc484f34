# A frozen mount showed the old mode of a directory (U2)

- **Found by** a tester (a model).
- **Symptom.** A mount and its supervisor are stopped just after a reply whose thread waits for a processor. Another mount calls `chmod`, and `fstat` then showed the old mode for 50 ms. By reading, a suspend of the host did the same to names.
- **Cause.** The kernel starts the timeout of the attributes when that thread runs, and counts no time during a suspend. No process of the mount can invalidate them.
- **Fix.** Attributes get a timeout only with `-o cache_directories`. Entries keep theirs, because the kernel uses one only after a `GETATTR` of its directory, which waits for the outdated ones.
- **Cost.** A warm `stat` at depth 7 took 115, 95 and 118 µs instead of 29, 24 and 30 (medians of alternating runs, load average 97 on 32 cores).
- **Test.** `test_a_frozen_mount_shows_no_old_mode_of_a_directory`. The tests of `test_directory_timeouts.py` run with and without the option.
