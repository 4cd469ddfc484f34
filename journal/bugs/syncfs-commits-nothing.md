# sync and syncfs commit nothing (open)

**Found by** an audit of the system calls, by a model.

**Symptom.** `sync` and `syncfs` succeed while writes to open files are buffered. A crash of the client within about a second loses them.

**Cause.** The kernel sends `FUSE_SYNCFS` only to virtiofs and, from Linux 6.18, to `fuseblk` mounts.

**What was tried.**

- A pending kernel change lets a privileged mount ask for the request with the flag `FUSE_HAS_SYNCFS`. A probe of `FUSE_INIT` on Linux 7.3
  shows protocol 7.46 without that flag, so code for it could not be tested. That is the fix, once a kernel offers it.

**What was rejected without a trial.**

- A `fuseblk` mount needs root and a block device for each mount, and changes the mount's type and source.
- `sync` waits for dirty pages, so the mount could keep one of its own dirty. That needs an open file, which makes `umount` fail.
- Committing each write before it returns is the mount option `sync`.

**Test.** `test_syncfs_commits_buffered_writes`, an expected failure.
