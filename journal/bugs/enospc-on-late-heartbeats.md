# A write after a deletion was refused on late heartbeats

**Found by** a run of the test suite on a loaded machine.

**Symptom.** After the deletion of 10 MiB from a full cluster, only 2 of 5 MiB were accepted, once. Twelve repetitions passed.

**Cause.** The manager refused a write after two heartbeat intervals, even if some drives had not reported since the deletion.
A simulation shows this. That it caused the failure on real processes is an inference.

**Fix.** It refuses a write only once no report has been overdue for two heartbeat intervals.

**Cost.** While a server is silent but not yet `down`, `ENOSPC` takes up to a second more than `membership.down_timeout`.

**Test.** `AWriteAfterADeletionWaitsForLateHeartbeats`.
