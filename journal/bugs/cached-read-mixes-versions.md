# `read` of a file that had been mapped mixed versions or ended early

- **Found by** a tester (a model).
- **Symptom.** Beside an extending write, 20 to 60% of the reads returned the new bytes with the old length. Others ended at a page boundary, or gave `EINTR`.
- **Cause.** A file that had been mapped was opened without `direct_io`, so that its pages survived the next `mmap`. A read through the page cache takes the size and the page at different times.
- **Fix.** Wherever the kernel can map a file with `direct_io`, each handle has that flag. Only the handle of `execve` does not: no application reads it.
- **Cost.** Each `mmap` drops the file's pages, also that of a shared library. A tester measured 70 ms instead of 1 for mapping a file again.
- **Other mounts.** Before Linux 6.6 and with `readonly_mmap`, `read` must use the page cache. That has [its own fix](cached-read-cuts-new-block.md).
- **Test.** `test_a_read_of_a_file_that_was_mapped_has_the_size_of_its_version`.
