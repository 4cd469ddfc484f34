# A truncation returned before other clients saw it, or never took effect

- **Found by** a reviewer of the known limits, and the client tester (models).
- **Symptom.** While another mount read a file with dirty mapped pages, a quarter of the `ftruncate` calls returned before its `fstat` showed the size.
  If it also called `chmod`, `truncate` succeeded without an effect, and the file's descriptors failed.
- **Cause.** `fuse_do_setattr` blocks the file's write-backs until its reply, and the other client waited for those. So the mount answered early. The
  background request kept its preconditions on the mode.
- **Fix.** The kernel asks for `security.capability` before each truncation. The mount then writes back the writable pages, and delays new ones until the
  truncation's reply. An invalidation that was replaced no longer causes an early answer.
- **Cost.** That request inspects its thread if the file is open, and faults wait for truncations.
- **Regression**, found by the tester of the fixes (a model). Without the inspection, `fallocate`, which asks for that attribute too, took 250 ms and starved page faults:
  `test_an_allocation_drops_no_mapped_page`.
- **Variant.** If the truncation waits for the inode's lock, the lock's owner may wait for a delayed page, so the delay ends. Callers that cannot be inspected get no delay. The kernel does not
  repeat `ftruncate` after any error, and `fuse_dev_do_write` refuses `ERESTARTSYS`.
- **Tried** for that: `EINTR` in place of the early answer. It is honest only for a truncation that has not been sent, because one that was sent can still take effect. A build with counters
  ran the expected failure's workload: 53 of 104 truncations were answered early, 51 of them unsent, and 31 were then missed by the other mount's `fstat`. So half of the calls would
  fail, and the bug would remain for the others. It was not built further. **Untried:** delaying the early answer until the request has reached the shard, where later reads queue behind it.
  That only narrows the bug, because a page read can hold the file's mutex while it waits for the recall, and the watchers learn of the size later.
- **Fix of the variant.** The belief that a sent truncation cannot be withdrawn was wrong: a shard confirms that the call still waits before it logs a change that is over 25 ms old. The mount now
  withdraws the truncation, waits 50 ms for a result, and otherwise gives `EINTR`, which releases the write-backs too. Python's `ftruncate` repeats the call by itself. The early answer, the background
  truncation and the seven waits for it are deleted.
- **Tests.** `test_a_truncation_beside_a_write_and_a_recall_is_visible_when_it_returns`, which failed without that fix,
  `test_a_truncation_during_a_recall_is_visible_when_it_returns`, `test_a_truncation_during_a_recall_survives_a_change_of_mode`.
