# Which limits of a mount are the kernel's

## Problem

Several wrong answers of a mount were said to be impossible to fix in a FUSE daemon. Before they became specified behaviour, a tester (a model)
that had not written those proofs checked each against the kernel's source, and asked whether the daemon could return an error instead.
The mount that is described here is that of 0.2.2.

| Name below | Source |
| --- | --- |
| 6.1, 6.12 | Debian's 6.1.197 and 6.12.124 |
| Newer | Parts of `fs/fuse/dir.c` of mainline commit b2128290c299, and of `fs/fuse/file.c` of an Android tree that calls itself 7.3 (694de3372688) |

Linux 5.14 and 6.8 were not read. Only [the last table](#measurement-of-moved-directories) was measured. No alternative was built for this check.

## Confirmed

| Limit | Proof | Read in | Can the daemon give an error? |
| --- | --- | --- | --- |
| A directory's lock is local to its mount | `fuse_dir_operations` has neither `flock` nor `lock`, so `flock(2)` and `vfs_lock_file` lock the local inode. | 6.1, 6.12, newer | No. There is no request. |
| The position after an append can omit another client's append | `generic_write_checks_count` takes it from `i_size` before any request. `fuse_direct_io` adds the reply's count, and `fuse_send_write` rejects a larger one. `ksys_write` stores it after the reply. | 6.12; the count also in 6.1 | Yes, if the offset is not the true end. But that fails ordinary concurrent appends, because no reply restarts a write. |
| A store to a mapped page gets no check of space or locks | `fuse_page_mkwrite` sends nothing, and cannot fail. | 6.1, 6.12, newer | Not at the store. A failed write-back fails `msync`, for the stores of all processes alike. A failed page read gives `SIGBUS`, for loads too. |
| A store sets no modification time | `fuse_page_mkwrite` calls `file_update_time`, which `S_NOCMTIME` disables. Only `FUSE_WRITEBACK_CACHE` clears that flag, and it makes the kernel ignore the daemon's sizes. | 6.1, 6.12 | None is needed: mmap(2) allows any time until `msync`. |
| A read into a shared mapping can lose bytes | `invalidate_complete_folio2` ignores references, and `fuse_release_user_pages` then dirties a page that has left the file. Each recall does that (`fuse_reverse_inval_inode`), and each `mmap` of a `direct_io` descriptor (`fuse_file_mmap`). | 6.12; the invalidation also in 6.1 | Only by refusing writable shared mappings. No request or notification shows a pin. |
| A frozen mount gives old bytes and sizes | `filemap_fault`, `fuse_direct_IO`, `generic_copy_file_checks` and `FIONREAD` use cached pages or `i_size` without a request. | 6.12 | Not while every process that has the device is frozen. |
| A write has no call boundary | `fuse_write_in` has no call id, total length or last-part flag. A part of 256 vectors can be as short as 256 bytes. | 6.12 | Only by failing every write of that length or more that ends inside a block and cannot be inspected. |
| A late truncation of the page cache loses a store | `fuse_change_attributes_i` and `fuse_do_setattr` call `truncate_pagecache` after the reply, under no lock that a fault takes. | 6.12; the latter also in 6.1 and newer | Only by refusing writable shared mappings. |
| `getcwd`, `rename` and `link` answer from the kernel's tree | `getcwd` tests `d_unlinked`, `do_renameat2` compares the result of `lock_rename`, and `vfs_link` tests `i_nlink`. `__d_unalias` gives `ESTALE` if either of two locks is taken. | 6.12 | These are errors already. The daemon can [update the tree](#refuted-or-narrower-than-claimed). |
| `F_GETLK` cannot give the process id -1 | `convert_fuse_file_lock` looks the id up locally, which gives a process or 0. `fuse_lk_fill` does not mark open-file-description locks. | 6.12, newer; the former also in 6.1 | Yes, but 0 is the better answer, also for another host's lock, whose id can name an unrelated local process. |
| A mutex in a mapped file hangs across mounts | `union futex_key` names the local inode, and FUSE has no request for a futex. `kernel/futex` was not read. | 6.12 | Only by refusing writable shared mappings. |

## Refuted, or narrower than claimed

| Wrong answer | What the kernel allows | Cost |
| --- | --- | --- |
| A truncation returns before other clients see it | `fuse_set_nowrite` does block write-backs until the reply. But an error reply releases them too (`fuse_do_setattr` in 6.1, 6.12 and newer), so the early success is the daemon's choice. | The call fails. The truncation must be withdrawn, or end before the file's next change. |
| A lookup of a moved directory's old name unmounts the file systems inside it, and breaks `getcwd` | `ENOENT` leads to `d_invalidate`, but `EINTR` and `ENOMEM` do not (`fuse_dentry_revalidate` in 6.1, 6.12 and newer). A lookup of the new name, which the daemon can make itself, moves the entry with its mounts (`d_splice_alias`). | The daemon must find the new path. Unless it has done so beforehand, one call fails. |
| A moved directory's lock excludes nobody on its own mount | The daemon causes this by answering with a second node. Without that, the call gets `ESTALE` (6.12). | False errors during concurrent renames. |
| A cached `read` returns the last page padded with zeros | `filemap_read` does take the page before the size (6.12). But with `FUSE_DIRECT_IO_ALLOW_MMAP`, no descriptor needs cached reads. The limit is the kernel's only without that flag, and where `fuse_splice_read` ignores `direct_io` (newer). | Slower repeated reads of mapped files. |
| A read into a mapping loses bytes when attributes are read | `fuse_change_attributes_i` drops the pages after a new time only with `FUSE_AUTO_INVAL_DATA`, and after a new size only without `FUSE_EXPLICIT_INVAL_DATA` (6.12). | The former flag also makes cached reads wait for a paused mount, so this needs the row above. |
| A failed asynchronous write extends the file | Parts run in parallel only with `FUSE_ASYNC_DIO`. Without it, `fuse_direct_io` stops at the first failure and returns a short count, and the submitting thread waits in the call, where it can be inspected (6.12). | `io_submit` becomes synchronous, for reads too. |
| A running mount keeps an old size | `fuse_do_setattr` always applies the reply's size (6.1, 6.12, newer), even over a later `FUSE_NOTIFY_STORE`. A mount that is cut off can answer its own `GETATTR` with another file type: after `fuse_make_bad`, asynchronous reads give `EIO`. `FIONREAD` still answers. | A bad inode fails all its descriptors until they are closed, and its dirty pages are lost. |
| A mount that is cut off with over 8 GiB cached shows old bytes | Only the time for the invalidation is the kernel's. The lease's length and the amount that is cached are the daemon's. | A longer lease, or a smaller cache. |
| Stores are lost on a full cluster | Each page is read before its first store, so the daemon could reserve space then. | Loads through writable descriptors would reserve space too, or get `SIGBUS`. |

Two more findings:

- In 6.1 and 6.12, **any** error of a repeated lookup other than `EINTR` and `ENOMEM` invalidates the entry. So an `EIO` during an outage unmounts nested file systems there.
- `fuse_reverse_inval_inode` discards the result of the invalidation (6.12). A successful notification does not prove that a page whose write-back failed is gone.

## Measurement of moved directories

A minimal FUSE server on Linux 7.3 moved a directory that contained a `tmpfs` mount to another parent. Each row ran once.

| Lookups afterwards | Nested mount |
| --- | --- |
| Old name (`ENOENT`), new name | Gone |
| New name, old name (`ENOENT`) | Moved |
| Old name (`EINTR` or `ENOMEM`), new name, old name (`ENOENT`) | Moved |
| No move; one lookup gets `EIO` or `ESTALE` | Kept. The sources that were read predict otherwise, so tests on this kernel cannot show that loss. |

## Limits that are not the kernel's

| Behaviour | Verdict |
| --- | --- |
| A failed asynchronous write leaves some of its parts | Within the promises, while each block stays whole. write(2) allows it only for direct I/O, which is the only case in 6.1 and 6.12. The newer kernel also sends other asynchronous writes in parallel. |
| A failed asynchronous write truncates another client's append | A defect, because synced data is lost. `fuse_do_truncate` ignores errors, so the daemon can refuse each such truncation that it cannot attribute to an `ftruncate`. |
| Two replicas are rolled back while a third is absent | Three faults, so durability is not promised. An error is promised instead of old data, and is due wherever a surviving disk shows the rollback. If whole machines are rolled back, the state equals a power cut with one lost server, in which the cluster must work. That case needs the stated assumption that `fsync` is durable. |
| libdcfs aborts on an exhausted heap | A client's crash. It loses only unsynced writes. |
| A `fork` of over 17 s, or over 3 s with a failover, loses locks and unsynced writes | No wrong answer, because the client gets `EIO`. The first is a paused client. In the second, one tolerated server fault causes the error, so it remains a known issue. |

## Second check: pages, sizes and leases

Another model, which had written none of the proofs above, checked these in the source of 6.12.124 against the mount of 0.3.0.

| Claim | Verdict |
| --- | --- |
| A read into a mapping loses bytes in a recall | **Confirmed.** `invalidate_complete_folio2` tests only the dirty bit. The mount sees the write-back, but `fuse_get_user_pages` pins before any request, so it cannot tell which one to fail. |
| The same when the file is mapped again | **Confirmed** for `direct_io` descriptors: `fuse_file_mmap` drops all pages. Without that flag, `fuse_perform_write` would put bytes into the page cache before the mount has their lease or an append's offset. |
| The same when attributes are read | **Refuted**, and [fixed](bugs/read-into-mapping-loses-bytes.md) without a change of the connection's flags. |
| A cached read returns padding | **Narrower.** Each `read` announces its thread with `GETATTR`, so [a raise can wait for it](padded-pages.md). A splice of cached pages sends nothing. |
| The size stays old during a write | **Narrower.** `fuse_write_update_attr` can set the old end once more, but the mount can lower it again, and withhold the last page until then. |
| The size stays old during a truncation | **Confirmed** for `FIONREAD`. `FUSE_I_SIZE_UNSTABLE` discards all other replies, so of two mounts that shrink a file at once, one must return first. The only error would fail an ordinary concurrent `O_TRUNC`. |
| A mount that can read no descriptor cannot lower a size | **Refuted** while it has a path: `fuse_iget` applies the attributes of any lookup. |
| A process that has lost a lock stores to a page that another has loaded | **Confirmed.** `fuse_page_mkwrite` sends nothing and cannot fail, and a write-back names no process. An error is possible only for all processes that map the file: it would discard the stores of those that have lost nothing, whether or not the holder has stored. |
| A write-back breaks an `F_SETLEASE` lease | Not checked in the source, and no wrong answer. The alternative, dropping the pages, can lose pinned ones. |
