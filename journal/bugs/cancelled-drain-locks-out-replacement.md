# `drain --cancel` locked out the new hardware (O35)

- **Found by** a tester (a model).
- **Symptom.** The runbook drains a server, starts it on new drives and cancels the drain. If the cancellation came within 2 s of the old process's end, the new one was refused for good.
- **Cause.** An id passes to other drives only while it is drained, and only once the old process counts as down.
- **Fix.** The manager postpones the cancellation while it is refusing such a process. If the old one keeps running, the command fails and says so. Accepting other drives for any empty server was rejected, because [a duplicate](duplicate-takes-server-id.md) would get the id of a server that is out.
- **Limit.** A cancellation before the new process's first heartbeat still needs another drain.
- **Test.** `test_cancelling_a_drain_does_not_lock_out_the_new_hardware`.
