# Resizes on two mounts raised SIGBUS below the smallest size

- **Found by** a tester (a model), before the release. The fix of L24 had caused it.
- **Symptom.** Two mounts extended a file and truncated it to 6,000 bytes. Accesses to offset 5,000 of a writable mapping raised `SIGBUS`.
- **Cause.** A read of the last page waited for a lowering, a local resizing request for a raise, and the raise for a thread that waited for that page. The mount broke this cycle by letting the raise overtake the thread. That thread could then discard stores, so the next fault had to fail.
- **Fix.** If the file may get stores, the read ends the cycle instead: a page fault is answered under the old size, and the raise keeps waiting for the thread.
- **Cost.** A cached read or splice in that cycle gets `EINTR`, which the kernel ignores for a read-ahead.
- **Remains.** The raise's wait still times out after 2 s in two cycles that [a trace has shown](#the-remaining-cycles-e80). A fault can then raise `SIGBUS`, so the bug is rarer but not gone: 1 signal in 180 s of the tester's workload, against 7 in 70 s before.
- **Rejected.** Answering reads that began before the lowering under the old size. In a trace, all 25 failed reads came after a raise instead.
- **Test.** `test_a_mapped_byte_below_each_size_stays_accessible_while_two_mounts_resize`, an expected failure. No test separates the two causes.

## The remaining cycles (E80)

A developer (a model) logged each wait of a raise that lasted 1.5 s. The thread was always the mount's own `statx`, which had lowered the size.

| That thread waits for | Which waits for | Which waits for the raise |
| --- | --- | --- |
| The lock of the last page | Its READ, which a local truncation delays until its reply | That truncation |
| The write-back of a dirty page | The kernel, which holds it back until that reply | That truncation |

The second row's last two columns are from reading. Letting the READ proceed in the first cycle was built and not kept. In runs of 25 s on a busy host, 3 to 7 truncations took 2 s instead of 7 to 15, but all of them were then in the second cycle, which such pages feed.
Only a reply ends that one, and a reply before the raise lets the kernel zero appended bytes.

Failed accesses did not get rarer either: 2 to 21 in a run, against 5 to 17. Those in the logs had a third cause. The test lets the kernel access the mapping, and `lower_for_pages` answers only a fault outside a system call while the size cannot be lowered.
Answering the others would give more callers the padded page of L51, a wrong answer instead of `EFAULT`.
