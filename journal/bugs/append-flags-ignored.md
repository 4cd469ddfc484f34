# `RWF_APPEND` overwrote another mount's append

- **Found by** a fault tester (a model).
- **Symptom.** `pwritev2` with `RWF_APPEND` overwrote a synced append of another mount. With `RWF_NOAPPEND`, it appended.
- **Cause.** The kernel's request has only the descriptor's flags, and an offset from its cached size.
- **Fix.** The mount reads the call's flags from `/proc/TID/syscall`, and keeps the cached size current
  ([kernel-cache.md](../kernel-cache.md#sizes)).
- **Cost.** That inspection on every extending write did not stand out from the noise of its measurement.
- **Still open.** Asynchronous calls cannot be inspected, so concurrent ones still overwrite each other:
  `test_asynchronous_writes_with_the_append_flag_overwrite_no_append`.
- **Test.** `test_the_append_flag_of_a_call_overrides_that_of_its_descriptor`.
