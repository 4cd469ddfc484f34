# Zeros from the page cache beside truncations

## Problem

After another client's shrink, the kernel could keep its old size during a write or a truncation on this mount. That was listed as a stale size. A test showed wrong bytes too:
one process appends 1,000 nonzero bytes, one truncates to 5,000, and two on mount A read the file with `sendfile` and `pread`.

The table counts the reads that returned zeros in 4 s, one run of the release and the range over two or three runs of each step. The machine's load average was about 50.

| Appender, truncator | 0.3.0 | Steps 1 and 2 (one run) | Steps 1 to 4 |
| --- | --- | --- | --- |
| A, A | 112 | 0 | 0 |
| A, B | 178 | 68 | 2 to 123 |
| B, A | 95 | 1 | 0 |
| Both on both | 1,105 | 0 | 0 to 1 |

With all five steps, the second row had no zeros in 30 runs of 6 s. In the last row, 2 of 20 such runs had some, until [steps 6 to 10](#reads-that-block-a-change-of-the-size).
`test_cached_reads_return_no_padding_beside_appends_and_truncations` covers the first three rows, and allows none.

## Causes and fixes

Each cause was found in a trace of the mount's replies and notifications around the first wrong read.

| Step | Cause | Fix |
| --- | --- | --- |
| 1 | The mount gave up lowering the size after eight attempts, and then answered a short read of pages. | The read releases its range and waits for the lowering. Other clients go on early only during a truncation, an allocation or a copy. |
| 2 | This mount's truncation zeroed the tail of a cached page under a reader. An append that began before a shrink raised the size beyond the file's end. | The page is dropped before either reply, and read again only under the right size. |
| 3 | The thread that lowers the size waits for the lock of the last page, and then zeroes bytes that were appended meanwhile. | A raise waits for that thread. A read-only page no longer waits for such a raise: it is answered, and dropped before the size grows. |
| 4 | A reader takes the page, starts a read-ahead, is descheduled, and then reads a larger size. | A raise waits until each runnable reader of the file has had 2 ms of processor time. |
| 5 | After its reply, a write drops the pages of its range, and only then sets the size. So it undid a lowering that had been confirmed. | The size is lowered again after that thread. |

## Wrong guesses

- I took a thread that is no longer runnable for one that has set the size. That holds for `SETATTR`, but not for a write (step 5).
- I took a writer that waits for a page, while no page of its range is being read, to be in its next call. That read can still be in the kernel's queue, which gave zeros in 4 of 10 runs of 6 s. The mount now empties the queue first.
  Or another waiter has got the page first, as in 5 of 20 runs with both mounts truncating. So the writer also counts as unfinished while no page at all is being read.
- With step 3's wait alone there were no zeros, but every run stalled for 2 to 6 s: the raise waited for the thread, that for a page, and its read for the raise.
- The reply to the mount's own `statx` could raise the size past all these waits. It is now capped, and skipped if the cached size is small enough.

## Cost

- An append waits 2 ms or more while a thread that has read the file's last page is runnable. In the first row, the appender made 247 to 330 rounds instead of 385.
- If a truncation waits for the very page whose read waits for it, that read fails after eight attempts. A page fault is answered instead, because an error would be `SIGBUS`.
- A writable page still waits for the raise, because a write-back of a page that the kernel has zeroed would destroy data.

## Reads that block a change of the size

Two defects remained: the last row, and all rows if a writer has the file open with `O_RDWR`, for which steps 2 and 3 were skipped. Steps 6 to 9 came from reading the mount's code against
the source of Linux 6.12.124, and step 10 from a trace.

| Step | Cause | Fix |
| --- | --- | --- |
| 6 | A read was answered if the writer of step 5 waited for its page, "because the writer drops the page before it raises the size". But the reader keeps its reference, and reads the size afterwards. | The read fails with `EINTR`, which unlocks the page. The guesses about the call in which a writer waits are gone: any wait for a page counts as unfinished. |
| 7 | A raise cannot wait for a thread that zeroes a writable page, because that thread can wait for write-backs. | The read of the page waits for the thread instead, and fails in the same way if it blocks it. |
| 8 | A truncation blocks write-backs, so the mount could not wait for the invalidation of a writable page before its reply. | It waits only until the invalidation has ended or is blocked. A blocked one keeps the page locked until it has dropped it. |
| 9 | A reply to `SETATTR` with another client's larger size raised it without a wait for readers, and `fuse_do_setattr` then zeroes the added range. | The mount raises the size first, and step 7 covers that thread. |
| 10 | A read waited for a lowering while this mount's own truncation was committed. It then recorded its old end as the size under the new truncation count, so the client's own size was wrong. | The read is repeated if the truncation count has changed. |

Runs of 3 s with two `sendfile` readers and one `pread` reader, half of them confined to one core:

| Runs with zeros | Before | After |
| --- | --- | --- |
| Both mounts append and truncate | 9 of 124 | Steps 6 to 8: 2 of 160. With step 9: 6 of 104, at a load average of 100. With step 10: 0 of 260, at 25 to 70. |
| Writers with `O_RDWR`, the first table's four rows | 9 of 12 | 0 of 8 |

I took the first 60 clean runs for a fix, and then guessed step 9 instead of tracing. The trace failed only once the mount, too, was confined to one core.

No caller saw `EINTR` in these runs, because the kernel repeats a failed read-ahead as a read of one page. The tests are
`test_cached_reads_return_no_padding_while_two_mounts_shrink_a_file` and `test_cached_reads_of_writable_pages_return_no_padding`.

**Rejected:** failing the read of a writable page also while a raise waits for a thread that needs that page. Stalls of 2 s remained in 7 of 16 runs, and `sendfile` gave `EINTR` in 15.

## What the mount cannot prevent

These proofs hold for descriptors that use the page cache. A reviewer (a model) found that on 6.12, `FOPEN_DIRECT_IO` on every descriptor would avoid all three cases, at the cost of cached reads.
That was not built, and does not help `sendfile` on newer kernels.

| Case | Proof in 6.12.124 |
| --- | --- |
| A `sendfile` thread that has never sent a request is descheduled during an append | `filemap_splice_read` takes references to cached pages, and then calls `i_size_read`. It sends no request and takes no lock, and an invalidation ignores references. `fuse_notify_store` raises the size before it copies, so the mount cannot fill in the page first. |
| A known reader gets no processor for 3 s | The same order in `filemap_read`. No error reaches that thread, and `/proc` does not show where a runnable thread is. A longer wait would give all other readers an old size after the appender has returned, whenever any earlier reader starves. |
| A page fault loads the page in step 6 or 7 | `filemap_fault` turns every error into `SIGBUS`. Once the page is valid, a concurrent `sendfile` takes it without a request. A request does not say whether it is for a fault, so a caller that cannot be inspected is answered too. |

## Replies from before the first writable page

A read into a mapping beside `link` lost bytes in 12 of 200 runs, and in none of 200 with a page loaded beforehand. Replies are now protected while the file has any writable
handle, and 0 of 200 runs fail. That adds a notification to each `stat` of such a file, whose cost was not measured.
