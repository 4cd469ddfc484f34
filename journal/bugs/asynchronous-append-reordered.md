# The parts of one asynchronous append were stored out of order

- **Found by** a fault tester (a model).
- **Symptom.** One io_uring write of 2 MiB or more with `O_APPEND` was stored with its parts reordered, in 14 of 23 tries, on one mount with
  no fault.
- **Cause.** The kernel sends all parts of an asynchronous write at once, and each went to the end of the file whenever it ran.
- **Fix.** The parts of an append are applied in the order of their arrival, and hold the end of the file in between
  ([mount.md](../../docs/design/mount.md#calls-that-the-kernel-splits-inside-a-block)).
- **Test.** `test_the_parts_of_an_asynchronous_append_stay_in_order`.
