# One `EAGAIN` completion failed a drive

- **Found by** a tester (a model), from reports of liburing's users, and then with an injected completion. No kernel that produces it was run.
- **Symptom.** A write took the drive `out`. A read counted an intact piece as corrupt, and started a scrub of the whole drive.
- **Cause.** Only reads and writes were repeated, and only after `EINTR`. A transfer of less than a block counted as the end of the file.
- **Fix.** Every operation is repeated after `EAGAIN`, `EINTR` or `ECANCELED`, with `IOSQE_ASYNC`, and from its second failure after 1 ms. Only a count of 0 is the end of the file.
- **Test.** `TransientCompletionTest`, for `EAGAIN` and short counts.
