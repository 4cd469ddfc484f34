# Stripes without a spare waited for the grace period

- **Found by** a fault tester (a model).
- **Symptom.** After three losses and one return, or a power cut with two servers missing, nothing was rebuilt for 60 s. After a second
  loss, gentle repairs finished before urgent ones.
- **Cause.** A group with restarted members got no task while another member was `down`. A suspension did not stop running fetches.
- **Fix.** Such a group gets its task at once ([local-faults.md](../local-faults.md#waiting-for-members-that-are-down)), and a suspension
  preempts fetches.
- **Cost.** Preempted fetches are repeated.
- **Still open.** A group that lacks more members than parity covers still waits:
  `test_stripes_without_a_spare_are_rebuilt_at_once_while_three_servers_are_down`. No fix was built. Swapping such a group's members out at once closes it, and
  delays the return of its wide stripes after every staggered power cut.
- **Tests.** `UrgentRebuildTest`, `GroupTaskTest.SuspensionPreemptsRunningFetchesWhichLaterStartAgain`.
