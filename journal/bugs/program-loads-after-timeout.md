# A static program, or a library on a mount that may not trace, took 2 s to load

- **Found by** a tester (a model).
- **Symptom.** Each `execve` of an uncached static program took 2 s, and so did each library without `CAP_SYS_PTRACE`.
- **Cause.** The read of the header ends inside a block and cannot be inspected, so it kept a range lock. The same thread's page fault waited for that lock until its timeout.
- **Fix.** A page read under the read lease no longer waits for the range lock of a read. `execve` also reads through the page cache.
- **Cost.** None.
- **Remains.** The wait for the range lock of an uninspected write, and that of a file that is open with `O_RDWR`.
- **Test.** `test_loading_a_program_waits_for_no_timeout`.
