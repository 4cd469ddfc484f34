# A starved process that had read a file delayed other clients' appends (E81)

- **Found by** a tester (a model).
- **Symptom.** A process loaded the last page of a mapping, and then got no processor. Another mount's append waited about 20 s.
- **Cause.** `PaddedPages::wait_for_readers` waited for processor time of each runnable thread that had ever read a page of the file.
- **Fix.** It also reads the kernel stack of such a thread. One that was preempted outside a system call holds no page.
- **Cost.** Such an append takes 10 ms.
- **Remains.** A mount without `CAP_SYS_ADMIN` cannot read the stack, and a thread that was preempted inside any system call still counts.
- **Test.** `AReaderThatWasPreemptedOutsideItsCallDelaysNoRaise`.
