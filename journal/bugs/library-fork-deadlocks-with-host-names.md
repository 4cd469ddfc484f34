# `fork` hung for good if the servers had host names

- **Found by** the client tester (a model). The tests use numeric addresses, which hid it.
- **Symptom.** A job that started a pool of forked workers hung in `fork` while its client was opening a connection.
- **Cause.** The cache of host addresses registered its fork handler after that of libdcfs, so it locked its mutex first. libdcfs then waited for an event loop that needed the mutex.
- **Fix.** libdcfs registers that handler before its own. The handler also waits for the lookups on worker threads, because the child would inherit any lock that glibc's resolver
  holds for them. That second hang was not observed.
- **Cost.** A `fork` waits up to 0.5 s while a name server is silent.
- **Test.** `test_fork_returns_during_the_lookup_of_a_host_name_and_first_waits_for_it`.
