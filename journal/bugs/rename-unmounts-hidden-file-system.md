# A remote rename unmounted a file system in a detached tree (L43, partly open)

- **Found by** a tester (a model).
- **Symptom.** A tree from `open_tree` had a `tmpfs` inside dcfs. Another mount renamed a directory above it, the old name was looked up, and a new file then went to dcfs.
- **Cause.** Linux lists the mounts of no such tree, so the mount answered `ENOENT`, which [unmounts](../nested-mounts.md).
- **Fix.** Before a reply moves or drops the entry of a directory that still exists, the mount searches the descriptors of root's processes that have used it for the `O_PATH` root of a mount of its own that no namespace has. If it finds one, it treats that directory as a mount point.
- **Cost.** That lookup reads each of those descriptors, about 5 µs each. With such a mount, the first lookup of each old name gives `EINTR`.
- **Regression**, found by the tester of the fix (a model). Any user's descriptor on a lazily unmounted bind mount first counted too, and the protected directories accumulated: `test_a_lazily_unmounted_bind_mount_fails_no_lookup`.
- **Rejected.** Treating every moved directory so. Either each first lookup of an old name fails, or each walk through a changed directory checks all its cached subdirectories.
  Searching all processes made `test_mkdir_finds_directories_that_keep_moving` take 73 s instead of 7, and 20 s if the search was skipped while the host had allocated no mount id.
- **Test.** `test_a_nested_mount_in_a_detached_tree_follows_remote_renames`.
- **Open.** A tree that only a socket, another process or a descriptor of another file system keeps, a mount on a file, and the namespaces that a container cannot see. No request or notification shows a mount point without unmounting it.
  `test_a_hidden_nested_mount_follows_a_remote_rename` is an expected failure.
