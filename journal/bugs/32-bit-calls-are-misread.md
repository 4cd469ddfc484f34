# The system calls of 32-bit programs were read as native ones (parts of L14 and O25)

- **Found by** testers and a developer (models).
- **Symptom.** A `pwritev` of 301 vectors that waited for a page tore a block (L14). Squashed root passed `access` and `chdir` (O25). `ftruncate` to the current size kept the modification time.
  By reading, a `rename` could also succeed twice, because the mount took it for another call.
- **Cause.** `/proc/TID/syscall` shows the numbers and registers of i386. A few inspections gave up if the stack pointer was below 4 GiB, and the others compared that number with those of x86-64.
- **Fix.** `get_system_call` converts the call once, for all inspections. The address of the process's initial stack decides, so the coroutines of a 64-bit program no longer count as 32-bit.
- **Cost.** One more read of `/proc` for each inspection of such a thread.
- **Regression**, found by the tester of the fix (a model). Without `O_LARGEFILE` the kernel ends a write at 2 GiB, and the mount wrote one more byte, or kept an append's lock. It now knows that limit.
- **Tests.** `test_32_bit_programs.py`.
- **Open.** ARM is not converted, because no machine could test it. Nor is a `sendfile` with a 32-bit offset.
