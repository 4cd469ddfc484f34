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

With all five steps, the second row had no zeros in 30 runs of 6 s. **The last row is still open:** 2 of 20 such runs had some, and those were not traced.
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

## Replies from before the first writable page

A read into a mapping beside `link` lost bytes in 12 of 200 runs, and in none of 200 with a page loaded beforehand. Replies are now protected while the file has any writable
handle, and 0 of 200 runs fail. That adds a notification to each `stat` of such a file, whose cost was not measured.
