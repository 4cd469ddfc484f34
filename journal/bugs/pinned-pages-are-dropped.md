# A read into a mapping loses bytes if its pinned pages are dropped (L4, open)

- **Found by** a tester (a model).
- **Symptom.** An asynchronous read, or a direct read of another file system, fills a shared mapping. If the pages are dropped meanwhile, the bytes vanish, and `msync` succeeds.
- **Cause.** `invalidate_inode_pages2` ignores pins. It runs for each recall, and without any request for each `mmap` of the file.
- **Test.** `test_an_asynchronous_read_into_a_mapping_loses_nothing`, an expected failure.

## Why the mount can neither keep nor report the bytes

Compare a read that ends just before the drop, and stores the bytes that the page already had, with one that ends just after it. The mount gets the same requests with the same bytes, and only the second has lost data.
So it needs another view of the pin or of the page:

| Attempt | Result |
| --- | --- |
| Find the pin in `/proc` | Measured on Linux 7.3, with a shared page that io_uring had pinned: its entries in `pagemap` and `kpagecount` did not change, and `kpageflags` gained only the bit that any access sets. The pin counters of `/proc/vmstat` cover the whole host, and did not move at once. |
| Count dropped dirty pages, as for [a punch](punch-discards-store.md) | From reading: the page is clean when it is dropped, and dirtying it afterwards counts nothing. |
| Take a fault inside a system call for a pin | From reading: a page that is already mapped is pinned without a request, and no request shows the end of a pin. |
| Keep a reference to each writable page, and compare it after the drop | Not built. No page could be reclaimed, and nothing tells when the comparison is final. |
| Store the bytes through the caller's address space, as for [inspected reads](read-into-mapping-loses-bytes.md) | Not built. Once `io_submit` has returned, the buffer's address is a guess, and a wrong one would overwrite the program's memory. It does not cover other file systems. |
