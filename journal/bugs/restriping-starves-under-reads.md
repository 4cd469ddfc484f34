# Restriping never ended under a read load

**Found by** the storage tester (a model).

**Symptom.** After a third loss among twelve servers, no stripe regained its redundancy while readers kept the drives busy.

**Cause.** The copies had the 2% share of maintenance and a deadline of 20 s, so all timed out and kept no work.

**Fix.** A copy for a blocked group has the traffic class of the rebuild that it replaces, and its own slots on the server. Every
copy runs for as long as it progresses, and the leader keeps its stripe ids valid while the server answers.

**Cost.** A new protocol field. A server can hold four copies in memory instead of two.

**Test.** `RedundancyReturnsWhileReadersKeepSlowDrivesBusy`.
