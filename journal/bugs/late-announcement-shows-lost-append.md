# `fstat` and `SEEK_END` showed the lost append of a crashed mount (L59)

- **Found by** a tester (a model).
- **Symptom.** A call that began after the crash returned 1,007 bytes, while a third mount saw 7 before and after it.
- **Cause.** The announcement of the append arrived during the request. The mount cannot order a loss after the lost sizes, so it preferred the larger size to the shard's.
- **Fix.** `stat` gets the shard's size, in a reply that the kernel discards. `SEEK_END` and cached reads use the kernel's size, so for them the mount asks the shard again, and lowers that size before the reply. The correction after a loss repeats its request if the known size has changed meanwhile.
- **Cost.** One more round trip for a `SEEK_END` or a cached read during which another client extends the file.
- **Remains.** Between such an announcement and the notice of the loss that follows it, the kernel has the larger size. `FIONREAD` sends no request, and can show it then.
- **Test.** `test_a_late_announcement_shows_no_lost_append`.
