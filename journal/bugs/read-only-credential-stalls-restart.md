# A restart with a read-only credential left the caches off

- **Found by** a tester (a model), on real processes.
- **Symptom.** `stat` was 11 to 16 times as slow, and a change that had been in progress waited 25 s.
- **Cause.** The successor fenced its predecessor's requests with `AllocateStripeIds`, which such a credential may never send.
- **Fix.** It releases a lock of an inode that does not exist, which every credential may.
- **Tests.** `test_a_read_only_credential_can_fence_the_requests_of_a_crashed_mount`.
