# The call of a crashed client took effect after it had failed

**Found by** the tester of the core fixes (a model).

**Symptom.** An `unlink` waited at the shard for a paused client's lease, and failed because its mount was killed. Up to 3 s later it deleted
the file, which another mount had synced meanwhile.

**Cause.** Only a live client withdrew its request. The handler outlived the connection until its [deadline](failed-call-takes-effect-later.md).

**Fix.** When the call of a change is cancelled or its connection closes, the request has no deadline until the client repeats it.

**Cost.** One more task per change at the leader.

A client that is also cut off needed [a further fix](killed-process-call-destroys-later-synced-file.md).

**Test.** `LateMutationTest.ARemovalThatWaitsAtTheShardEndsWithItsConnection`.
