# Clients that kept crashing blocked `maintenance enter` and `drain`

- **Found by** the metadata tester (a model).
- **Symptom.** With one killed client per second, `maintenance enter` on a shard's leader timed out after 60 s.
- **Cause.** A shard's leader postponed a transfer while any session was about to expire, without a limit.
- **Fix.** Repeated requests wait only until the sessions that were expiring at the first one are dormant, 3.5 s. The leader spreader asks too
  rarely to reach that limit.
- **Cost.** After such a transfer, changes on that shard wait up to 3 s for the clients that have just crashed, as after a failover.
- **Test.** `ClientsThatKeepCrashingDoNotKeepALeaderInPlace`.
