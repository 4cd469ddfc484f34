# A frozen mount shows the old mode of a directory (U2, open)

- **Found by** a tester (a model).
- **Symptom.** A mount and its supervisor are stopped just after a reply whose thread waits for a processor. Another mount calls `chmod`, and `fstat` then shows the old mode for 50 ms.
- **Cause.** The kernel starts the timeout of the attributes when that thread runs. No process of the mount can invalidate them.
- **Not applied.** Granting no timeouts for directories ends it. A tester measured 200 µs instead of 40 for a `stat` at depth 6.
- **Test.** `test_a_frozen_mount_shows_no_old_mode_of_a_directory`, an expected failure.
