# A punched hole erased or hid another mount's later write

- **Found by** a tester (a model).
- **Symptom.** One mount punched a hole. Another saw it, overwrote it and called `fsync`. The first then showed zeros, and a store to that page made them durable. With a whole page, the store was lost instead.
- **Cause.** After the reply, the punching thread zeroes partial pages in place and drops whole ones, whenever it next runs. A page with the later write could be loaded before that. Its read cannot be delayed, because that thread waits for the page.
- **Fix.** The mount takes the write lease of the whole file before the punch, and delays recalls until the thread has left the call (`LeasePin`, `PageDiscards`). The proof is the inode's lock, or a further request or a sleep of that thread.
  The shard runs such a punch without a write claim, which would wait behind those recalls. No command changes, so this works at every feature level.
  If the lease is lost nevertheless, a read of those pages waits for the thread, or fails.
- **Cost.** One lease for the first punch of an open file, and for each after another client's access. Other clients wait for the punching thread. With a server of an earlier release, a contended punch takes 2 s and loses its pin, so that a fault on its pages can raise `SIGBUS` if another client has written into the hole.
- **Remains.** [A store into the hole during the call](punch-discards-store.md).
- **Test.** `test_a_punch_that_returns_late_erases_no_later_write_or_store`, `test_a_punch_that_returns_late_hides_no_later_write`.
