# File systems that are mounted inside a moved directory

## Problem

After another client had renamed a directory, a lookup of its old name unmounted every file system inside it, and later writes went to dcfs without an error. A tester (a model) showed it with a `tmpfs`.

`fuse_dentry_revalidate` (fs/fuse/dir.c, 6.12) has three outcomes. The same node continues the walk, which would be a wrong answer. `EINTR` and `ENOMEM` fail the call. Any other reply leads to `d_invalidate`,
which calls `detach_mounts`. `lookup_fast` has taken the entry before it asks, so moving the entry during that request does not save it.

## Options

| Option | Verdict |
| --- | --- |
| Mount the file system again afterwards | Writes in between go to dcfs, and it needs to enter other namespaces. Not built. |
| Move the entry before the other client's rename returns | The recall precedes the rename, so the new name is unknown, and a paused mount misses it. Not built. |
| Move it at the lookup, and answer `EINTR` | Safe, but one call fails. It is the fallback. |
| **Move it at the GETATTR of its parent** | Chosen. With `default_permissions`, a path walk sends that request before it takes the entry, so no call fails. |

The mount moves an entry by looking up its new name itself. That alone fails for two exchanged directories, because each new name is the other's entry. So it first looks up a temporary name in
the old parent, for which `__d_unalias` needs no lock. If the second step fails, the entry keeps that name until the next walk through the parent.

- A thread can take the entry, and send its LOOKUP only after the move. So a former name gives `EINTR` to each thread that has sent no request since.
- The first version trusted the mount table alone, and a tester (a model) lost the mount after 88 to 729 renames beside three listing threads. By reading, the kernel can apply a reply after the table was read, so a location now stays
  protected until its thread has used the reply. The mount's own lookups were also exempt from the previous rule.
- A directory above a mount point never gets an alias, because a walk through the alias would miss the mount. Its calls can get `ESTALE` instead.
- The move can need a directory lock that the waiting thread owns. The wait therefore has a timeout, which only selects the fallback.

## Finding the mount points

`poll` on `/proc/self/mountinfo` reports changes of the mount's own namespace, for one system call in each GETATTR of a directory. Nothing reports a new namespace, and an open `mountinfo` would keep
a container's mounts alive. So the other namespaces are read only when a reply would move or drop the entry of a directory that still exists, and their first lookup takes the fallback.

Medians in three alternating runs, on a host with 900 processes and a load average of about 95 on 32 cores:

| Call | 0.3.0 | This design |
| --- | --- | --- |
| `stat` of a path with two names, µs | 35, 48, 35 | 36, 36, 36 |
| First `stat` of a cached directory that another mount has renamed, ms | 1.0, 1.2, 1.7 | 15.2, 13.4, 10.9 |

The second row is the search of `/proc`. Recent kernels [avoid it](#namespaces).

## Mount points that are files

`d_splice_alias` moves only directories, so a mount on a file cannot follow the rename of that file. Of the three outcomes above, only an error is neither a wrong answer nor an unmount. So the old name gives `ENOMEM`,
and so does any lookup of it that fails, as in an outage. `umount` gets the old node, because it could not reach the mount otherwise.

- The mount must know which inode the kernel has at each name, to tell a rename from a removal and to search `/proc` only when a reply would drop the entry of a file that still exists.
  `FileLocations` keeps a hash for each, also in the restart log.
- A lookup that fails in an outage does not ask whether the inode was removed, which would wait for the cluster a second time.

## Namespaces

A wrong guess was that a mount without `CAP_SYS_PTRACE` cannot see other namespaces. Only the link `ns/mnt` needs that right, and it served only to skip duplicates. The first mount id in `mountinfo` does that too.

Release 0.4.0 read one `mountinfo` for each process. It missed a namespace that only a bind mount, a descriptor or a thread other than the first keeps alive. There are now two methods:

- From Linux 6.12, `NS_MNT_GET_NEXT` and `NS_MNT_GET_PREV` list the namespaces, and `listmount` and `statmount` read them.
- If one of those fails, or the mount lacks `CAP_SYS_ADMIN` in the initial user namespace, it also searches all threads and descriptors. It enters each namespace with `setns` on a new thread, and follows the bind mounts of namespaces there.
  It opens those with `RESOLVE_CACHED`, because a path through dcfs would deadlock, and one through another user's FUSE mount could hang.

First `stat` of a cached directory that another mount has renamed, on Linux 7.3 with 506 processes, 919 threads and a load average of 28. Medians of 15 calls in three alternating runs:

| Method | ms |
| --- | --- |
| 0.4.0 | 9.6, 10.7, 10.5 |
| `listmount` | 3.5, 3.7, 4.1 |
| The search, forced by a seccomp filter | 71.0, 74.6, 75.9 |

So older kernels pay seven times as much, once for each cached entry that another client renames. A cache of the result would miss new namespaces, which nothing reports. No older kernel was run.

Two tests of mounts on files failed at first, because the `unshare` of a concurrent test had copied their mount, and dcfs rightly kept protecting the copy. Release 0.4.0 does the same. Each test now has its own namespace.

## What Linux hides

From the sources of 6.1 and 6.12. A non-author (a model) has confirmed the callers of `mnt_ns_tree_add` and the last point in 6.12. The rest has had no second check.

- `ns_ioctl` (fs/nsfs.c) of 6.1 has no request that leads to another mount namespace. `setns` needs a descriptor of the namespace or of one of its processes.
- In 6.12, `__lookup_next_mnt_ns` (fs/namespace.c) silently skips each namespace in which the caller lacks `CAP_SYS_ADMIN`. `mntns_install` needs that and `CAP_SYS_CHROOT`, and moves the root to the topmost mount on `/`.
- Only `copy_mnt_ns` and `init_mount_tree` call `mnt_ns_tree_add`. So the anonymous namespace of `open_tree` is not listed, and `mntns_install` refuses it.
- FUSE reports a mount point in one place: `fuse_reverse_inval_entry` gives `EBUSY` for `FUSE_NOTIFY_DELETE`. It has called `d_invalidate` before, which unmounts.

The mount therefore cannot give an error for hidden mounts alone. It could treat every cached entry as a mount point, but then the old name of each file that another client renames would give `ENOMEM`
until the kernel evicts it. It does so [for directories while it finds a hidden copy of itself](bugs/rename-unmounts-hidden-file-system.md).

Tests: `tests/cluster/mount/test_nested_mounts.py`.
