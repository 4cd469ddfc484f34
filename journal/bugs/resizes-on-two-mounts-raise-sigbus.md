# Resizes on two mounts raised SIGBUS below the smallest size

- **Found by** a tester (a model), before the release. The fix of L24 had caused it.
- **Symptom.** Two mounts extended a file and truncated it to 6,000 bytes. Accesses to offset 5,000 of a writable mapping raised `SIGBUS`.
- **Cause.** A read of the last page waited for a lowering, a local resizing request for a raise, and the raise for a thread that waited for that page. The mount broke this cycle by letting the raise overtake the thread. That thread could then discard stores, so the next fault had to fail.
- **Fix.** If the file may get stores, the read ends the cycle instead: a page fault is answered under the old size, and the raise keeps waiting for the thread.
- **Cost.** A cached read or splice in that cycle gets `EINTR`, which the kernel ignores for a read-ahead.
- **Remains.** The raise's wait still times out after 2 s if the thread stays blocked on a page for another reason, which has not been traced. A fault can then raise `SIGBUS`, so the bug is rarer but not gone: 1 signal in 180 s of the tester's workload, against 7 in 70 s before.
- **Rejected.** Answering reads that began before the lowering under the old size. In a trace, all 25 failed reads came after a raise instead.
- **Test.** `test_a_mapped_byte_below_each_size_stays_accessible_while_two_mounts_resize`, an expected failure. No test separates the two causes.
