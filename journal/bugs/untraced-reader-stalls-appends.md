# Each append took 2 s beside an untraced reader (E120)

- **Found by** a tester (a model). The [protocol of cached reads](../cached-reads.md) of 0.5.1 caused it.
- **Symptom.** On a mount that may not trace and refuses writable mappings, two processes read the end of a log and appended to it. They made 11 appends in 8 s.
- **Cause.** One write held the inode's lock and waited for the other process's read. That process had left the read and waited for the lock, which the mount cannot tell from a wait for a page.
- **Fix.** An append changes no byte of the last block, so it overtakes such calls at once. They stay known, so a later overwrite still restores their size. The same processes made 17,028 appends.
- **Remains.** An overwrite that extends the file still waits 2 s there, and a `SEEK_END` on a read-only descriptor up to 20 s (E91). Taking such a thread for one that has left would be wrong while it waits for its buffer.
- **Test.** `test_an_append_does_not_wait_for_an_untraced_reader_that_waits_for_it`.
