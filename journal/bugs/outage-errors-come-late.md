# `EIO` came after up to 60 s in an outage

- **Found by** a fault tester (a model).
- **Symptom.** With all servers paused, calls failed after 43 to 60 s instead of 30.
- **Cause.** One system call makes several requests, and each had its own timeout.
- **Fix.** A request that directly follows a timeout waits only for one failover
  ([overload-causes.md](../overload-causes.md#one-deadline-for-a-read)).
- **Still open.** Calls that wait for the kernel's lock of one directory add 1.6 s each:
  `test_concurrent_calls_in_one_directory_fail_within_30_seconds`. The client cannot tell a call that has waited for that lock from a new one. A shared or shrinking limit for
  such requests was rejected: while any thread retries, calls that begin after the outage would fail at once. Failing as soon as all replicas ignore a probe would only
  raise the number of calls that it takes. Neither was built.
- **Tests.** `OverloadTest.ConsecutiveRequestsToASilentShardShareOneTimeout`, `OverloadTest.ACallThatAsksTwiceForALostStripeFailsInTime`.
