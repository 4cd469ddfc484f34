# `SEEK_END` gave the size from before another client's truncation

- **Found by** the client tester (a model).
- **Symptom.** On a mount without `CAP_DAC_READ_SEARCH`, a write and a seek after a remote shrink gave 100,000 instead of 6, and the next write landed there.
- **Cause.** Only a reply to GETATTR lowers the kernel's size there. After a write, the mount first raised the size in case it was too small, and that made the
  kernel discard the reply.
- **Fix.** While the kernel's size may be too large, that notification discards replies only if it does raise the size.
- **Cost.** One notification for each GETATTR of such a file.
- **Test.** `test_seek_end_follows_a_truncation_and_a_write_on_an_unprivileged_mount`.
