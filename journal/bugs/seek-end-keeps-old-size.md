# `SEEK_END` gave the size from before another client's truncation

- **Found by** the client tester (a model).
- **Symptom.** On a mount without `CAP_DAC_READ_SEARCH`, a write and a seek after a remote shrink gave 100,000 instead of 6, and the next write landed there.
- **Cause.** Only a reply to GETATTR lowers the kernel's size there. After a write, the mount first raised the size in case it was too small, and that made the
  kernel discard the reply.
- **Fix.** While the kernel's size may be too large, that notification discards replies only if it does raise the size.
- **Cost.** One notification for each GETATTR of such a file.
- **Test.** `test_seek_end_follows_a_truncation_and_a_write_on_an_unprivileged_mount`.
- **Variant**, found by the tester of the mount's fixes (a model). On root's mount, local writes made the lowering continue in the background, and its attempts discarded the
  reply for `SEEK_END`: 11 of 798 seeks were wrong. That request now waits for the lowering, which succeeds because the seek excludes writes. None of 3,644 was wrong then:
  `test_seek_end_follows_a_truncation_beside_local_writers`, which failed in 1 of 3 runs without the fix. A cached read waits for up to eight attempts too.
  That test missed the bug in most runs, so it now also moves the write lease, and its writers sleep. Without the fix, two runs had 3 and 6 wrong seeks, against none before.
- **Variant** beside asynchronous readers: see [asynchronous-readers-keep-old-attributes.md](asynchronous-readers-keep-old-attributes.md).
