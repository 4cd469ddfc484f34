# `copy_file_range` discarded a store behind it

- **Found by** a tester (a model).
- **Symptom.** Another mount overwrote a page that a running copy had passed, and a mapping then stored to it. `msync` succeeded, and the store was gone.
- **Cause.** After the reply, the kernel truncates the cached pages of the whole range, even dirty ones.
- **Fix.** If the target has a handle that can dirty pages, the kernel copies by itself, through ordinary writes. A later such open ends the copy with a short count, and waits until its thread has left the call.
- **Cost.** A target that is open with `O_RDWR` is written 64 KiB at a time, through the source's page cache. `cp` opens it with `O_WRONLY`.
- **Test.** `test_a_copy_discards_no_store_to_a_page_that_it_has_passed`.
