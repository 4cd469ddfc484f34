# An append with a reused entry filled a hole that a reader had seen (L52, partly open)

- **Found by** a tester (a model).
- **Symptom.** An io_uring write with `RWF_APPEND` landed where a third mount had read zeros, during another mount's sparse extension.
- **Cause.** With its entry reused, the request equals that of a write at that offset, which may fill a hole.
- **Fix.** Once a call through a descriptor has shown that flag, its ambiguous writes fill no hole, and give `EIO`.
- **Cost.** An ambiguous write without the flag through the same descriptor fails too.
- **Test.** `test_a_descriptor_that_has_appended_fills_no_hole_that_was_read`.
- **Open.** A descriptor that has never shown the flag: [why](../open-mount-limits.md).
