# Discarding freed extents

**Problem.** Block devices never got a discard, so a used flash drive stayed full for its controller. The effect on real flash was not measured: the tests use loop devices.

| Question | Options | Choice |
| --- | --- | --- |
| How is a discard kept away from new data? | Taking the extent from the allocator meanwhile would make a nearly full drive refuse writes, and change its reported usage. | It stays allocatable. An allocation cancels its pending discards, and its write waits for one that is in flight. |
| Which call? | `fallocate` through io_uring writes zeros, which not every device can do cheaply. io_uring's own discard needs Linux 6.12. | `BLKDISCARD` on a worker thread. Its descriptor keeps the exclusive claim, so a discard cannot outlive a reopening. |
| What about discards that a crash interrupts? | Storing them needs a new record. | All free space is discarded after each opening, which also covers a used device after `erase-drive`. Not with a damaged journal, whose lost records may return. |

An extent is queued when the allocator frees it, which is after its release is durable and its reads have ended. A record that is lost later can therefore bring back
a piece whose blocks were discarded. Its checksums show that, as they do for blocks that were reused.

**Tests.** `DiscardTest`, `PowerLoss.DiscardsDestroyNoPiece` and `test_the_space_of_a_deleted_file_is_discarded`.
