# An owner got `EACCES` through an overlay

- **Found by** the client tester (a model).
- **Symptom.** After another mount's `chmod 0700` of a directory in an overlay's lower layer, its owner could not enter it through the overlay.
- **Cause.** The mount repeated the kernel's check with the request's user, the overlay's creator, but with the capabilities that `/proc` shows for the calling thread.
- **Fix.** A request of user 0 whose thread has another user has all capabilities. The kernel has still checked the true ones against its cached mode.
- **Test.** `test_an_owner_reaches_its_directory_through_an_overlay_after_a_chmod_on_another_mount`.

**Rootless containers**, found by the tester of the late fixes (a model). Substituted credentials were recognized only for user 0. The root of the thread's user namespace now
counts too, for inodes whose owners that namespace maps. That user has those capabilities anyway when it enters the namespace.
`test_an_owner_reaches_its_directory_through_a_rootless_overlay_after_a_chmod_on_another_mount` is the test.
