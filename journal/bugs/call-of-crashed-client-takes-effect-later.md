# The call of a crashed client took effect after it had failed

**Found by** the tester of the core fixes (a model).

**Symptom.** An `unlink` waited at the shard for a paused client's lease, and failed because its mount was killed. Up to 3 s later it deleted
the file, which another mount had synced meanwhile.

**Cause.** Only a live client withdrew its request. The handler outlived the connection until its [deadline](failed-call-takes-effect-later.md).

**Fix.** When the call of a change is cancelled or its connection closes, the request has no deadline until the client repeats it.

**Cost.** One more task per change at the leader.

**Open.** The leader must learn of the close. If the client is also cut off, or a killed process's mount is, the request can still be logged
within its deadline of about 3 s. Closing that gap would need the kernel to delay the error of a dead mount.

**Tests.** `LateMutationTest.ARemovalThatWaitsAtTheShardEndsWithItsConnection`. The open case: `test_the_call_of_a_killed_mount_that_is_cut_off_takes_no_effect_later`.
