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

The second row is the search of `/proc`. `NS_MNT_GET_NEXT` and `listmount` would avoid it on recent kernels, but were not tried.

## Mount points that are files

`d_splice_alias` moves only directories, so a mount on a file cannot follow the rename of that file. Of the three outcomes above, only an error is neither a wrong answer nor an unmount. So the old name gives `ENOMEM`,
and so does any lookup of it that fails, as in an outage. `umount` gets the old node, because it could not reach the mount otherwise.

- The mount must know which inode the kernel has at each name, to tell a rename from a removal and to search `/proc` only when a reply would drop the entry of a file that still exists.
  `FileLocations` keeps a hash for each, also in the restart log.
- A lookup that fails in an outage does not ask whether the inode was removed, which would wait for the cluster a second time.

## Namespaces

A wrong guess was that a mount without `CAP_SYS_PTRACE` cannot see other namespaces. Only the link `ns/mnt` needs that right, and it served only to skip duplicates. The first mount id in `mountinfo` does that too.

A namespace that has no process in the mount's `/proc` is still not found. Linux 6.1 has no call that lists mount namespaces, and FUSE does not tell whether an entry is a mount point.

Tests: `tests/cluster/mount/test_nested_mounts.py`.

Namespaces without a process stay open. By a reviewer's (a model's) reading, `NS_MNT_GET_NEXT` and `listmount` can find them on 6.12, and `setns` on 6.1 those that a visible bind mount or descriptor pins.
