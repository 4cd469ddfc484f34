# Permissions were checked on stale attributes

- **Found by** the mount tester and the client-leads tester (models).
- **Symptom.** A former owner made root's file set-user-ID with `fchmod`, or took a directory back. A user opened and truncated a 0600 file
  on a mount where another process kept writing it. In a sticky directory, 6 to 17% of one user's new files were replaced by another's rename.
- **Cause.** Only the client checked, and then sent an unconditional change. On a mount the kernel checked against cached attributes. It
  refreshes none for a call by descriptor, and discards a reply if a write ends between the request and the reply.
- **Fix.** Mutations carry the ownerships and entries that permitted them, which the shard compares as it applies them. The mount repeats
  the kernel's check whenever the kernel can have a second ownership for a node, with the rules that libdcfs uses. `access` sends no request
  after its check, and a stale mode also gives a false `EACCES`. So root's mount pauses a file's writes until the kernel has the new mode.
- **Rejected.** Repeating every check in the mount. It needs the caller's groups and capabilities from `/proc`, which are wrong or hidden for
  some callers, and costs a read for each call. Checking the owner in the shard, which knows no capabilities.
- **Review.** The client-fixes tester (a model) broke the first fix twice. A refresh of the kernel's mode restored the trust in a check that had
  come before it, in 5 of 28 changes of owner. Only an `open` now trusts a refreshed mode. And user 0 was taken to have all capabilities.
- **Cost.** A rename between directories, or a removal in a sticky one, has up to
  two more lookups, usually from the cache. About 70 bytes for each inode that the kernel caches.
- **Tests.** `PreconditionTest` and `tests/cluster/test_permissions.py`, whose cases on former owners, modes and sticky directories fail without the fix.
