# An unmount hung after the end of a mapping without a descriptor (E122)

- **Found by** a tester (a model), in the [first fix](unmount-waits-for-read-ahead.md) of this hang.
- **Symptom.** `umount` and the mount hung until the mount was killed.
- **Cause.** The end of a mapping sends no request that could wait for its read-ahead. The unmount waited for an invalidation, that for the page of a READ, and the event loop, in a later notification, for the unmount.
- **Fix.** A thread of the supervisor sends a notification for node 0 each second. Only the destruction of the superblock can make that sleep, and then nobody can use a page. The supervisor then fails the READs that the mount has read.
  If there is none, and no write-back either, it fails the queued requests.
- **Rejected.** Failing the READs of a closed handle: that of a page fault looks the same, and would raise `SIGBUS`. A descriptor that keeps the superblock during each notification: a detached mount cannot open one.
- **Cost.** One thread in the supervisor. Such an unmount takes up to 3 s.
- **Limits.** It needs `wchan`, so a kernel with symbols. From reading, before Linux 6.16 an invalidation can also wait for a write-back that has outlasted its mapping, which must not fail.
- **Test.** `test_an_unmount_waits_for_no_read_ahead_of_a_mapping_without_a_descriptor`.
