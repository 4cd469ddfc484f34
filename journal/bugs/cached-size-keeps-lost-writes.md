# The kernel's cached size kept an extension that was lost

- **Found by** the client tester (a model).
- **Symptom.** After a writer crashed, other mounts reported 100,100 bytes in `FIONREAD` for 100, and an asynchronous append landed at that offset.
- **Cause.** Watchers only ever raised their size between truncations, and nothing told them of a revoked write lease.
- **Fix.** A revocation makes every watcher read the size again. So do a failover, and a read that ends before the known size.
- **Rejected.** Raising the truncation count at the revocation. The other holders of write leases rely on it not changing.
- **Test.** `TheCachedSizeForgetsAnExtensionThatWasLost`.
