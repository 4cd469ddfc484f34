# sync and syncfs committed nothing

**Found by** an audit of the system calls, by a model.

**Symptom.** `sync` and `syncfs` succeeded while writes to open files were buffered. A crash of the client within about a second lost them.

**Cause.** The kernel sends `FUSE_SYNCFS` only to virtiofs and, from Linux 6.18, to `fuseblk` mounts (`fuse_fill_super_common`).

**Fix.** There, a mount by root is a `fuseblk` mount on an empty loop device, which clears itself. It writes back the stores to mappings, which the kernel
only starts, and commits all files. `syncfs` reports a loss that no other call has reported, once. The source in the mount table stays the configuration file,
because `mount -a` compares it: a thread with a root directory of its own mounts a device node of that name.

**Cost.** The type is `fuseblk.dcfs`, and each mount uses a loop device. `sync` on the host, and the last `umount` (`FUSE_DESTROY`), wait for a paused mount.

**Regression**, found by the tester of the fixes (a model). A killed mount that was the last user of its mount namespace, as in a container, left an unkillable
process: `do_exit` ended the mount, which sent `FUSE_DESTROY`, before it closed `/dev/fuse`. Each descriptor table with the device now holds the namespace too, so the
mount ends after the connection: `test_a_killed_mount_that_ends_its_mount_namespace_exits`.

**Fix for older kernels.** `sync_filesystem` ends with `sync_blockdev`, and `sync` with `sync_bdevs`. So the loop device gets a backing file on a second FUSE connection, and the mount
commits before it answers a write to it.

- A page that is dirty only while writes are buffered would need a system call in the write path, and would miss stores to mappings. One page is always dirty instead, and the mount dirties the next one
  before it begins a commit. A call therefore finds either a dirty page or a write-back whose commit has not begun. The cost is one commit every 30 s.
- The next page must be in another folio: `syncfs` holds a folio's lock while it waits for that folio's write-back.
- The first version passed on Linux 7.3 and could not mount on 5.10 under QEMU, which sizes a loop device by the file's cached size without asking for it.
- The last close of the device writes the page too, so a killed process would wait for itself. The second connection is therefore in a thread with its own descriptor table.
- Many of those kernels send the `RELEASE` of a `fuseblk` mount synchronously, from the thread that drops the last reference. That is the event loop if its reply completes an `io_submit` call
  on a closed descriptor, or if it reads `/proc/TID/status` of an exiting process. Replying from workers would slow `O_DIRECT` and miss the second case. `ReleaseResponder` reads the requests while the loop is blocked.
- `FUSE_SYNCFS` stays in use where it exists, although one mechanism would be less code. `sync_blockdev` reports an error by testing and clearing one bit, so of concurrent calls only one gets it,
  and the loop device turns `ENOSPC` into `EIO`.

**Concurrent calls**, found by a tester (a model). With the loop device, 6 of 12 threads had `syncfs` succeed for bytes that a killed mount had lost. The call has a second source of errors, `s_wb_err`, which each
open file description sees once (`SYSCALL_DEFINE1(syncfs)` in fs/sync.c). The loop device's error goes to the superblock of the block devices instead. For FUSE only `mapping_set_error` sets it, chiefly from `fuse_writepage_end`.
So before the device's write fails, the mount dirties a page of a hidden file and fails its write-back. After the mount's death the supervisor does that, while it keeps the device's write pending.

- Threads that share one open file description get one error between them, as on ext4: `errseq_check_and_advance` has one cursor for each.
- After a lazy unmount no path leads to the hidden file, and 5 of 6 calls succeeded. A descriptor of the mount's own would make `umount` fail, and a clone from `open_tree` would keep the superblock alive.
  But each caller of `syncfs` has a descriptor. The mount or the supervisor duplicates one with `pidfd_getfd`, and opens the root directory by its handle.
- If the supervisor is killed too, no process is left to record the error. A page that is dirty beforehand would do it, but its mapping would make `umount` fail, or keep the superblock alive. That was not built.
  A write-back that stays pending would fail when the connection ends, but nothing orders that before the end of the device's connection, and without copied pages its `munmap` waits for it.

**Root without a block device** silently got the type `fuse`. Without `CAP_MKNOD` or `CAP_SYS_CHROOT` it now mounts the loop device under its own name. Without a loop device it refuses to start, unless it has `-o unprivileged`.

**With `-o unprivileged` and no loop device**, the calls cannot commit. A second model checked the argument against 6.12. No request reaches such a mount, so it cannot answer the call with an error either.

- In 6.1 and 6.12, `sync_filesystem` (fs/sync.c) has three steps. `fuse_sync_fs` returns 0 unless `fc->sync_fs` is set, `sync_blockdev` has no device, and `sync_inodes_sb` writes only dirty inodes.
  It does not wait for the daemon either, because the write-back of a page ends once FUSE has copied it.
- `s_wb_err` could give an error, but only if it is set before the call, and so at each buffered write. Nothing clears it after the commit, so `syncfs` would also fail when all data is durable. That was not built.
- `FUSE_HAS_SYNCFS` (protocol 7.47) will make the loop device unnecessary for root. Linux 7.3 offers 7.46, so code for it could not be tested.
- A dirty page of the mount's own does not help: `sync_inodes_sb` does not wait for a superblock with `SB_I_NO_DATA_INTEGRITY`, which FUSE sets. An inode
  becomes dirty only with the write-back cache, under which the kernel ignores the sizes in replies.
- From reading only: `generic_file_direct_write` also dirties an inode if its size falls between the reply and that function's comparison. `syncfs` would then send a `SETATTR`. The mount would have to stage that race
  after every commit, and the result of the request does not reach the caller. That was not built.

So such a mount leaves nothing for them to commit: it defaults to `sync` and `readonly_mmap`. Release 0.4.0 rejected that for its cost, which left a silent loss as the default.
Three alternating runs with one writer, 12 local servers on tmpfs, and a load average of 28 on 32 cores, each including `close`:

| Workload | `-o async` | Default |
| --- | --- | --- |
| 500 writes of 4 KiB, calls/s | 5,497, 7,947, 9,793 | 363, 342, 335 |
| 64 writes of 1 MiB, MiB/s | 214, 1,112, 774 | 122, 98, 110 |
| 100 new files of 4 KiB, files/s | 167, 194, 132 | 183, 138, 160 |

- `sync` alone misses stores to mappings. Committing each write-back would not help, because `syncfs` does not wait for its reply. Refusing the mapping is the only error that the kernel allows.
- An explicit `sync` or `async` keeps its meaning of 0.4.0, so no new option is needed, and one line of `fstab` serves both releases.
- The kernel fixes the mapping mode at `FUSE_INIT`. A successor that applied its own default would ignore the dirty pages of a mount from 0.4.0. So the mode is in the saved request, which both releases read.
- The other tests of `-o unprivileged` run as root with a loop device, so their mounts are unchanged. The benchmarks pass `async`.

**Tests.** `test_no_loop_device.py` in `tests/cluster/mount`, and `test_syncfs.py` with and without `-o loop_syncfs`. Those of a commit, a loss, the last reference and a killed mount also passed on Linux 5.10 under QEMU.
